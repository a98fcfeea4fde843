package conflict

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newAddTransaction(key []byte, readVersion kv.Version, add kv.Add) *wire.Transaction {
	transaction := &wire.Transaction{ReadVersion: readVersion, Reads: wire.Conflicts{}.Append(key, nil), Adds: []kv.Add{add}}
	if add.IsWrite() {
		transaction.Writes = transaction.Reads
	}
	return transaction
}

func TestAddConflictsOnceItsStateIsDropped(t *testing.T) {
	table, add := NewTable(1, ampleBytes), kv.Add{Counters: []kv.Counter{{Delta: 1, Max: 10}}, Constants: make([]byte, maxAddSegmentBytes/2)}
	for key := range 5 {
		decideTransaction(table, newAddTransaction(encodeKey(key), 1, add), 2)
	}
	add.Counters[0].Delta = 0
	for key, expected := range []Verdict{Conflicted, Conflicted, Committed, Committed, Committed} {
		if actual, _ := decideTransaction(table, newAddTransaction(encodeKey(key), 1, add), 3); actual != expected {
			t.Errorf("key %d: verdict %d, expected %d", key, actual, expected)
		}
	}
}

func TestAddDoesNotContinueTheStateOfACollidingKey(t *testing.T) {
	const sharedHash = 1
	table, add := NewTable(1, ampleBytes), kv.Add{Counters: []kv.Counter{{Delta: 1, Max: 10}}}
	for key, expected := range []Verdict{Committed, Conflicted} {
		prepared := Seed(1).PrepareTransactions([]wire.Transaction{*newAddTransaction(encodeKey(key), 1, add)})[0]
		prepared.readHashes[0], prepared.writeHashes[0], prepared.adds[0].hash = sharedHash, sharedHash, sharedHash
		if actual, _ := table.Decide(&prepared, 2); actual != expected {
			t.Errorf("key %d: verdict %d, expected %d", key, actual, expected)
		}
	}
}
