package conflict

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// modelWrite is one write of a key. added is nil unless it was an add.
type modelWrite struct {
	version kv.Version
	added   *kvtest.AddedValue
}

// model keeps every write of every key, oldest first.
type model map[int][]modelWrite

// listUnseenWrites returns the writes of key after readVersion.
func (m model) listUnseenWrites(key int, readVersion kv.Version) (unseen []*kvtest.AddedValue) {
	history := m[key]
	index := len(history)
	for index > 0 && history[index-1].version > readVersion {
		index--
	}
	for _, write := range history[index:] {
		unseen = append(unseen, write.added)
	}
	return unseen
}

// modelTransaction is a transaction with its result in a serial execution.
type modelTransaction struct {
	wire.Transaction
	readCount    int
	staleIndexes []int
	// correctedIndexes are those of the valid adds whose key was written after the read.
	correctedIndexes []int
	corrections      []wire.Correction
	writes           map[int]modelWrite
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
		isStale = isStale || len(m.listUnseenWrites(key, x.ReadVersion)) > 0
		if isWrite {
			x.writes[key] = modelWrite{}
		}
	}
	if isWrite {
		x.Writes = x.Writes.Append(encodeKey(first), end)
	}
	if random.IntN(4) > 0 {
		x.addRead(encodeKey(first), end, isStale)
	}
}

// generateField uses path in any way, but most often as a counter or, if it ends in "c", as a constant.
func generateField(random *rand.Rand, path string) kv.Field {
	switch choice := random.IntN(20); {
	case choice == 0:
		return kv.Field{Path: []byte(path), Flags: kv.FieldIsRead * kv.FieldFlags(random.IntN(2))}
	case (choice == 1) != strings.HasSuffix(path, "c"):
		field := kvtest.NewConstant(path, "xyz"[:random.IntN(3)])
		field.Flags |= kv.FieldHasExclusion * kv.FieldFlags(random.IntN(2))
		field.Excluded = []byte("xyz"[:random.IntN(3)])
		return field
	}
	field := kvtest.NewCounter(path, random.Int64N(7)-3, 10+random.Int64N(9))
	field.Counter.Min = 10 - random.Int64N(9)
	return field
}

func (x *modelTransaction) addFieldAccess(random *rand.Rand, m model, key int) {
	paths := slices.DeleteFunc([]string{"a", "ba", "bc", "c"}, func(string) bool { return random.IntN(2) == 0 })
	if len(paths) == 0 {
		paths = []string{[]string{"", "b", "d", "d"}[random.IntN(4)]}
	}
	add := kv.Add{ReadIndex: x.readCount, Shape: uint64(random.IntN(8) / 7), RequiresShape: random.IntN(4) == 0}
	for _, path := range paths {
		add.Fields = add.Fields.Append(new(generateField(random, path)))
	}
	added, correction, isValid := kvtest.ResolveAdd(&add, m.listUnseenWrites(key, x.ReadVersion))
	x.Adds = append(x.Adds, add)
	if isValid && len(m.listUnseenWrites(key, x.ReadVersion)) > 0 {
		x.correctedIndexes = append(x.correctedIndexes, x.readCount)
	}
	x.addRead(encodeKey(key), nil, !isValid)
	if add.IsWrite() {
		x.Writes, x.writes[key] = x.Writes.Append(encodeKey(key), nil), modelWrite{added: added}
	}
	if correction != nil {
		x.corrections = append(x.corrections, wire.Correction{AddNumber: uint16(len(x.Adds)), Suffix: correction})
	}
}

// isConflictFromEviction reports whether a conflict has the stale reads, and otherwise only adds of written
// keys whose shard has evicted an entry since the read. Their state may then start after the read.
func (x *modelTransaction) isConflictFromEviction(table *Table, verdict Verdict, indexes []int) bool {
	hashes := Seed(1).PrepareTransactions([]wire.Transaction{x.Transaction})[0].readHashes
	return verdict == Conflicted && slices.Equal(x.staleIndexes, slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		lastEvicted := kv.Version(table.points.shards[hashes[index]%shardCount].lastEvicted)
		return slices.Contains(x.correctedIndexes, index) && lastEvicted > x.ReadVersion
	}))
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
			x.addFieldAccess(random, m, key)
		}
		usedGroups[group] = true
	}
	return x
}

// With ample memory the table must equal the model. With less it may return TooOld instead of any verdict, and see isConflictFromEviction.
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
			if c.maxBytes == ampleBytes || (actual != TooOld && !x.isConflictFromEviction(table, actual, actualIndexes)) {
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
