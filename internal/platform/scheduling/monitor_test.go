package scheduling

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

func TestMonitorCountsOnlyLastingDelaysThatTheProcessDoesNotCause(t *testing.T) {
	const millisecond, coreCount = time.Millisecond, 4
	for name, test := range map[string]struct {
		// The process is stopped for the first stopDuration of each period.
		stopDuration, period         time.Duration
		busyCoreCount, stolenPercent time.Duration
		minDelay, maxDelay           time.Duration
	}{
		"never stopped":                             {0, time.Second, 0, 0, 0, 0},
		"stopped for 80 of 100 ms":                  {80 * millisecond, 100 * millisecond, 0, 0, 10 * millisecond, 80 * millisecond},
		"one pause of 5 s":                          {5 * time.Second, time.Hour, 0, 0, 0, 0},
		"delayed by its own work":                   {80 * millisecond, 100 * millisecond, coreCount, 0, 0, 0},
		"busy, with punctual timers and steal time": {0, time.Second, coreCount / 2, 50, 9 * millisecond, 11 * millisecond},
		"little steal time":                         {0, time.Second, 0, 5, 0, millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				sleep := func(ctx context.Context, interval time.Duration) bool {
					offset := (time.Since(startTime) + interval) % test.period
					return wait.Sleep(ctx, interval+max(0, test.stopDuration-offset))
				}
				readCPUTime := func() time.Duration { return time.Since(startTime) * test.busyCoreCount }
				readStealTime := func() time.Duration { return time.Since(startTime) * test.stolenPercent / 100 }
				var monitor Monitor
				go monitor.runWindows(t.Context(), environment{sleep, readCPUTime, readStealTime, coreCount})
				time.Sleep(3 * time.Second)
				for range 20 {
					time.Sleep(500 * millisecond)
					if delay := monitor.GetDelay(); delay < test.minDelay || delay > test.maxDelay {
						t.Fatalf("the delay is %v, expected %v to %v", delay, test.minDelay, test.maxDelay)
					}
				}
			})
		})
	}
}
