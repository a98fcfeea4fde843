package storage

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// runWithBadSector runs scenario with one replica, whose only table of rows has an unreadable block.
func runWithBadSector(t *testing.T, scenario func(h *harness, node *testNode)) {
	const badOffset = 100 << 10
	runScenario(t, func(h *harness, node *testNode) {
		var badPath atomic.Value
		node.stop()
		node = h.startNode(1, errorfs.Wrap(node.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && badPath.Load() == operation.Path && operation.Offset >= badOffset && operation.Offset < 2*badOffset {
				return syscall.EIO
			}
			return nil
		})))
		var mutations []kv.Mutation
		for index := range 400 { // so few that level 0 is compacted into their level
			value := make([]byte, 1000)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
			mutations = append(mutations, kv.Set(getRowKey(index), value))
		}
		h.commitMutations(mutations...)
		h.runIdleTicks(cheapFlushInterval)
		for _, path := range listFiles(t, node.config.FS, ".sst") {
			if info, err := node.config.FS.Stat(path); err == nil && info.Size() > 3*badOffset {
				badPath.Store(path)
			}
		}
		scenario(h, node)
	})
}

// Each flush overlaps the bad sector, so no compaction succeeds.
func TestDamageWithoutAnotherReplicaStallsNoOtherKey(t *testing.T) {
	runWithBadSector(t, func(h *harness, node *testNode) {
		for range 45 {
			h.commitMutations(parseSet("a=1"), parseSet("z=1"))
			h.runIdleTicks(cheapFlushInterval)
			if percent := node.GetReport().BacklogPercent; percent >= 2*maxCopyBacklogPercent {
				h.t.Fatalf("the backlog is %d%%, at which commits are shed", percent)
			}
		}
		node.expectRows(h.commitMutations(parseSet("a=2")), kv.PrefixRange([]byte("a")), "a=2")
	})
}

// The table of such a flush lies inside the unreadable block, which Pebble reads to choose its level.
func TestWriteToDamagedKeysIsFlushedBeforeTheirRepair(t *testing.T) {
	runWithBadSector(t, func(h *harness, node *testNode) {
		for _, index := range []int{150, 160} {
			version := h.commitMutations(kv.Set(getRowKey(index), nil))
			h.runIdleTicks(3 * cheapFlushInterval)
			if report := node.GetReport(); report.DurableVersion < version || len(report.Incomplete) == 0 {
				h.t.Fatalf("report %+v, expected damage and a flush of version %d", report, version)
			}
		}
	})
}
