package admission

import (
	"testing"
	"time"
)

func TestLimitFallsOnlyDuringASustainedOverload(t *testing.T) {
	const maxLimit, threadCount = 4096, 2
	control, now := newOverloadControl(maxLimit, threadCount), time.Now()
	for index, phase := range []struct {
		duration      time.Duration
		isOverloaded  bool
		expectedLimit int64
	}{
		{minOverloadDuration, true, maxLimit},
		{time.Second, false, maxLimit},
		{minOverloadDuration, true, maxLimit},
		{2 * time.Second, true, minCallsPerThread * threadCount},
		{3 * time.Second, false, maxLimit},
	} {
		for end := now.Add(phase.duration); now.Before(end); now = now.Add(probesPerPeriod * probeInterval) {
			control.adjustLimit(now, phase.isOverloaded, maxLimit)
		}
		if limit := control.limit.Load(); limit != phase.expectedLimit {
			t.Fatalf("phase %d: limit %d, expected %d", index, limit, phase.expectedLimit)
		}
	}
}

func TestRefusalsAreDelayedOnlyAboveTheirRate(t *testing.T) {
	control, now := newOverloadControl(1, 1), time.Now()
	var delay time.Duration
	for range 10 * refusalsPerThreadSecond {
		delay = control.reserveRefusal(now)
	}
	if delay != maxRefusalDelay {
		t.Errorf("delay %v in a burst, expected %v", delay, maxRefusalDelay)
	}
	if delay = control.reserveRefusal(now.Add(2 * maxRefusalDelay)); delay != 0 {
		t.Errorf("delay %v after the burst, expected 0", delay)
	}
}
