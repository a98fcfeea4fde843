package client

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestLeaderClockFollowsTheFastestRecentReply(t *testing.T) {
	const period, minDelay = 4 * time.Millisecond, 300 * time.Microsecond
	var clock leaderClock
	origin, elapsed := time.Now(), 100*time.Hour
	for range 2 {
		for i := range 3 * clockWindow / time.Millisecond {
			elapsed += time.Millisecond
			clock.addSample(wire.VersionsIn(elapsed), origin.Add(elapsed+minDelay+i%7*450*time.Microsecond))
		}
		now := origin.Add(elapsed + 3*time.Millisecond)
		if next := clock.findNextMultiple(now, period); next.Sub(origin)%period != minDelay || !next.After(now) || next.Sub(now) > period {
			t.Errorf("the next multiple is in %v with phase %v, expected phase %v", next.Sub(now), next.Sub(origin)%period, minDelay)
		}
		origin = origin.Add(351 * time.Millisecond) // Versions do not advance during a failover.
	}
}

func TestBusyTickShortensOnlyWhileItGathersEnoughCalls(t *testing.T) {
	for arrivalCount, expected := range map[int]time.Duration{0: busyTick, 40: busyTick, 48: minBusyTick, 1000: minBusyTick} {
		load := clientLoad{callCount: 100, nodeCount: 3, loopTick: chooseBusyTick(arrivalCount)}
		if actual := chooseIntervals(load).tick; actual != expected {
			t.Errorf("with %d arrivals in each busyTick, the tick is %v, expected %v", arrivalCount, actual, expected)
		}
	}
}
