package calltrace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOverlappingStepsAreCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := new(Trace)
		timer := trace.StartTimer()
		time.Sleep(2 * time.Millisecond)
		readEnd := NewMilestone("")
		time.Sleep(5 * time.Millisecond)
		versionEnd := NewMilestone("")
		time.Sleep(time.Millisecond)
		timer.EndPhaseAt(Version, versionEnd, "leader")
		timer.EndPhaseAt(Read, readEnd, "storage")
		timer.EndPhase(Loop, "")

		summary := trace.Summarize(2*time.Millisecond, 9*time.Millisecond)
		expected := [PhaseCount]time.Duration{Version: 7 * time.Millisecond, Loop: 3 * time.Millisecond, Other: time.Millisecond}
		if phase, peer := summary.FindMainCause(); summary.Durations != expected || phase != Version || peer != "leader" {
			t.Errorf("phases %v with the cause %v on %q, expected %v with version on leader", summary.Durations, phase, peer, expected)
		}
		summary = trace.Summarize(0, time.Second)
		if phase, peer := summary.FindMainCause(); phase != Other || peer != "" {
			t.Errorf("the cause of an unrecorded delay is %v on %q, expected other and no peer", phase, peer)
		}
	})
}

func TestCallWithoutATraceHasOnlyUnrecordedTime(t *testing.T) {
	trace := Find(t.Context())
	timer := trace.StartTimer()
	timer.EndPhase(Read, "storage")
	timer.EndPhaseAt(Read, NewMilestone(""), "storage")
	trace.AddRetries(1)
	expected := Summary{Durations: [PhaseCount]time.Duration{Loop: 1, Other: 2}}
	if summary := trace.Summarize(1, 2); summary != expected {
		t.Errorf("summary = %v, expected %v", summary, expected)
	}
}
