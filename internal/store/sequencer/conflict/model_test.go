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

// modelWrite is one write of a key, whose value is a counter. shape is nil unless the write was an add.
type modelWrite struct {
	version          kv.Version
	value            int64
	shape, constants []byte
}

// model keeps every write of every key, oldest first.
type model map[int][]modelWrite

// readKey returns the value of key at readVersion, and the writes after it.
func (m model) readKey(key int, readVersion kv.Version) (value int64, unseen []modelWrite) {
	history := m[key]
	index := len(history)
	for index > 0 && history[index-1].version > readVersion {
		index--
	}
	if index > 0 {
		value = history[index-1].value
	}
	return value, history[index:]
}

// modelTransaction is a transaction with its result in a serial execution.
type modelTransaction struct {
	wire.Transaction
	readCount    int
	staleIndexes []int
	corrections  []wire.Correction
	writes       map[int]modelWrite
}

func (x *modelTransaction) addRead(begin, end []byte, isStale bool) {
	if isStale {
		x.staleIndexes = append(x.staleIndexes, x.readCount)
	}
	x.Reads = x.Reads.Append(begin, end)
	x.readCount++
}

// addPlainAccess reads and writes, each at random, the keys from first to last. end is nil for a point key.
func (x *modelTransaction) addPlainAccess(random *rand.Rand, m model, first, last int, end []byte) {
	isStale, isWrite := false, random.IntN(2) == 0
	for key := first; key <= last; key++ {
		_, unseen := m.readKey(key, x.ReadVersion)
		isStale = isStale || len(unseen) > 0
		if isWrite {
			x.writes[key] = modelWrite{value: random.Int64N(100)}
		}
	}
	if isWrite {
		x.Writes = x.Writes.Append(encodeKey(first), end)
	}
	if random.IntN(4) > 0 {
		x.addRead(encodeKey(first), end, isStale)
	}
}

func (x *modelTransaction) addCounterAccess(random *rand.Rand, m model, key int) {
	value, unseen := m.readKey(key, x.ReadVersion)
	last := modelWrite{value: value}
	if len(unseen) > 0 {
		last = unseen[len(unseen)-1]
	}
	counter := kv.Counter{Value: value, Delta: random.Int64N(7) - 3, Min: value - random.Int64N(9), Max: value + random.Int64N(9)}
	shape, constants := []byte{byte(random.IntN(20) / 19)}, encodeKey(random.Int())
	x.Adds = append(x.Adds, kv.Add{ReadIndex: x.readCount, Shape: shape, Counters: []kv.Counter{counter}, Constants: constants})
	hasOtherWrite := slices.ContainsFunc(unseen, func(write modelWrite) bool { return !bytes.Equal(write.shape, shape) })
	x.addRead(encodeKey(key), nil, hasOtherWrite || last.value < counter.Min || last.value > counter.Max)
	if counter.Delta == 0 {
		return
	}
	x.Writes = x.Writes.Append(encodeKey(key), nil)
	x.writes[key] = modelWrite{value: last.value + counter.Delta, shape: shape, constants: constants}
	if len(unseen) > 0 {
		suffix := append(binary.AppendVarint(nil, last.value-value), last.constants...)
		x.corrections = append(x.corrections, wire.Correction{AddNumber: uint16(len(x.Adds)), Suffix: suffix})
	}
}

type modelCase struct {
	keyCount, stepCount, maxVersionStep, rangePeriod, maxBytes int
}

// generateTransaction draws from all keys, and as often from a few. Its accesses do not overlap.
func (c modelCase) generateTransaction(random *rand.Rand, m model, readVersion kv.Version) *modelTransaction {
	const groupSize, hotGroupCount = 4, 12
	x := &modelTransaction{Transaction: wire.Transaction{ReadVersion: readVersion}, writes: map[int]modelWrite{}}
	groupCount, usedGroups := []int{c.keyCount / groupSize, hotGroupCount}[random.IntN(2)], map[int]bool{}
	for range random.IntN(6) {
		group := random.IntN(groupCount)
		key := group*groupSize + random.IntN(groupSize)
		switch {
		case usedGroups[group]:
		case random.IntN(c.rangePeriod) == 0:
			last := group*groupSize + random.IntN(groupSize) // The range is often empty.
			x.addPlainAccess(random, m, key, last, encodeKey(last+1))
		case random.IntN(4) == 0:
			x.addPlainAccess(random, m, key, key, nil)
		default:
			x.addCounterAccess(random, m, key)
		}
		usedGroups[group] = true
	}
	return x
}

// With ample memory the table must equal the model. With less it may return TooOld instead of any verdict.
// Each case passes several multiples of 2^32 versions, at which the offsets of a shard overflow.
func TestTableMatchesNaiveModel(t *testing.T) {
	for name, c := range map[string]modelCase{
		"few keys":        {48, 30_000, 50_000, 10, ampleBytes},
		"slow versions":   {48, 30_000, 2, 50, ampleBytes},
		"growing shards":  {1_000_000, 100_000, 100, 200, ampleBytes},
		"evicted entries": {1_000_000, 100_000, 100, 200, 2*chunkBytes - 1}, // one bucket in each shard
	} {
		t.Run(name, func(t *testing.T) { c.run(t) })
	}
}

func (c modelCase) run(t *testing.T) {
	const firstVersion, pauseCount = 1<<32 - 1000, 3
	random, table, m := rand.New(rand.NewPCG(1, 2)), NewTable(firstVersion, c.maxBytes), model{}
	version, verdictCounts, correctionCount, needlessAbortCount := kv.Version(firstVersion+1), map[Verdict]int{}, 0, 0
	for step := range c.stepCount {
		version += kv.Version(random.IntN(2) * random.IntN(2*c.maxVersionStep)) // Half of the steps share a batch.
		if (step+1)%(c.stepCount/pauseCount) == 0 {
			version += 1<<32 - kv.Version(random.IntN(1000))
		}
		table.Expire(version)
		x := c.generateTransaction(random, m, version-1-kv.Version(random.IntN(1<<random.IntN(24))))
		expected, expectedIndexes := Committed, x.staleIndexes
		if x.ReadVersion < firstVersion || version-x.ReadVersion > wire.VersionsIn(kv.TransactionLifetime) {
			expected, expectedIndexes = TooOld, nil
		} else if len(x.staleIndexes) > 0 {
			expected = Conflicted
		}
		actual, actualIndexes := decideTransaction(table, &x.Transaction, version)
		if actual != expected || !slices.Equal(actualIndexes, expectedIndexes) {
			if actual != TooOld || c.maxBytes == ampleBytes {
				t.Fatalf("step %d: verdict %d %v, expected %d %v", step, actual, actualIndexes, expected, expectedIndexes)
			}
			needlessAbortCount++
		}
		verdictCounts[actual]++
		if actual != Committed {
			continue
		}
		isEqual := func(a, b wire.Correction) bool { return a.AddNumber == b.AddNumber && bytes.Equal(a.Suffix, b.Suffix) }
		if corrections := table.AppendCorrections(nil, 0); !slices.EqualFunc(corrections, x.corrections, isEqual) {
			t.Fatalf("step %d: corrections %v, expected %v", step, corrections, x.corrections)
		}
		correctionCount += len(x.corrections)
		for key, write := range x.writes {
			write.version = version
			m[key] = append(m[key], write)
		}
	}
	if min(verdictCounts[Committed], verdictCounts[Conflicted], verdictCounts[TooOld], correctionCount) < 100 {
		t.Errorf("verdict counts %v and %d corrections, expected at least 100 of each", verdictCounts, correctionCount)
	}
	if c.maxBytes != ampleBytes && needlessAbortCount < 100 {
		t.Errorf("%d needless aborts, expected at least 100 from evictions", needlessAbortCount)
	}
}
