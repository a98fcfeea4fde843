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

func TestLoopReportsTheWaitOfQueuedWorkers(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		const startWait = 30 * time.Millisecond
		version, queue := h.commitMutations(parseSet("a=value")), &n.reader.Load().startQueue
		expectWait := func(expected time.Duration) {
			h.t.Helper()
			request := new(newGet(version, []byte("a"))).Append(nil)
			response, err := h.client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, request)
			requireNoError(h.t, err)
			_, remaining, err := wire.DecodeReadResult(response)
			if actual := wire.DecodeReadDelays(remaining).ExecutionWait; err != nil || actual != expected {
				h.t.Errorf("a wait of %v and error %v, expected %v", actual, err, expected)
			}
		}
		first, second := queue.addCall(), queue.addCall()
		time.Sleep(startWait)
		queue.removeCall(first)
		expectWait(startWait)
		queue.removeCall(second)
		queue.addCall()
		expectWait(0)
		n.expectWorkerReads(0)
	})
}
