package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestSnapshotsEndEarlyOnlyIfTheirBuffersExceedTheMemory(t *testing.T) {
	n, value := newLocalNode(t, vfs.NewMem(), "/storage", 32<<20), make([]byte, kv.MaxValueSize)
	n.commitStep(encodeMutations(parseSet("a=1")))
	firstVersion := n.version
	writeBytes := func(byteCount int) {
		for range byteCount / len(value) / 10 {
			set := kv.Set([]byte("b"), value)
			n.commitStep(encodeMutations(set, set, set, set, set, set, set, set, set, set))
			requireNoError(t, n.waitForFlush())
		}
	}
	if writeBytes(minBufferMemory / 2); n.runRead(newGet(firstVersion, []byte("a"))).Status != wire.ReadValue {
		t.Fatal("a snapshot has ended although the buffers fit")
	}
	writeBytes(minBufferMemory)
	if status := n.runRead(newGet(firstVersion, []byte("a"))).Status; status != wire.ReadTooOld {
		t.Errorf("status %d at the first version, expected ReadTooOld", status)
	}
	if status := n.runRead(newGet(n.version-wire.VersionsIn(50*stepInterval), []byte("a"))).Status; status != wire.ReadValue {
		t.Errorf("status %d at a recent version, expected ReadValue", status)
	}
}
