package commitlog

import (
	"testing"
	"time"
)

func TestWriteWaitsForAsManyAppendsAsTheLastBurstHad(t *testing.T) {
	var tracker burstTracker
	now := time.Now()
	for burstIndex, expectedWaits := range [][]bool{{false}, {false, false, false}, {true, true, false}, {true}, {false}} {
		for appendIndex, expected := range expectedWaits {
			tracker.recordAppend(now, maxBurstDuration)
			if actual := tracker.expectsAppend(now); actual != expected {
				t.Errorf("burst %d, append %d: expectsAppend = %t, expected %t", burstIndex, appendIndex, actual, expected)
			}
		}
		now = now.Add(maxBurstDuration)
		if tracker.expectsAppend(now) {
			t.Errorf("burst %d still waits after %v", burstIndex, maxBurstDuration)
		}
	}
}
