package laminatest

import "testing"

// errorRecorder counts the errors of a test instead of failing it.
type errorRecorder struct {
	testing.TB
	errorCount int
}

func (r *errorRecorder) Errorf(string, ...any) { r.errorCount++ }

func TestExpectedFailureFailsOnlyIfItDoesNotOccur(t *testing.T) {
	for hasFailed, expectedCount := range map[bool]int{true: 0, false: 1} {
		recorder := &errorRecorder{TB: t}
		LogExpectedFailure(recorder, hasFailed, "an example")
		RequireEqual(t, "error count", recorder.errorCount, expectedCount)
	}
}
