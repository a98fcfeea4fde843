package client

import (
	"testing"
	"time"
)

func TestOnlyASteadyLoadWithPeaksHasIndependentCallers(t *testing.T) {
	for name, test := range map[string]struct {
		callCounts []int
		interval   time.Duration
		expected   bool
	}{
		"random arrivals":            {[]int{2, 5, 3, 6, 13, 4}, time.Millisecond, true},
		"one sequential caller":      {[]int{1}, 100 * time.Microsecond, false},
		"eight sequential callers":   {[]int{1, 2, 8}, time.Millisecond, false},
		"sixteen sequential callers": {[]int{12, 16, 14}, time.Millisecond, false},
		"rare bursts":                {[]int{1, 1, 1, 20}, 10 * time.Millisecond, false},
	} {
		var tracker concurrencyTracker
		now := time.Now()
		for index := range int(3 * concurrencyWindow / test.interval) {
			now = now.Add(test.interval)
			tracker.addSample(test.callCounts[index%len(test.callCounts)], now)
		}
		if actual := tracker.hasIndependentCallers.Load(); actual != test.expected {
			t.Errorf("%s: hasIndependentCallers = %t, expected %t", name, actual, test.expected)
		}
		tracker.addSample(1, now.Add(2*concurrencyWindow))
		if tracker.hasIndependentCallers.Load() {
			t.Errorf("%s: hasIndependentCallers is true after an idle window", name)
		}
	}
}
