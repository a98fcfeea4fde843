package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestAppliesOnlyCommittedTransactionsWithTheirVersionstamps(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		aborted, stamped := parseSet("b=aborted"), kv.SetVersionstampedKey([]byte("s..........!"), 1, []byte("record"))
		version := h.orderBatch(h.newBatch(), encodeMutations(parseSet("a=1")).Append(1, &aborted).Append(2, &stamped))
		stamp := kv.NewVersionstamp(version, 2)
		first.expectRows(version, allKeys, "a=1", "s"+string(stamp[:])+"!=record")
	})
}

func TestReadsOutsideTheHistoryAreRefused(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		old, version := h.commitMutations(parseSet("a=1")), h.commitMutations(parseSet("a=2"))
		first.expectStatus(version+wire.VersionsIn(stepInterval), "a", wire.ReadBehind)
		for version < old+wire.VersionsIn(kv.TransactionLifetime) {
			version = h.changeTopology()
		}
		time.Sleep(wire.IdleTickInterval)
		first.expectRows(old, allKeys, "a=1")
		version = h.runIdleTicks(3 * time.Second)
		first.expectStatus(old, "a", wire.ReadTooOld)
		first.expectRows(version, allKeys, "a=2")

		startTime := time.Now()
		first.expectStatus(version+wire.VersionsIn(time.Second), "a", wire.ReadBehind)
		if time.Since(startTime) >= deliveryTimeout {
			h.t.Errorf("a read far ahead of the node took %v", time.Since(startTime))
		}
	})
}

func TestPushedSliceNeedsNoHolder(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		batch := h.newBatch()
		h.pushSlice(1, wire.Slice{ID: batch.ID, Epoch: 1, Mutations: encodeMutations(parseSet("a=pushed"))})
		first.expectRows(h.orderBatch(batch, nil), allKeys, "a=pushed")
	})
}

func TestSliceForThePreviousOwnerOfTheAddressIsIgnored(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		batch := h.newBatch()
		slice := wire.Slice{ID: batch.ID, Recipient: 2, Epoch: 1}
		_, err := h.client.Call(h.t.Context(), getAddress(1), wire.MethodPushSlices, slice.Append(nil))
		requireNoError(h.t, err)
		first.expectRows(h.orderBatch(batch, encodeMutations(parseSet("a=1"))), allKeys, "a=1")
	})
}

func TestSliceAndRoutingOfAnEarlierEpochAreNotTrusted(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second, batch := h.startNode(2, vfs.NewMem()), h.newBatch()
		batch.Routing.Touched = wire.Bitmap{0b10}
		h.pushSlice(2, wire.Slice{ID: batch.ID, Epoch: 1})
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		h.runIdleTicks(time.Second)
		second.expectRows(h.orderBatch(batch, encodeMutations(parseSet("a=1"))), allKeys, "a=1")
	})
}

func TestSliceCutJustBeforeAGainNeedsNoPullAndTheCopyFillsItsGap(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		second := h.startNode(2, vfs.NewMem())
		h.changeTopology(wire.Change{Split: []byte("m")}, newAssignChange("", []wire.NodeID{1, 2}))
		h.runIdleTicks(time.Second)
		batch, kept, gained := h.newBatch(), parseSet("a=new"), parseSet("x=new")
		h.pushSlice(1, wire.Slice{ID: batch.ID, Epoch: 2, Mutations: encodeMutations(kept, gained, kv.Clear([]byte("y")))})
		h.pushSlice(2, wire.Slice{ID: batch.ID, Epoch: 2, Mutations: encodeMutations(kept)})
		h.changeTopology(newAssignChange("m", []wire.NodeID{1}, 2))
		h.commitMutations(parseSet("x=old"), parseSet("y=old"))
		time.Sleep(gainDelay / 2)
		second.expectRows(h.orderBatch(batch, nil), kv.Range{End: []byte("m")}, "a=new") // no holder has the batch
		second.expectRows(h.runIdleTicks(time.Second), allKeys, "a=new", "x=new")
	})
}

func TestSliceOfALaterEpochIsNotTrusted(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		batch := h.newBatch()
		h.pushSlice(1, wire.Slice{ID: batch.ID, Epoch: 2})
		first.expectRows(h.orderBatch(batch, encodeMutations(parseSet("a=1"))), allKeys, "a=1")
	})
}

func TestSilentSequencerAndHolderCostOneRead(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.runIdleTicks(time.Second)
		h.network.SetIsolated(getHostName(localFollower), true)
		h.commitMutations(parseSet("a=1"))
		first.expectRows(h.commitMutations(parseSet("b=2")), allKeys, "a=1", "b=2")
		h.runIdleTicks(time.Second)
		h.network.SetIsolated(getHostName(remoteFollower), true)
		if version := h.runIdleTicks(150 * time.Millisecond); first.GetReport().AppliedVersion != version {
			h.t.Errorf("applied version %d, expected %d from the leader", first.GetReport().AppliedVersion, version)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if expected := []wire.NodeID{localFollower, remoteFollower, leaderID}; !slices.Equal(h.subscriptions, expected) {
			h.t.Errorf("subscribed to %v, expected %v", h.subscriptions, expected)
		}
	})
}
