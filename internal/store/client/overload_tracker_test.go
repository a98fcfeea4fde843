package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOnlyAStandingQueueMakesANodeOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyID, overloadedID, messageInterval = 1, 2, minWindowDuration / 40
		var tracker overloadTracker
		// sendMessages takes a window, in which the first waitingPercent of the messages have waited.
		sendMessages := func(id wire.NodeID, waitingPercent int, wait time.Duration, use bulkheadUse) {
			for index := range 41 {
				var delays wire.ReadDelays
				if index*100 < waitingPercent*41 {
					delays.ExecutionWait = wait
				}
				tracker.recordDelays(id, delays, use)
				time.Sleep(messageInterval)
			}
		}
		requireState := func(name string, id wire.NodeID, isOverloaded bool, excess int64) {
			t.Helper()
			laminatest.RequireEqual(t, "isOverloaded "+name, tracker.isOverloaded(id, time.Now()), isOverloaded)
			laminatest.RequireEqual(t, "BulkheadExcess "+name, tracker.queues.BulkheadExcess, excess)
		}
		tracker.recordRefusal(busyID)
		requireState("after a refusal with no wait", busyID, false, 0)
		sendMessages(busyID, 40, maxPauseWait/2, bulkheadUnused)
		requireState("after a pause", busyID, false, 0)
		sendMessages(busyID, 100, maxExecutionWait/2, bulkheadUnused)
		requireState("after short waits", busyID, false, 0)
		sendMessages(overloadedID, 70, maxExecutionWait, bulkheadUnused)
		requireState("after long waits outside the bulkhead", overloadedID, true, 0)
		sendMessages(overloadedID, 100, maxExecutionWait, bulkheadPassed)
		requireState("after long waits in the bulkhead", overloadedID, true, 41)
		for range 10 {
			sendMessages(overloadedID, 0, 0, bulkheadWaited)
		}
		requireState("while the bulkhead keeps the queue short", overloadedID, true, -9*41)
		for range 10 {
			sendMessages(overloadedID, 40, minWait, bulkheadUnused)
		}
		requireState("while the other replicas keep it short", overloadedID, true, -9*41)
		for range 5 {
			sendMessages(overloadedID, 20, maxExecutionWait, bulkheadUnused)
		}
		requireState("after further pauses", overloadedID, false, -9*41)
		tracker.recordDelays(overloadedID, wire.ReadDelays{ExecutionWait: minWait}, bulkheadUnused)
		tracker.recordRefusal(overloadedID)
		requireState("after a wait and a refusal", overloadedID, true, -9*41)
	})
}
