package pacing

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// ScaleStoreWait returns the part of maxWait for which a store node's loop should gather work.
// Busy clients already send in batches, so it is 0 until the loop is half busy.
func ScaleStoreWait(loop *eventloop.Loop, maxWait time.Duration) time.Duration {
	return loop.ScaleByLoad(maxWait, eventloop.BusyRange{Start: 0.5, End: 0.8})
}
