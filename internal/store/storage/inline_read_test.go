package storage

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func (n *testNode) expectWorkerReads(expected float64) {
	n.h.t.Helper()
	if actual := testutil.ToFloat64(n.metrics.workerReads); actual != expected {
		n.h.t.Fatalf("%v calls have left the event loop, expected %v", actual, expected)
	}
}

func TestSmallReadWaitsForItsVersionOnTheLoop(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		for expectedCount, delay := range []time.Duration{maxInlineVersionWait / 2, 2 * maxInlineVersionWait} {
			version := h.getPosition().Version + wire.VersionsIn(stepInterval)
			time.AfterFunc(delay, func() { h.changeTopology() })
			n.expectStatus(version, "key", wire.ReadAbsent)
			n.expectWorkerReads(float64(expectedCount))
		}
	})
}

func TestWorkerContinuesALongResponse(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		var rows []kv.Mutation
		for index := range byte(6) {
			rows = append(rows, kv.Set([]byte{index}, bytes.Repeat([]byte{index}, maxInlineResponseBytes/3)))
		}
		version := h.commitMutations(rows...)
		h.runIdleTicks(0)
		request := new(newGet(version, rows[1].Key)).Append(nil)
		request = new(newScan(version, kv.Range{End: kv.MaxKey}, 0, false)).Append(request)
		request = new(newGet(version, rows[2].Key)).Append(request)
		response, err := h.client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, request)
		var results [3]wire.ReadResult
		for i := 0; i < len(results) && err == nil; i++ {
			results[i], response, err = wire.DecodeReadResult(response)
		}
		requireNoError(h.t, err)
		if !bytes.Equal(results[0].Value, rows[1].Value) || len(results[1].Rows) != len(rows) || !bytes.Equal(results[2].Value, rows[2].Value) || len(response) > 0 {
			h.t.Errorf("a wrong value, %d of %d rows, or %d extra bytes", len(results[1].Rows), len(rows), len(response))
		}
		n.expectWorkerReads(1)
	})
}

// A memory file system never has a page cached, so the cold read fails on the loop.
func TestResultsKeepTheirOrderAroundAColdRead(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		h.commitMutations(parseSet("b=cold"))
		h.runIdleTicks(0)
		n.stop()
		n = h.startNode(n.config.ID, n.config.FS)
		version := h.commitMutations(parseSet("a=first"), parseSet("c=last"))
		h.runIdleTicks(0)
		var request, expected []byte
		for _, row := range []kv.Mutation{parseSet("a=first"), parseSet("b=cold"), parseSet("c=last")} {
			request, expected = new(newGet(version, row.Key)).Append(request), wire.AppendReadValue(expected, row.Value)
		}
		response, err := h.client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, request)
		if readCount := testutil.ToFloat64(n.metrics.reads); err != nil || !bytes.Equal(response, expected) || readCount != 3 {
			h.t.Errorf("response %q and error %v after %v reads, expected %q after 3", response, err, readCount, expected)
		}
		n.expectWorkerReads(1)
	})
}

func TestLoopDefersOnlyColdReads(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		h.commitMutations(parseSet("b=cold"))
		h.runIdleTicks(0)
		n.stop()
		n = h.startNode(n.config.ID, n.config.FS)
		version := h.commitMutations(parseSet("a=hot"))
		h.runIdleTicks(0)
		hot, cold := newGet(version, []byte("a")), newGet(version, []byte("b"))
		scan := newScan(version, kv.Range{Begin: []byte("b"), End: []byte("c")}, 1, false)
		expectResponse := func(expected []byte, operations ...wire.ReadOperation) {
			h.t.Helper()
			var request []byte
			for _, operation := range operations {
				operation.MayDefer = true
				request = operation.Append(request)
			}
			actual, err := h.client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, request)
			if err != nil || !bytes.Equal(actual, expected) {
				h.t.Errorf("response %q and error %v, expected %q", actual, err, expected)
			}
		}
		deferred := wire.AppendReadStatus(nil, wire.ReadDeferred)
		expectResponse(slices.Concat(deferred, wire.AppendReadValue(nil, []byte("hot")), deferred), cold, hot, scan)
		expectResponse(slices.Concat(deferred, deferred), cold, scan)
		n.expectWorkerReads(0)
		n.expectStatus(version, "b", wire.ReadValue)
		n.expectWorkerReads(1)
	})
}

// A damaged sector fails only after the disk's retries, and the loop must not wait for those.
func TestLoopServesReadsWhileAReadOfATableFails(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		h.commitMutations(parseSet("b=cold"), parseSet("d=cold"))
		h.runIdleTicks(0)
		n.stop()
		var failsNextRead atomic.Bool
		n = h.startNode(n.config.ID, errorfs.Wrap(n.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".sst") || !failsNextRead.Swap(false) {
				return nil
			}
			time.Sleep(time.Second)
			return syscall.EIO
		})))
		version := h.commitMutations(parseSet("a=buffered"))
		h.runIdleTicks(0)
		failsNextRead.Store(true)
		startTime, failure := time.Now(), make(chan error)
		go func() {
			_, err := h.client.Call(h.t.Context(), getAddress(n.config.ID), wire.MethodRead, new(newGet(version, []byte("b"))).Append(nil))
			failure <- err
		}()
		time.Sleep(100 * time.Millisecond)
		n.expectStatus(version, "a", wire.ReadValue)
		n.expectStatus(version, "c", wire.ReadAbsent) // the filter of the failing table answers
		n.expectWorkerReads(1)
		if elapsed := time.Since(startTime); failsNextRead.Load() || elapsed >= time.Second {
			h.t.Errorf("no read of the table has started, or the other reads have waited for it: %v", elapsed)
		}
		if <-failure == nil {
			h.t.Fatal("the read of the table has not failed")
		}
	})
}

func TestWorkerWaitsForAnExecutionSlot(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		h.commitMutations(parseSet("b=cold"))
		h.runIdleTicks(0)
		n.stop()
		n = h.startNode(n.config.ID, n.config.FS)
		version, slots := h.commitMutations(parseSet("a=buffered")), n.reader.Load().smallSlots
		requireNoError(h.t, slots.Acquire(h.t.Context(), countSlots()))
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { slots.Release(maxPartCount) })
		for _, key := range []string{"a", "b"} {
			n.expectStatus(version, key, wire.ReadValue)
			if hasWaited := time.Since(startTime) >= time.Second; hasWaited != (key == "b") {
				h.t.Errorf("the read of %q has waited for a slot: %t", key, hasWaited)
			}
		}
	})
}
