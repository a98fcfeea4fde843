package conflict

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newIndexBeforeWrap returns an empty index whose generation number wraps after generationCount generations.
func newIndexBeforeWrap(generationCount uint16) pointIndex {
	index := pointIndex{newestNumber: math.MaxUint16 - generationCount}
	index.startGeneration()
	return index
}

// The tracked hashes share filter groups, so a group's generation is often not a hash's.
func TestPointIndexMatchesModelAcrossTheGenerationWrap(t *testing.T) {
	const generationCount, historyVersions = 12, 2 * generationKeyCount
	random, index, version := rand.New(rand.NewPCG(1, 2)), newIndexBeforeWrap(generationCount/2), kv.Version(historyVersions)
	lastWrites, foundCount := map[uint64]slot{}, 0
	drawHash := func() uint64 {
		number := random.Uint64N(40_000)
		return number*0x9E3779B1<<32 | number/4
	}
	for step := 1; index.newestNumber != generationCount/2; step++ {
		version += kv.Version(random.IntN(2))
		write := slot{random.Uint64(), version, addReference(step)}
		if random.IntN(4) == 0 {
			write.hash = drawHash()
			lastWrites[write.hash] = write
		}
		index.add(write)
		index.expire(version - historyVersions)

		hash, after := drawHash(), version-kv.Version(random.IntN(historyVersions+1))
		expected := slot{version: after}
		if lastWrites[hash].version > after {
			expected = lastWrites[hash]
			foundCount++
		}
		if actual := index.findLastWrite(hash, after); actual != expected {
			t.Fatalf("generation %d: last write after %d is %+v, expected %+v", index.newestNumber, after, actual, expected)
		}
	}
	if foundCount < 10_000 || len(index.generations) >= generationCount {
		t.Errorf("only %d reads found a write, and %d generations remain", foundCount, len(index.generations))
	}
}

// A chain of adds spans generations, and gaps both shorter and longer than addLookback.
func TestAddsMatchNaiveModelAcrossGenerations(t *testing.T) {
	lookback := wire.VersionsIn(addLookback)
	random, table, version := rand.New(rand.NewPCG(1, 2)), NewTable(1), 10*lookback
	table.points = newIndexBeforeWrap(50)
	histories, olderGenerationCount, oldReadCount := slices.Repeat([][]counterWrite{{{}}}, 8), 0, 0
	var lastGenerations [8]uint16
	for step := range 10_000 {
		version += kv.Version(random.IntN(2) * random.IntN(int(lookback/3)))
		table.Expire(version)
		for range random.IntN(400) {
			table.points.add(slot{hash: random.Uint64(), version: version})
		}
		keyIndex, readVersion := random.IntN(len(histories)), version-1-kv.Version(random.IntN(int(3*lookback)))
		key, history := encodeKey(keyIndex), histories[keyIndex]
		if random.IntN(10) == 0 {
			table.Decide(&wire.Transaction{ReadVersion: readVersion, Writes: wire.Conflicts{}.Append(key, nil)}, version)
			histories[keyIndex] = append(history, counterWrite{version: version, value: random.Int64N(100)})
			continue
		}
		read, unseen, last := splitHistory(history, readVersion)
		add := kv.Add{Shape: []byte{1}, Counters: []kv.Counter{{Value: read, Delta: 1, Max: read + 4}}, Constants: encodeKey(step)}
		mayCommit := last.value <= read+4 && !slices.ContainsFunc(unseen, func(write counterWrite) bool { return write.shape == nil })
		isOldRead := version-readVersion > lookback
		if verdict, _ := table.Decide(newAddTransaction(key, readVersion, add), version); verdict != Committed {
			if mayCommit && !isOldRead {
				t.Fatalf("step %d: verdict %d inside addLookback, expected a commit", step, verdict)
			}
			continue
		}
		var expectedSuffix []byte
		if len(unseen) > 0 {
			expectedSuffix = append(binary.AppendVarint(nil, last.value-read), last.constants...)
			if lastGenerations[keyIndex] != table.points.newestNumber {
				olderGenerationCount++
			}
			if isOldRead {
				oldReadCount++
			}
		}
		batch := wire.OrderedBatch{Corrections: table.AppendCorrections(nil, 0)}
		if actual := batch.Corrections.Find(0, 1); !mayCommit || !bytes.Equal(actual, expectedSuffix) {
			t.Fatalf("step %d: committed with correction %x; expected mayCommit=%t and %x", step, actual, mayCommit, expectedSuffix)
		}
		histories[keyIndex] = append(history, counterWrite{version, last.value + 1, add.Shape, add.Constants})
		lastGenerations[keyIndex] = table.points.newestNumber
	}
	if olderGenerationCount < 100 || oldReadCount < 100 || table.points.newestNumber > 1000 {
		t.Errorf("%d corrections across generations and %d of old reads, up to generation %d; expected 100 of each and a wrap",
			olderGenerationCount, oldReadCount, table.points.newestNumber)
	}
}
