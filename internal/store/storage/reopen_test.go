package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestIOErrorsOfAnyLengthCauseNoReset(t *testing.T) {
	for name, isAffected := range map[string]func(errorfs.Op) bool{
		"table reads": func(o errorfs.Op) bool { return o.Kind == errorfs.OpFileReadAt },
		"manifest":    func(o errorfs.Op) bool { return strings.Contains(o.Path, "MANIFEST") },
		"syncs":       func(o errorfs.Op) bool { return o.Kind == errorfs.OpFileSync || o.Kind == errorfs.OpFileSyncData },
		"stat":        func(o errorfs.Op) bool { return o.Kind == errorfs.OpStat || o.Kind == errorfs.OpFileStat },
		"everything":  func(errorfs.Op) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(h *harness, first *testNode) {
				var isFailing atomic.Bool
				first.stop()
				first = h.startNode(1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFailing.Load() && isAffected(operation) {
						return syscall.EIO
					}
					return nil
				})))
				h.commitMutations(parseSet("a=1"))
				h.changeTopology(newLogFailureChange())
				h.runIdleTicks(time.Second)
				isFailing.Store(true)
				h.commitMutations(parseSet("b=2"))
				h.changeTopology(newLogFailureChange())
				h.runIdleTicks(15 * time.Second)
				first.stop()
				first = h.startNode(1, first.config.FS)
				h.runIdleTicks(15 * time.Second)
				if first.GetReport().State == wire.StorageNeedsReset {
					h.t.Fatal("the node asks for a reset after I/O errors")
				}
				isFailing.Store(false)
				first.expectRows(h.runIdleTicks(5*time.Second), allKeys, "a=1", "b=2")
			})
		})
	}
}

func TestDamagedDirectoryIsKeptWhileNoOtherReplicaIsUp(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		first.stop()
		corruptFiles(h.t, first.config.FS, ".sst", 10)
		requireNoError(h.t, first.config.FS.MkdirAll("/storage/sentinel", 0o755))
		h.changeTopology(newAssignChange("", []wire.NodeID{2}), wire.Change{PutNode: &wire.Node{ID: 2, IsDown: true}})
		first = h.startNode(1, first.config.FS)
		h.runIdleTicks(10 * time.Second)
		if len(listFiles(h.t, first.config.FS, "sentinel")) == 0 {
			h.t.Fatal("the directory was erased while the only replica was down")
		}
		h.changeTopology(wire.Change{PutNode: &wire.Node{ID: 2}})
		if version := h.runIdleTicks(time.Second); first.GetReport().AppliedVersion != version {
			h.t.Fatalf("report %+v after the replica returned, expected version %d", first.GetReport(), version)
		}
	})
}

func TestNewerFormatIsNotErased(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		const newerMarker = "marker.format-version.000099.099"
		disk := first.config.FS
		first.stop()
		requireNoError(h.t, disk.Rename(listFiles(h.t, disk, "marker.format-version")[0], "/storage/"+newerMarker))
		h.changeTopology(newAssignChange("", []wire.NodeID{2}))
		h.startNode(1, disk)
		h.runIdleTicks(10 * time.Second)
		if len(listFiles(h.t, disk, newerMarker)) == 0 {
			h.t.Fatal("a node that is a member of no range has erased a newer format")
		}
	})
}
