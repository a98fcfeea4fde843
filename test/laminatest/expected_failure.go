package laminatest

import "testing"

// LogExpectedFailure logs the result of a test for a known issue of the README. It never fails or skips the test.
func LogExpectedFailure(t testing.TB, hasFailed bool, description string) {
	t.Helper()
	if hasFailed {
		t.Log("expected failure: " + description)
	} else {
		t.Log("the expected failure did not occur: " + description)
	}
}
