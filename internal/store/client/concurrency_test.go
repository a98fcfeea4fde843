package client

import (
	"testing"
	"time"
)

func TestCallCountFollowsIndependentCallersButNotWaitingOnes(t *testing.T) {
	const activeCount = 2
	var estimator concurrencyEstimator
	now := time.Now()
	estimator.finishWindow(now)
	for _, c := range []struct {
		name                string
		rate                time.Duration // calls a second
		peakCount, expected int
	}{
		{"independent callers", 10_000, 30, 20},
		{"12 waiting callers", 30_000, 12, 12},
		{"4 waiting callers", 30_000, 4, activeCount},
		{"a light load with a stall", 2_000, 40, activeCount},
	} {
		for index := range int(c.rate * concurrencyWindow / time.Second) {
			estimator.recordArrival(int32(1 + index%c.peakCount))
		}
		now = now.Add(concurrencyWindow)
		estimator.finishWindow(now)
		if actual := estimator.getCallCount(activeCount); actual != c.expected {
			t.Errorf("%s: call count %d, expected %d", c.name, actual, c.expected)
		}
	}
}
