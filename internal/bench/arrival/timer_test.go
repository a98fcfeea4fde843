package arrival

import (
	"slices"
	"testing"
	"time"
)

// recordingTimer sleeps on a real timer, and records the requested durations.
type recordingTimer struct {
	Timer
	durations []time.Duration
}

func (r *recordingTimer) sleep(duration time.Duration) {
	r.durations = append(r.durations, duration)
	r.Wait(duration)
}

func (r *recordingTimer) close() { r.Close() }

// A duration of 0 would disarm a timerfd, and the wait would never end.
func TestWaitLimitsItsDelay(t *testing.T) {
	system, err := NewTimer()
	if err != nil {
		t.Fatal(err)
	}
	recorder := &recordingTimer{Timer: system}
	timer := Timer{recorder}
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 2 * minWait, time.Hour} {
		timer.Wait(delay)
	}
	if expected := []time.Duration{minWait, minWait, 2 * minWait, maxWait}; !slices.Equal(recorder.durations, expected) {
		t.Errorf("durations = %v, expected %v", recorder.durations, expected)
	}
}
