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
