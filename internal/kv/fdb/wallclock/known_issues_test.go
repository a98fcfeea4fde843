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
