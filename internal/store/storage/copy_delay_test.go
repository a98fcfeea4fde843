package storage

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The buckets of a hot index value reach each node of a large cluster in small numbers.
func TestFewCopiesOnALargeNodeDoNotWaitForThePeriodicFlush(t *testing.T) {
	if delay := chooseCopyFlushDelay(true, true, false, 1); delay == 0 || delay > wire.FlushInterval/3 {
		t.Errorf("one copy waits %v, expected a positive delay of at most a third of %v", delay, wire.FlushInterval)
	}
	if delay := chooseCopyFlushDelay(true, true, false, 3); delay != 0 {
		t.Errorf("the last of three copies waits %v, expected no delay", delay)
	}
}
