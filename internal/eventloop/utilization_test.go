package eventloop

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyShareFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewPortable()
		defer l.Close()
		const period = time.Millisecond
		for _, expected := range []float64{0, 0.5, 0.9, 0.1} {
			job := l.NewJob(PriorityNormal, func() { time.Sleep(time.Duration(expected * float64(period))) })
			for range 10 * busyShareTimeConstant / period {
				job.Schedule()
				time.Sleep(period)
			}
			if actual := l.GetBusyShare(); math.Abs(actual-expected) > 0.02 {
				t.Errorf("busy share = %.3f, expected %.1f", actual, expected)
			}
		}
		time.Sleep(time.Second)
		l.NewJob(PriorityNormal, func() {
			if actual := l.GetBusyShare(); actual > 0.01 {
				t.Errorf("busy share = %.3f in the first job after an idle second, expected 0", actual)
			}
		}).Schedule()
	})
}

func TestIntervalGrowsWithTheBusyShare(t *testing.T) {
	for busyShare, expected := range map[float64]time.Duration{
		0: 0, 0.2: 0, 0.3: time.Second / 4, 0.6: time.Second, 1: time.Second,
	} {
		if actual := (BusyRange{0.2, 0.6}).scaleInterval(time.Second, busyShare); actual.Round(time.Millisecond) != expected {
			t.Errorf("busy share %v: interval = %v, expected %v", busyShare, actual, expected)
		}
	}
}
