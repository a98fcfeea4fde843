package eventloop

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The busy share is a moving average with this time constant, of samples of at least minSampleInterval.
	busyShareTimeConstant = 40 * time.Millisecond
	minSampleInterval     = 5 * time.Millisecond
)

// busyShareAverage is updated under the mutex of its Loop, and read without it.
type busyShareAverage struct {
	bits       atomic.Uint64
	sampleTime instant
	busyTime   time.Duration // Statistics.BusyTime at sampleTime
}

func (a *busyShareAverage) getValue() float64 { return math.Float64frombits(a.bits.Load()) }

func (a *busyShareAverage) addSample(now instant, busyTime time.Duration) {
	elapsed := now - a.sampleTime
	if elapsed < minSampleInterval {
		return
	}
	sample := min(float64(busyTime-a.busyTime)/float64(elapsed), 1)
	previousWeight := math.Exp(-float64(elapsed) / float64(busyShareTimeConstant))
	a.bits.Store(math.Float64bits(sample + previousWeight*(a.getValue()-sample)))
	a.sampleTime, a.busyTime = now, busyTime
}

// GetBusyShare returns the recent share of the time, from 0 to 1, in which l was not sleeping, as of
// its last poll. It takes no lock. In a synctest bubble jobs take no time, so the result is 0.
func (l *Loop) GetBusyShare() float64 { return l.busyShare.getValue() }

// BusyRange is the busy shares over which a loop goes from spending idle time on latency to spending
// latency on larger messages. Start is less than End.
type BusyRange struct{ Start, End float64 }

// ScaleByLoad returns the time for which work should gather before it is sent or written. It grows
// from 0 to maxInterval as the busy share of l crosses busyRange.
func (l *Loop) ScaleByLoad(maxInterval time.Duration, busyRange BusyRange) time.Duration {
	return busyRange.scaleInterval(maxInterval, l.GetBusyShare())
}

func (r BusyRange) scaleInterval(maxInterval time.Duration, busyShare float64) time.Duration {
	return time.Duration(float64(maxInterval) * min(max((busyShare-r.Start)/(r.End-r.Start), 0), 1))
}
