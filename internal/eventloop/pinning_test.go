package eventloop

import (
	"slices"
	"testing"
	"time"
)

// pinnedLoop applies the decisions of a pinningPolicy.
type pinnedLoop struct {
	policy   pinningPolicy
	isPinned bool
}

// runUntilChange returns the time until the loop claims or releases its core, or 0 if it does not in 10 minutes.
func (l *pinnedLoop) runUntilChange(busyShare, waitShare float64) time.Duration {
	for elapsed := pinningInterval; elapsed <= 10*time.Minute; elapsed += pinningInterval {
		if l.policy.shouldPin(pinningSample{l.isPinned, busyShare, waitShare}) != l.isPinned {
			l.isPinned = !l.isPinned
			return elapsed
		}
	}
	return 0
}

func TestOnlyABusyLoopHasACore(t *testing.T) {
	var l pinnedLoop
	for _, step := range []struct {
		busyShare float64
		isPinned  bool
	}{{0.15, false}, {0.5, true}, {0.15, true}, {0.05, false}, {1, true}} {
		l.runUntilChange(step.busyShare, 0.1)
		if l.isPinned != step.isPinned {
			t.Errorf("busy share %v: isPinned = %t, expected %t", step.busyShare, l.isPinned, step.isPinned)
		}
	}
}

func TestLoopLeavesAContendedCoreForEverLonger(t *testing.T) {
	l := pinnedLoop{isPinned: true}
	l.policy.shouldPin(pinningSample{true, 0.5, 0.9})
	if l.runUntilChange(0.5, 0) != 0 {
		t.Fatal("the loop released its core after one contended interval")
	}
	var delays []float64
	for range 8 {
		if pinnedTime := l.runUntilChange(0.5, 0.5); l.isPinned || pinnedTime > time.Second {
			t.Fatalf("isPinned = %t after %v on a contended core, expected a release within 1 s", l.isPinned, pinnedTime)
		}
		delays = append(delays, l.runUntilChange(0.5, 0.5).Seconds())
	}
	l.runUntilChange(0.5, 0)
	l.runUntilChange(0.5, 0.5)
	delays = append(delays, l.runUntilChange(0.5, 0.5).Seconds())
	if expected := []float64{1, 2, 4, 8, 16, 32, 60, 60, 1}; !slices.Equal(delays, expected) {
		t.Errorf("seconds between a release and the next claim = %v, expected %v", delays, expected)
	}
}
