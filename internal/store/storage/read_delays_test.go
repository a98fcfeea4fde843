package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestResponseReportsTheWaitForAThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const executionWait = 30 * time.Millisecond
		n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
		n.commitStep(nil)
		slots := n.worker.reader.smallSlots
		requireNoError(t, slots.Acquire(t.Context(), countSlots()))
		time.AfterFunc(executionWait, func() { slots.Release(maxPartCount) })
		requireNoError(t, n.worker.executeRequest(new(newGet(n.version, []byte("key"))).Append(nil)))
		_, remaining, err := wire.DecodeReadResult(n.worker.response)
		requireNoError(t, err)
		if actual, expected := wire.DecodeReadDelays(remaining), (wire.ReadDelays{ExecutionWait: executionWait}); actual != expected {
			t.Errorf("the delays are %+v, expected %+v", actual, expected)
		}
	})
}
