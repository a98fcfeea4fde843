package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func (n *localNode) requireStoredTopology(expected *wire.Topology) {
	n.t.Helper()
	state, err := loadState(n.database, 1)
	requireNoError(n.t, err)
	actualJSON, _ := json.Marshal(state.topology)
	expectedJSON, _ := json.Marshal(expected)
	if !bytes.Equal(actualJSON, expectedJSON) {
		n.t.Fatalf("stored topology of epoch %d with %d ranges, expected epoch %d with %d",
			state.topology.Epoch, len(state.topology.Ranges), expected.Epoch, len(expected.Ranges))
	}
}

func TestFlushStoresTheTopologyOnlyAfterAChange(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
	flush := func() {
		n.commitStep(encodeMutations(kv.Set([]byte("key"), nil)))
		n.startFlush()
		requireNoError(t, n.waitForFlush())
	}
	var splits []wire.Change
	for index := range 1000 {
		splits = append(splits, wire.Change{Split: fmt.Appendf(nil, "range-%04d", index)})
	}
	for _, changes := range [][]wire.Change{nil, splits} {
		n.topology = n.topology.Apply(changes)
		flush()
		n.requireStoredTopology(n.topology)
	}

	// A flush that wrote the topology again would store this change.
	stored := *n.topology
	n.topology.LastNodeID++
	flush()
	n.requireStoredTopology(&stored)
	if state, err := n.database.ReadState(); err != nil || len(state) > 500 {
		t.Errorf("state of %d bytes and error %v, expected under 500 bytes for one span", len(state), err)
	}
}

func TestStateOfRelease030HasItsOwnTopology(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
	topology, _ := json.Marshal(n.topology)
	state := fmt.Appendf(nil, `{"Version":1,"Topology":%s,"HasTrustedRows":true,"NodeID":1}`, topology)
	layer := n.flusher.newActiveLayer(n.spans)
	requireNoError(t, n.database.Flush(layer, state))
	n.requireStoredTopology(n.topology)
}

// No flush writes an unchanged topology, so only the repair replaces its damaged row.
func TestCorruptTopologyRowIsRepairedBeforeARestart(t *testing.T) {
	runScenario(t, func(h *harness, node *testNode) {
		h.commitMutations(parseSet("a=1"))
		h.runIdleTicks(2 * cheapFlushInterval)
		var offset int64
		for _, path := range slices.Sorted(slices.Values(listFiles(t, node.config.FS, ".sst"))) {
			file, err := node.config.FS.Open(path)
			requireNoError(t, err)
			content, err := io.ReadAll(file)
			requireNoError(t, errors.Join(err, file.Close()))
			if index := bytes.Index(content, []byte("attachment")); index >= 0 {
				node.corruptBlock(offset + int64(index))
			}
			offset += int64(len(content))
		}
		h.runIdleTicks(firstScrubDelay + 10*time.Second)
		if testutil.ToFloat64(node.metrics.damagedSpans) == 0 {
			t.Fatal("the scrub has found no damaged span")
		}
		node = h.startNode(1, node.cutPower())
		node.expectRows(h.runIdleTicks(time.Second), kv.PrefixRange([]byte("a")), "a=1")
	})
}
