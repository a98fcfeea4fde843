package storage

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var copySeedCount = flag.Int("copy-seed-count", 2, "count of seeds of TestCopyUnderRandomFaultsMatchesModel")

// copyModel commits random mutations of tree rows and of an append sequence, and keeps their result.
type copyModel struct {
	*harness
	*rand.Rand
	rows map[string][]byte
	// The append sequence has rows from trimmedCount up to appendedCount.
	trimmedCount, appendedCount int
}

func getAppendedKey(index int) []byte {
	return fmt.Appendf([]byte{kv.AppendClass}, "stream%07d", index)
}

// newValue returns bytes that do not compress.
func (m *copyModel) newValue() []byte {
	value := make([]byte, 500+m.IntN(1000))
	for i := range value {
		value[i] = byte(m.Uint32())
	}
	return value
}

func (m *copyModel) newSet(key []byte) kv.Mutation {
	m.rows[string(key)] = m.newValue()
	return kv.Set(key, m.rows[string(key)])
}

func (m *copyModel) newRangeClear(getKey func(int) []byte, begin, end int) kv.Mutation {
	for index := begin; index < end; index++ {
		delete(m.rows, string(getKey(index)))
	}
	return kv.ClearRange(kv.Range{Begin: getKey(begin), End: getKey(end)})
}

func (m *copyModel) newIngestion(begin, end int) kv.Mutation {
	builder, span := engine.NewFileBuilder(), m.newRangeClear(getRowKey, begin, end).GetSpan()
	for index := begin; index < end; index += 2 {
		set := m.newSet(getRowKey(index))
		requireNoError(m.t, builder.AddRow(set.Key, set.Value))
	}
	ingestion, err := builder.Finish(span)
	requireNoError(m.t, err)
	return ingestion
}

func (m *copyModel) newMutation() kv.Mutation {
	index := m.IntN(loadedRowCount)
	appendedIndex := m.trimmedCount + m.IntN(m.appendedCount-m.trimmedCount+1)
	switch choice := m.IntN(1000); {
	case choice < 2:
		return m.newIngestion(index, index+1+m.IntN(100))
	case choice < 10:
		return m.newRangeClear(getRowKey, index, index+1+m.IntN(20))
	case choice < 15:
		m.trimmedCount = min(m.trimmedCount+1+m.IntN(60), m.appendedCount)
		return m.newRangeClear(getAppendedKey, 0, m.trimmedCount+1)
	case choice < 16:
		return m.newRangeClear(getAppendedKey, appendedIndex, appendedIndex+1)
	case choice < 20:
		return m.newSet(getAppendedKey(appendedIndex))
	case choice < 150:
		delete(m.rows, string(getRowKey(index)))
		return kv.Clear(getRowKey(index))
	case choice < 500:
		m.appendedCount++
		return m.newSet(getAppendedKey(m.appendedCount))
	default:
		return m.newSet(getRowKey(index))
	}
}

// commitSteps commits mutationCount mutations in each step of duration.
func (m *copyModel) commitSteps(duration time.Duration, mutationCount int) {
	const stepDuration = 10 * stepInterval
	for range duration / stepDuration {
		var mutations []kv.Mutation
		for range mutationCount {
			mutations = append(mutations, m.newMutation())
		}
		m.commitMutations(mutations...)
		time.Sleep(stepDuration)
	}
}

// expectModel scans all rows of node.
func (m *copyModel) expectModel(node *testNode) {
	version, keys := m.runIdleTicks(0), slices.Sorted(maps.Keys(m.rows))
	for remaining := allKeys; ; {
		result := node.runRead(newScan(version, remaining, 0, false))
		if result.Status != wire.ReadRows {
			m.t.Fatalf("node %d: status %d from key %q", node.config.ID, result.Status, remaining.Begin)
		}
		if len(result.Rows) == 0 {
			break
		}
		for _, row := range result.Rows {
			if len(keys) == 0 || keys[0] != string(row.Key) || !bytes.Equal(row.Value, m.rows[keys[0]]) {
				m.t.Fatalf("node %d has a wrong row of key %q, expected %q", node.config.ID, row.Key, keys[:min(len(keys), 1)])
			}
			keys, remaining.Begin = keys[1:], kv.KeyAfter(row.Key)
		}
	}
	if len(keys) > 0 {
		m.t.Fatalf("node %d lacks key %q", node.config.ID, keys[0])
	}
}

// Two nodes pass all keys back and forth, so that shipped tables and their overlays are shipped again.
func TestCopyUnderRandomFaultsMatchesModel(t *testing.T) {
	for seed := range uint64(*copySeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, func(h *harness, first *testNode) {
				m := &copyModel{harness: h, Rand: rand.New(rand.NewPCG(seed, 3)), rows: map[string][]byte{}}
				source, learner := first, h.startNode(2, vfs.NewCrashableMem())
				var loaded []kv.Mutation
				for index := range loadedRowCount {
					loaded = append(loaded, m.newSet(getRowKey(index)))
				}
				h.commitMutations(loaded...)
				for range 3 {
					m.commitSteps(time.Second, 1<<m.IntN(8))
					learner, source = m.moveKeysUnderFaults(source, learner)
					m.expectModel(source)
				}
			})
		})
	}
}

// moveKeysUnderFaults returns its arguments, or the nodes that have replaced them after a power loss.
func (m *copyModel) moveKeysUnderFaults(source, learner *testNode) (_, _ *testNode) {
	sourceID, learnerID := source.config.ID, learner.config.ID
	m.network.SetDelay(getHostName(sourceID), time.Duration(m.IntN(40))*time.Millisecond)
	m.changeTopology(newAssignChange("", []wire.NodeID{sourceID}, learnerID))
	epoch := m.getPosition().Topology.Epoch
	for round := 0; learner.GetReport().Epoch < epoch || len(learner.GetReport().Incomplete) > 0; round++ {
		if round == 300 {
			m.t.Fatalf("the copy has not finished: %+v", learner.GetReport())
		}
		m.commitSteps(500*time.Millisecond, 1<<m.IntN(5))
		switch m.IntN(8 + round) {
		case 0:
			source = m.startNode(sourceID, source.cutPower())
		case 1:
			learner = m.startNode(learnerID, learner.cutPower())
		case 2:
			m.network.Block(getHostName(sourceID), getHostName(learnerID))
			m.commitSteps(time.Second, 1<<m.IntN(6))
			m.network.Heal()
		}
	}
	m.changeTopology(newAssignChange("", []wire.NodeID{learnerID}))
	return source, learner
}

func TestShipmentContinuesOnceAFullDiskHasSpace(t *testing.T) {
	runScenario(t, func(h *harness, _ *testNode) {
		var isFull atomic.Bool
		second := h.startNode(2, newFillableDisk("", &isFull))
		h.loadRows()
		h.changeTopology(newAssignChange("", []wire.NodeID{1}, 2))
		for testutil.ToFloat64(second.metrics.shippedBytes) == 0 {
			h.changeTopology()
			time.Sleep(100 * time.Microsecond)
		}
		isFull.Store(true)
		h.commitMutations(kv.ClearRange(kv.Range{Begin: getRowKey(10), End: getRowKey(2000)}))
		h.runIdleTicks(2 * time.Second)
		if len(second.GetReport().Incomplete) == 0 {
			t.Fatal("the copy is reported complete on a full disk")
		}
		isFull.Store(false)
		h.runIdleTicks(3 * time.Second)
		h.changeTopology(newAssignChange("", []wire.NodeID{1, 2}))
		if mismatches := h.compareReplicas(); len(mismatches) > 0 {
			t.Fatal(mismatches)
		}
	})
}
