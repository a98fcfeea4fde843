package kv

import (
	"testing"
	"time"
)

func TestRunningTimeExcludesTheSkipsOfRecoveries(t *testing.T) {
	// The store ran from 0 to 10, from 40 to 50, and from 90 to 100.
	incarnations := []Incarnation{{StoreTime: 40, SkippedTime: 30}, {StoreTime: 45}, {StoreTime: 90, SkippedTime: 40}}
	for duration, expected := range map[time.Duration]time.Duration{5: 95, 10: 90, 11: 49, 19: 41, 25: 5, 35: -5} {
		if actual := SubtractRunningTime(100, duration, incarnations); actual != expected {
			t.Errorf("SubtractRunningTime(100, %d) is %d, expected %d", duration, actual, expected)
		}
	}
}
