package storage

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const thirdStorageID = leaderID + 1

// startReplicas gives the loaded rows of node 1 further replicas.
func (h *harness) startReplicas(ids ...wire.NodeID) (nodes []*testNode) {
	for _, id := range ids {
		h.changeTopology(wire.Change{PutNode: &wire.Node{ID: id, Name: getHostName(id), Address: getAddress(id), Zone: getZone(id)}})
		nodes = append(nodes, h.startNode(id, vfs.NewMem()))
	}
	h.changeTopology(newAssignChange("", append([]wire.NodeID{1}, ids...)))
	h.runIdleTicks(time.Second)
	c := &comparison{ // gives the copies their votes
		client: h.client, locator: nodes[0].config.Locator, pageBytes: scrubPageBytes,
		getVersion: func(context.Context) (kv.Version, error) { return h.getPosition().Version, nil },
	}
	_, err := c.compareSpan(h.t.Context(), allKeys)
	requireNoError(h.t, err)
	h.loadRows()
	return nodes
}

// restartWithOtherRows changes the files of n without a commit, and with valid checksums.
func (n *testNode) restartWithOtherRows(mutations ...kv.Mutation) *testNode {
	n.stop()
	database, err := engine.Open(n.h.t.Context(), engine.Config{FS: n.config.FS, Directory: n.config.Directory, Sizes: engine.NewSizes(1<<20, 0)})
	requireNoError(n.h.t, err)
	state, err := database.ReadState()
	var buffer engine.Buffer
	buffer.AddMutations(mutations)
	requireNoError(n.h.t, errors.Join(err, database.Flush(buffer.NewLayer(0, nil), state), database.Close()))
	return n.h.startNode(n.config.ID, n.config.FS)
}

func TestCompareReplicasFindsADifferentRow(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		h.startReplicas(2)[0].restartWithOtherRows(kv.Set(getRowKey(1500), append(make([]byte, 999), 1)))
		h.changeTopology(wire.Change{Split: getRowKey(1000)})
		if mismatches := h.compareReplicas(); len(mismatches) != 1 || !mismatches[0].Contains(getRowKey(1500)) || mismatches[0].Contains(getRowKey(0)) {
			h.t.Fatalf("mismatches %v, expected one page around row 1500", mismatches)
		}
	})
}

func TestComparisonCoversEachRowOnceAndReportsOnlyTheDifferentPage(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startReplicas(2)[0].restartWithOtherRows(kv.Set(getRowKey(1500), make([]byte, 1000)))
		c := &comparison{
			client: h.client, locator: first.config.Locator, pageBytes: 100 * int64(len(getRowKey(0))+1000),
			getVersion: func(context.Context) (kv.Version, error) { return h.getPosition().Version, nil },
		}
		result, err := c.compareSpan(h.t.Context(), allKeys)
		expected := kv.Range{Begin: kv.KeyAfter(getRowKey(1499)), End: kv.KeyAfter(getRowKey(1599))}
		if err != nil || result.RowCount != loadedRowCount || len(result.Mismatches) != 1 || !reflect.DeepEqual(result.Mismatches[0].Range, expected) {
			h.t.Fatalf("result %+v and error %v, expected %d rows and a mismatch in %q", result, err, loadedRowCount, expected)
		}
	})
}

func TestScrubRebuildsAnOutvotedReplica(t *testing.T) {
	for name, mutation := range map[string]kv.Mutation{
		"another value": kv.Set(getRowKey(1500), make([]byte, 1000)),
		"an extra row":  parseSet("extra="),
		"lost rows":     kv.ClearRange(kv.Range{Begin: getRowKey(700), End: getRowKey(1900)}),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(h *harness, first *testNode) {
				others := h.startReplicas(2, thirdStorageID)
				first = first.restartWithOtherRows(mutation)
				for step := range int((firstScrubDelay + 5*time.Second) / wire.IdleTickInterval) {
					h.commitMutations(kv.Set(getRowKey(step%500), getRowKey(step)))
					time.Sleep(wire.IdleTickInterval)
				}
				if report := first.GetReport(); report.OutvotedSpanCount != 1 || len(report.Incomplete) > 0 || others[0].GetReport().OutvotedSpanCount != 0 {
					t.Errorf("report %+v, expected that only this replica was outvoted, and is complete again", report)
				}
				if mismatches := h.compareReplicas(); len(mismatches) > 0 {
					t.Error(mismatches)
				}
			})
		})
	}
}

func TestWrongReplicaAndItsCopyDoNotOutvoteTheRightOne(t *testing.T) {
	runScenario(t, func(h *harness, right *testNode) {
		h.startReplicas(2)[0].restartWithOtherRows(kv.Clear(getRowKey(1500)))
		h.changeTopology(wire.Change{PutNode: &wire.Node{ID: thirdStorageID, Name: getHostName(thirdStorageID), Address: getAddress(thirdStorageID)}})
		copied := h.startNode(thirdStorageID, vfs.NewMem())
		h.network.Block(getHostName(thirdStorageID), getHostName(1))
		h.changeTopology(wire.Change{PutNode: &wire.Node{ID: 1, Name: getHostName(1), Address: getAddress(1), IsDown: true}},
			newAssignChange("", []wire.NodeID{1, 2, thirdStorageID}))
		h.runIdleTicks(10 * time.Second)
		h.network.Heal()
		h.changeTopology(wire.Change{PutNode: &wire.Node{ID: 1, Name: getHostName(1), Address: getAddress(1)}})
		copied.stop()
		h.startNode(thirdStorageID, copied.config.FS)
		h.runIdleTicks(time.Second)
		if mismatches := h.compareReplicas(); len(mismatches) != 1 || len(mismatches[0].Groups[0]) != 1 || len(mismatches[0].Outvoted) > 0 {
			t.Errorf("mismatches %v, expected that node 1 differs from the others and is not outvoted", mismatches)
		}
		right.expectStatus(h.runIdleTicks(10*time.Second), string(getRowKey(1500)), wire.ReadValue)
	})
}

func TestHalfOfTheReplicasOutvotesNone(t *testing.T) {
	for _, test := range []struct{ replicaCount, wrongCount, outvotedCount int }{{4, 1, 1}, {4, 2, 0}, {6, 2, 2}, {6, 3, 0}} {
		runScenario(t, func(h *harness, _ *testNode) {
			ids := []wire.NodeID{2, thirdStorageID, thirdStorageID + 1, thirdStorageID + 2, thirdStorageID + 3}
			for _, node := range h.startReplicas(ids[:test.replicaCount-1]...)[:test.wrongCount] {
				node.restartWithOtherRows(kv.Clear(getRowKey(1500)))
			}
			h.runIdleTicks(time.Second)
			mismatches := h.compareReplicas()
			if len(mismatches) != 1 || len(mismatches[0].Outvoted) != test.outvotedCount ||
				slices.Contains(mismatches[0].Outvoted, getHostName(1)) {
				t.Errorf("%+v: mismatches %v", test, mismatches)
			}
		})
	}
}

func TestNewCopiesDoNotRaiseTheMajority(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		others, replicas := h.startReplicas(2, thirdStorageID), []wire.NodeID{1, 2, thirdStorageID}
		for id := thirdStorageID + 1; len(replicas) < 6; id++ {
			node := &wire.Node{ID: id, Name: getHostName(id), Address: getAddress(id), Zone: getZone(id)}
			h.changeTopology(wire.Change{PutNode: node})
			h.startNode(id, vfs.NewMem())
			replicas = append(replicas, id)
		}
		h.changeTopology(newAssignChange("", replicas))
		h.runIdleTicks(10 * time.Second)
		others[0].restartWithOtherRows(kv.Clear(getRowKey(1500)))
		h.runIdleTicks(time.Second)
		mismatches := h.compareReplicas()
		if len(mismatches) != 1 || len(mismatches[0].Copied) != 3 || !slices.Equal(mismatches[0].Outvoted, []string{getHostName(2)}) {
			t.Errorf("mismatches %v, expected that the two other original replicas outvote node 2", mismatches)
		}
	})
}

func TestRowsOfAnEarlierReleaseAreComparedFasterUntilOnePassIsComplete(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startReplicas(2, thirdStorageID)
		// At the normal rate, the pause after the first page outlasts this.
		runScrub := func() (comparedBytes float64) {
			h.runIdleTicks(firstScrubDelay + time.Second)
			return testutil.ToFloat64(first.metrics.comparedBytes)
		}
		restartNode := func() {
			first.stop()
			first = h.startNode(first.config.ID, first.config.FS)
		}
		restartNode()
		if runScrub() > 0 {
			t.Error("a new database is compared at the rate for an upgrade")
		}

		first.stop()
		database, err := engine.Open(h.t.Context(), engine.Config{FS: first.config.FS, Directory: first.config.Directory, Sizes: engine.NewSizes(1<<20, 0)})
		requireNoError(h.t, err)
		state, err := database.ReadState()
		earlierState := bytes.Replace(state, []byte(`,"HasTrustedRows":true`), nil, 1)
		requireNoError(h.t, errors.Join(err, database.Flush(new(engine.Buffer).NewLayer(0, nil), earlierState), database.Close()))
		first = h.startNode(first.config.ID, first.config.FS)

		// Neither a pass that lacks a replica nor a restart ends the higher rate.
		h.network.SetIsolated(getHostName(thirdStorageID), true)
		h.runIdleTicks(firstScrubDelay + 3*comparisonTimeout)
		h.network.SetIsolated(getHostName(thirdStorageID), false)
		restartNode()
		if runScrub() == 0 {
			t.Error("the rows of an earlier release are compared at the normal rate")
		}
		h.runIdleTicks(wire.FlushInterval)
		restartNode()
		if runScrub() > 0 {
			t.Error("the higher rate applies again after a complete pass")
		}
	})
}

// outvoteIsolatedReplica returns node 2, which is outvoted on the key "extra" and reaches no other replica.
func (h *harness) outvoteIsolatedReplica() *testNode {
	outvoted := h.startReplicas(2, thirdStorageID)[0].restartWithOtherRows(parseSet("extra=wrong"))
	h.network.Block(getHostName(2), getHostName(1))
	h.network.Block(getHostName(2), getHostName(thirdStorageID))
	if mismatches := h.compareReplicas(); len(mismatches) != 1 || !slices.Equal(mismatches[0].Outvoted, []string{getHostName(2)}) {
		h.t.Fatalf("mismatches %v, expected that node 2 is outvoted", mismatches)
	}
	return outvoted
}

func TestOutvotedReplicaServesNoReadUntilItIsRebuilt(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		wrong := h.outvoteIsolatedReplica()
		version := h.runIdleTicks(time.Second)
		wrong.expectStatus(version, "extra", wire.ReadBehind)
		first.expectStatus(version, "extra", wire.ReadAbsent)
		if len(wrong.GetReport().Incomplete) == 0 {
			t.Error("the outvoted replica reports a complete copy")
		}
		if _, err := methodDigest.Call(h.t.Context(), h.client, getAddress(2), digestRequest{version, allKeys, 1}); err == nil {
			t.Error("the outvoted replica votes again before it is rebuilt")
		}
		h.network.Heal()
		wrong.expectStatus(h.runIdleTicks(3*repairPageTimeout), "extra", wire.ReadAbsent)
	})
}

func TestOutvotedReplicaDoesNotCopyItsOwnRows(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		others := h.startReplicas(2, thirdStorageID)
		outvoted := others[0].restartWithOtherRows(parseSet("extra=wrong"))
		first.stop()
		others[1].stop()
		_, err := methodOutvote.Call(h.t.Context(), h.client, getAddress(2), kv.PrefixRange([]byte("extra")))
		requireNoError(h.t, err)
		time.Sleep(wire.IdleTickInterval) // the newest snapshot precedes the vote
		outvoted.expectStatus(h.runIdleTicks(time.Second), "extra", wire.ReadBehind)
	})
}

func TestOutvotedRowsStayUnreadableAfterARestart(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		outvoted := h.outvoteIsolatedReplica()
		outvoted.stop()
		outvoted = h.startNode(2, outvoted.config.FS)
		outvoted.expectStatus(h.runIdleTicks(time.Second), "extra", wire.ReadBehind)
	})
}

func TestOperatorCanAcceptOutvotedRows(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		outvoted, acceptance := h.outvoteIsolatedReplica(), newAssignChange("", []wire.NodeID{2})
		acceptance.AcceptsOutdatedRows = true
		h.changeTopology(acceptance)
		outvoted.expectStatus(h.runIdleTicks(time.Second), "extra", wire.ReadValue)
	})
}

func TestScrubReportsButKeepsReplicasThatDifferWithoutAMajority(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startReplicas(2)[0].restartWithOtherRows(parseSet("extra="))
		h.runIdleTicks(firstScrubDelay + 5*time.Second)
		if report := first.GetReport(); report.DisputedSpanCount != 1 || len(h.compareReplicas()) != 1 {
			t.Errorf("report %+v, expected one disputed span that remains", report)
		}
	})
}
