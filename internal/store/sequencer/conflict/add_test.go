package conflict

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newAddTransaction(key []byte, readVersion kv.Version, add kv.Add) *wire.Transaction {
	transaction := &wire.Transaction{ReadVersion: readVersion, Reads: wire.Conflicts{}.Append(key, nil), Adds: []kv.Add{add}}
	if add.IsWrite() {
		transaction.Writes = transaction.Reads
	}
	return transaction
}

func newAdd(fields ...kv.Field) kv.Add { return kv.Add{Fields: kv.EncodeFields(fields...)} }

func TestAddConflictsOnceItsStateIsDropped(t *testing.T) {
	const constantSize = kv.MaxFieldsSize / 2
	const keysPerSegment = maxAddSegmentBytes / constantSize
	table, add := NewTable(1, ampleBytes), newAdd(kvtest.NewConstant("a", strings.Repeat("x", constantSize)))
	for key := range keysPerSegment * 5 / 2 {
		decideTransaction(table, newAddTransaction(encodeKey(key), 1, add), 2)
	}
	for segment, expected := range []Verdict{Conflicted, Committed, Committed} {
		test := newAddTransaction(encodeKey(segment*keysPerSegment), 1, newAdd(kvtest.NewCounter("b", 0, 10)))
		if actual, _ := decideTransaction(table, test, 3); actual != expected {
			t.Errorf("segment %d: verdict %d, expected %d", segment, actual, expected)
		}
	}
}

// Each edit is at the version 10 plus its index. A state keeps the last edit, and two others.
func TestAddConflictsIfItsCorrectionNeedsADroppedField(t *testing.T) {
	table, key, text := NewTable(1, ampleBytes), encodeKey(1), strings.Repeat("x", kv.MaxCarriedSize*2/5)
	for i, path := range []string{"d", "c", "b", "a"} {
		edit := newAddTransaction(key, 1, newAdd(kvtest.NewConstant(path, text)))
		if verdict, _ := decideTransaction(table, edit, kv.Version(10+i)); verdict != Committed {
			t.Fatalf("the edit of %s has the verdict %d", path, verdict)
		}
	}
	for readVersion, expected := range map[kv.Version]Verdict{9: Conflicted, 10: Committed} {
		test := newAddTransaction(key, readVersion, newAdd(kvtest.NewCounter("e", 0, 10)))
		if actual, _ := decideTransaction(table, test, 20); actual != expected {
			t.Errorf("read version %d: verdict %d, expected %d", readVersion, actual, expected)
		}
	}
}

func TestAddDoesNotContinueTheStateOfACollidingKey(t *testing.T) {
	const sharedHash = 1
	table, add := NewTable(1, ampleBytes), newAdd(kvtest.NewCounter("a", 1, 100))
	for key, expected := range []Verdict{Committed, Conflicted} {
		prepared := Seed(1).PrepareTransactions([]wire.Transaction{*newAddTransaction(encodeKey(key), 1, add)})[0]
		prepared.readHashes[0], prepared.writeHashes[0], prepared.adds[0].hash = sharedHash, sharedHash, sharedHash
		if actual, _ := table.Decide(&prepared, 2); actual != expected {
			t.Errorf("key %d: verdict %d, expected %d", key, actual, expected)
		}
	}
}
