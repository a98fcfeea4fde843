package conflict

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// These tests cover kv.Capabilities.ExactConflictKeys. TestTableMatchesNaiveModel covers it for evictions.

func TestFingerprintCollisionNamesNoKey(t *testing.T) {
	const writtenHash, collidingHash = 0x1234_5678_0000_0001, 0x1234_5678_0001_0001
	key, counters := wire.Conflicts{}.Append(encodeKey(1), nil), []kv.Counter{{Delta: 1}}
	for name, adds := range map[string][]kv.Add{"read": nil, "add": {{Counters: counters}}} {
		table := NewTable(1, ampleBytes)
		table.Decide(&Transaction{readVersion: 1, writes: key, writeHashes: []uint64{writtenHash}}, 2)
		for hash, expected := range map[uint64]Verdict{writtenHash: Conflicted, collidingHash: TooOld} {
			reader := Seed(1).PrepareTransactions([]wire.Transaction{{ReadVersion: 1, Reads: key, Adds: adds}})[0]
			reader.readHashes[0] = hash
			for i := range reader.adds {
				reader.adds[i].hash = hash
			}
			if actual, readIndexes := table.Decide(&reader, 3); actual != expected {
				t.Errorf("%s of hash %#x: verdict %d %v, expected %d", name, hash, actual, readIndexes, expected)
			}
		}
	}
}

func TestConflictNamesEveryKeyOfABatchThatSpansChunks(t *testing.T) {
	table, keyCount := NewTable(1, ampleBytes), 0
	var reads wire.Conflicts
	for _, writeCount := range []int{1, maxUnsortedHashCount, maxUnsortedHashCount + 1, chunkBytes / 4, 2} {
		var writes wire.Conflicts
		for range writeCount {
			writes = writes.Append(encodeKey(keyCount), nil)
			keyCount++
		}
		reads = append(reads, writes...)
		decideTransaction(table, &wire.Transaction{ReadVersion: 1, Writes: writes}, 2)
	}
	verdict, readIndexes := decideTransaction(table, &wire.Transaction{ReadVersion: 1, Reads: reads}, 3)
	if verdict != Conflicted || len(readIndexes) != keyCount || len(table.keys.chunks) != 3 {
		t.Errorf("verdict %d on %d reads with %d chunks, expected a conflict on %d with 3",
			verdict, len(readIndexes), len(table.keys.chunks), keyCount)
	}
}
