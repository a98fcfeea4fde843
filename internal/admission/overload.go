package admission

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// The CPU is overloaded while runnable goroutines wait maxSchedulerDelay, as
	// measured by most of the probesPerPeriod probes of a period.
	maxSchedulerDelay = 10 * time.Millisecond
	probeInterval     = 10 * time.Millisecond
	probesPerPeriod   = 10
	// A burst of less than minOverloadDuration, as after a failover, is not refused.
	minOverloadDuration = 500 * time.Millisecond
	minCallsPerThread   = 256

	// A refusal costs about 40 µs, so this rate takes about 6% of the CPU.
	refusalsPerThreadSecond = 1500
	maxRefusalDelay         = time.Second
)

// overloadControl keeps a node productive when it is offered more calls than its
// CPU can serve. Every step of a call then waits behind all runnable goroutines,
// so it lowers the limit on calls in flight until that wait is short.
type overloadControl struct {
	limit              atomic.Int64
	minLimit, maxLimit int64
	overloadStart      time.Time // zero unless the last period was overloaded
	refusals           *rate.Limiter
}

func newOverloadControl(maxLimit, threadCount int) *overloadControl {
	refusalRate := refusalsPerThreadSecond * threadCount
	c := &overloadControl{
		minLimit: int64(min(maxLimit, minCallsPerThread*threadCount)), maxLimit: int64(maxLimit),
		refusals: rate.NewLimiter(rate.Limit(refusalRate), refusalRate/10),
	}
	c.limit.Store(c.maxLimit)
	return c
}

// run adjusts the limit until ctx ends.
func (c *overloadControl) run(ctx context.Context, inFlight *atomic.Int64) {
	for ctx.Err() == nil {
		isOverloaded := false
		if inFlight.Load() < c.minLimit/2 {
			wait.Sleep(ctx, probesPerPeriod*probeInterval)
		} else {
			isOverloaded = probeScheduler()
		}
		c.adjustLimit(time.Now(), isOverloaded, inFlight.Load())
	}
}

func probeScheduler() (isOverloaded bool) {
	delayedCount := 0
	for range probesPerPeriod {
		start := time.Now()
		time.Sleep(probeInterval)
		runtime.Gosched() // a timer alone would skip the run queue
		if time.Since(start) >= probeInterval+maxSchedulerDelay {
			delayedCount++
		}
	}
	return 2*delayedCount > probesPerPeriod
}

func (c *overloadControl) adjustLimit(now time.Time, isOverloaded bool, inFlightCount int64) {
	switch limit := c.limit.Load(); {
	case !isOverloaded:
		c.overloadStart = time.Time{}
		c.limit.Store(min(limit+limit/8+1, c.maxLimit))
	case limit < c.maxLimit || (!c.overloadStart.IsZero() && now.Sub(c.overloadStart) >= minOverloadDuration):
		c.limit.Store(max(min(limit, inFlightCount)*3/4, c.minLimit))
	case c.overloadStart.IsZero():
		c.overloadStart = now
	}
}

// reserveRefusal returns the time to wait before a refusal is sent. Waiting costs
// no CPU, and keeps that connection from sending its next call.
func (c *overloadControl) reserveRefusal(now time.Time) time.Duration {
	if missingCount := -c.refusals.TokensAt(now); missingCount >= float64(c.refusals.Limit())*maxRefusalDelay.Seconds() {
		return maxRefusalDelay
	}
	return c.refusals.ReserveN(now, 1).DelayFrom(now)
}
