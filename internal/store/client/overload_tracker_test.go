package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOnlyAStandingQueueLowersTheBulkheadsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyID, overloadedID, messageInterval = 1, 2, standingQueueDuration / 10
		var tracker overloadTracker
		longWait := wire.ReadDelays{ExecutionWait: maxExecutionWait}
		sendMessages := func(hasOverloadedNode bool) {
			for index := range 30 {
				busyDelays := longWait
				if index%5 == 0 {
					busyDelays.ExecutionWait = 0
				}
				tracker.recordDelays(busyID, busyDelays)
				if hasOverloadedNode {
					tracker.recordDelays(overloadedID, longWait)
				}
				time.Sleep(messageInterval)
			}
		}
		sendMessages(false)
		laminatest.RequireEqual(t, "isOverloaded after long waits", tracker.isOverloaded(busyID, time.Now()), true)
		laminatest.RequireEqual(t, "overloadCount without a standing queue", tracker.overloadCount.Load(), 0)
		sendMessages(true)
		laminatest.RequireEqual(t, "overloadCount with one", tracker.overloadCount.Load(), 20)
		time.Sleep(overloadDuration)
		tracker.recordDelays(overloadedID, longWait)
		laminatest.RequireEqual(t, "overloadCount after an idle period", tracker.overloadCount.Load(), 20)
	})
}
