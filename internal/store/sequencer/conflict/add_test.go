package conflict

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// counterWrite is one write of a key. shape is nil unless it was an add.
type counterWrite struct {
	version          kv.Version
	value            int64
	shape, constants []byte
}

// splitHistory returns the value at readVersion, the writes after it, and the newest write.
func splitHistory(history []counterWrite, readVersion kv.Version) (read int64, unseen []counterWrite, last counterWrite) {
	readIndex := len(history) - 1
	for history[readIndex].version > readVersion {
		readIndex--
	}
	return history[readIndex].value, history[readIndex+1:], history[len(history)-1]
}

func newAddTransaction(key []byte, readVersion kv.Version, add kv.Add) *wire.Transaction {
	transaction := &wire.Transaction{ReadVersion: readVersion, Reads: wire.Conflicts{}.Append(key, nil), Adds: []kv.Add{add}}
	if add.IsWrite() {
		transaction.Writes = transaction.Reads
	}
	return transaction
}

func TestAddsMatchNaiveModel(t *testing.T) {
	random, table, version := rand.New(rand.NewPCG(1, 2)), NewTable(1), kv.Version(100)
	histories, correctionCount := [3][]counterWrite{{{}}, {{}}, {{}}}, 0
	for step := range 50_000 {
		version += kv.Version(random.IntN(2)) // Half of the transactions share a batch.
		keyIndex, readVersion := random.IntN(len(histories)), version-1-kv.Version(random.IntN(4))
		key, history := encodeKey(keyIndex), histories[keyIndex]
		if random.IntN(20) == 0 {
			end := [][]byte{nil, encodeKey(keyIndex + 1)}[random.IntN(2)]
			table.Decide(&wire.Transaction{ReadVersion: readVersion, Writes: wire.Conflicts{}.Append(key, end)}, version)
			histories[keyIndex] = append(history, counterWrite{version: version, value: random.Int64N(100)})
			continue
		}
		read, unseen, last := splitHistory(history, readVersion)
		counter := kv.Counter{Value: read, Delta: random.Int64N(7) - 3, Min: read - random.Int64N(6), Max: read + random.Int64N(6)}
		add := kv.Add{Shape: []byte{byte(random.IntN(20) / 19)}, Counters: []kv.Counter{counter}, Constants: encodeKey(step)}
		expected := Committed
		if last.value < counter.Min || last.value > counter.Max || slices.ContainsFunc(unseen, func(w counterWrite) bool { return !bytes.Equal(w.shape, add.Shape) }) {
			expected = Conflicted
		}
		if actual, _ := table.Decide(newAddTransaction(key, readVersion, add), version); actual != expected {
			t.Fatalf("step %d: verdict %d, expected %d", step, actual, expected)
		}
		if expected != Committed || !add.IsWrite() {
			continue
		}
		var expectedSuffix []byte
		if len(unseen) > 0 {
			expectedSuffix = append(binary.AppendVarint(nil, last.value-read), last.constants...)
			correctionCount++
		}
		batch := wire.OrderedBatch{Corrections: table.AppendCorrections(nil, 7)}
		if actual := batch.Corrections.Find(7, 1); !bytes.Equal(actual, expectedSuffix) {
			t.Fatalf("step %d: correction %x, expected %x", step, actual, expectedSuffix)
		}
		histories[keyIndex] = append(history, counterWrite{version, last.value + counter.Delta, add.Shape, add.Constants})
	}
	if correctionCount < 5000 {
		t.Errorf("only %d adds were corrected", correctionCount)
	}
}

func TestAddConflictsOnceItsStateIsDropped(t *testing.T) {
	table, add := NewTable(1), kv.Add{Counters: []kv.Counter{{Delta: 1, Max: 10}}, Constants: make([]byte, maxAddSegmentBytes/2)}
	for key := range 5 {
		table.Decide(newAddTransaction(encodeKey(key), 1, add), 2)
	}
	add.Counters[0].Delta = 0
	for key, expected := range []Verdict{Conflicted, Conflicted, Committed, Committed, Committed} {
		if actual, _ := table.Decide(newAddTransaction(encodeKey(key), 1, add), 3); actual != expected {
			t.Errorf("key %d: verdict %d, expected %d", key, actual, expected)
		}
	}
}
