package conflict

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestKeyLogMatchesModelInSortedAndUnsortedChunks(t *testing.T) {
	const keyCount, maxBytes = 20_000, 6 * chunkBytes
	random, log := rand.New(rand.NewPCG(1, 2)), keyLog{maxBytes: maxBytes}
	writeVersions, foundCount := make([]kv.Version, keyCount), 0
	for version := kv.Version(1); version <= 10_000; version++ {
		writes := wire.Conflicts{}.Append(encodeKey(0), encodeKey(keyCount)) // The log ignores a range.
		for range 1 + random.IntN(2) {
			key := random.IntN(keyCount)
			writes = writes.Append(append(encodeKey(key), make([]byte, random.IntN(200))...), nil)
			writeVersions[key] = version
		}
		log.add(writes, nil, version)
		log.expire(0)

		first, after := random.IntN(keyCount-5), log.horizon+kv.Version(random.IntN(int(version-log.horizon)))
		end := first + 1 + random.IntN(5)
		expected := slices.Max(writeVersions[first:end]) > after
		if actual := log.intersects(kv.Range{Begin: encodeKey(first), End: encodeKey(end)}, after); actual != expected {
			t.Fatalf("keys %d to %d written from version %d to %d: %t, expected %t", first, end, after, version, actual, expected)
		} else if actual {
			foundCount++
		}
	}
	log.expire(0)
	if foundCount < 1000 || log.horizon == 0 || log.byteCount > maxBytes || log.chunks[0].sortedKeys == nil {
		t.Errorf("%d ranges were written, horizon %d, %d bytes; expected dropped and sorted chunks",
			foundCount, log.horizon, log.byteCount)
	}
}
