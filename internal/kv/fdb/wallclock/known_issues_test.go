package wallclock

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestWrongClockThatRanAloneStaysInForce(t *testing.T) {
	c := newCluster(t, time.Hour, 0)
	lowerBound, lag := c.clients[1].view.GetWallTime(c.now, c.storeTime)
	laminatest.LogExpectedFailure(t, lowerBound.Add(lag).Sub(c.now) > tolerance, "a machine with a correct clock follows a fast one that ran alone before it")
}

func TestSlowClockThatRanAloneStaysInForce(t *testing.T) {
	c := newCluster(t, 0, -time.Hour)
	correct := c.clients[0]
	correct.isStopped, correct.view = true, nil
	c.advanceTime(maxSampleAge+time.Minute, nil)
	correct.isStopped = false
	c.advanceTime(time.Minute, nil)
	lowerBound, lag := correct.view.GetWallTime(c.now, c.storeTime)
	laminatest.LogExpectedFailure(t, c.now.Sub(lowerBound.Add(lag)) > tolerance, "a machine with a correct clock follows a slow one that ran alone for 10 minutes")
}
