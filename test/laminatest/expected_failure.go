package laminatest

import "testing"

// LogExpectedFailure records the result of a test for one of the known issues in README.md. It fails
// the test unless hasFailed, so the test must reproduce the issue in every run.
func LogExpectedFailure(t testing.TB, hasFailed bool, description string) {
	t.Helper()
	if hasFailed {
		t.Log("expected failure: " + description)
	} else {
		t.Errorf("the expected failure did not occur: %s\n"+
			"If the bug is fixed, assert the correct result here, and delete its entry in README.md.", description)
	}
}
