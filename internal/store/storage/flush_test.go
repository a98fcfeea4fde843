package storage

import (
	"testing"
	"time"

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
	writeBytes(minBufferMemory / 2)
	if n.runRead(newGet(firstVersion, []byte("a"))).Status != wire.ReadValue {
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

func TestOnlyTheFailureOfALogNodeMakesAllLargeNodesFlushAtOnce(t *testing.T) {
	up, down := &wire.Node{}, &wire.Node{IsDown: true}
	for name, test := range map[string]struct {
		before, after *wire.Node
		expected      time.Duration
	}{
		"it fails":                    {up, down, 0},
		"it restarts quickly":         {up, &wire.Node{ProcessID: 1}, maxRestartFlushDelay / 2},
		"it restarts after a failure": {down, &wire.Node{ProcessID: 1, IsDown: true}, maxRestartFlushDelay / 2},
		"it is up again":              {down, up, wire.FlushInterval},
	} {
		if actual := chooseLogNodeFlushDelay(test.before, test.after, true, 1); actual != test.expected {
			t.Errorf("%s: a delay of %v, expected %v", name, actual, test.expected)
		}
	}
}
