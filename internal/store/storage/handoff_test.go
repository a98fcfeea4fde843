package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestHandoffChunkSkipsAppliedStepsAndDiscardsTheKeysThatItLacks(t *testing.T) {
	n, savedKeys := newLocalNode(t, vfs.NewMem(), "/storage", 4<<20), kv.Range{End: []byte("m")}
	n.commitStep(encodeMutations(parseSet("a=2"), parseSet("x=1")))
	requireNoError(t, n.applyHandoffChunk(t.Context(), &wire.HandoffChunk{Spans: []kv.Range{savedKeys}, Steps: []wire.HandoffStep{
		{Version: n.version - 1, Mutations: encodeMutations(parseSet("a=1"))},
		{Version: n.version + 1, Mutations: encodeMutations(parseSet("b=3"))},
	}}))
	n.expectScan(savedKeys, "a=2", "b=3")
	if status := n.runRead(newGet(n.version, []byte("x"))).Status; status != wire.ReadBehind {
		t.Errorf("status %d for a key outside the chunk, expected ReadBehind", status)
	}
}

func TestReplayOfAHandoffLogFlushesAFullWriteBuffer(t *testing.T) {
	n, chunk := newLocalNode(t, vfs.NewMem(), "/storage", 4<<20), &wire.HandoffChunk{Spans: []kv.Range{allKeys}}
	bufferBytes := n.database.GetSizes().BufferBytes
	for index := range 64 {
		mutations := encodeMutations(kv.Set(getRowKey(index), make([]byte, bufferBytes/16)))
		chunk.Steps = append(chunk.Steps, wire.HandoffStep{Version: n.version + 1 + kv.Version(index), Mutations: mutations})
	}
	requireNoError(t, n.applyHandoffChunk(t.Context(), chunk))
	if size := n.flusher.active.GetSize(); size > 2*bufferBytes {
		t.Errorf("the write buffer has %d bytes, expected a flush at %d", size, bufferBytes)
	}
}
