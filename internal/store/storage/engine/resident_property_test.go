package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// getPartition returns the prefix of a partition. Some end with 0xFF, and the owners from 128 on have two bytes.
func getPartition(class byte, owner, index int) []byte {
	prefix := []byte{class, byte(owner)}
	if owner >= 128 {
		prefix = append(prefix, 1)
	}
	if class == kv.BucketedClass {
		prefix = append(prefix, 0)
	}
	const headerOfTwoBytes = 2 << 1
	return append(prefix, byte(index*37), 0, 0, 0, headerOfTwoBytes, byte(index>>1), byte(-index&1*0xFF))
}

// residentProperty compares the resident reads of a database with those of Pebble and of a model.
type residentProperty struct {
	*rand.Rand
	t    *testing.T
	disk *faultyFS
	db   *testDB
	rows model
	// source encodes the copies.
	source *testDB
	// snapshots starts with the oldest. Compactions keep the old entries that they see.
	snapshots []modelSnapshot
	// clock rises, and most suffixes are near it.
	clock int
	// counts shows which cases a run has reached.
	counts map[string]int
}

type modelSnapshot struct {
	*Snapshot
	rows model
	// sorted has the keys of rows.
	sorted []string
}

func (p *residentProperty) newPartition() []byte {
	return getPartition(kv.PartitionedClass+byte(p.IntN(2)), []int{1, 2, 200}[p.IntN(3)], p.IntN(1<<p.IntN(6)))
}

func (p *residentProperty) appendSuffix(partition []byte) []byte {
	key, time := slices.Clip(partition), max(0, p.clock-p.IntN(1<<p.IntN(9)))
	switch choice := p.IntN(100); {
	case choice < 3 && partition[1] == 1:
		return key
	case partition[1] == 2 && partition[0] == kv.PartitionedClass: // the bounds of these suffixes are truncated
		key = append(key, bytes.Repeat([]byte{0xFF}, maxSuffixBytes-3+4*(choice/99))...)
	}
	return fmt.Appendf(key, "%04d", time)
}

func (p *residentProperty) newKey() []byte {
	key := p.appendSuffix(p.newPartition())
	if p.IntN(30) == 0 { // it may be in no partition
		return key[:1+p.IntN(len(key))]
	}
	return key
}

// newRange returns keys within one partition, except with the probability 1 / wideDivisor.
func (p *residentProperty) newRange(wideDivisor int) kv.Range {
	partition := p.newPartition()
	keys := [][]byte{p.appendSuffix(partition), p.appendSuffix(partition)}
	if p.IntN(wideDivisor) == 0 {
		keys[1] = p.newKey()
	} else if p.IntN(2) == 0 {
		return kv.PrefixRange(partition)
	}
	slices.SortFunc(keys, bytes.Compare)
	if p.IntN(2) == 0 || bytes.Equal(keys[0], keys[1]) {
		keys[1] = kv.KeyAfter(keys[1])
	}
	return kv.Range{Begin: keys[0], End: keys[1]}
}

func (p *residentProperty) newSet() kv.Mutation {
	return kv.Set(p.newKey(), fmt.Appendf(nil, "%*x", p.IntN(60), p.Uint64()))
}

// listSets returns the sets that give the current rows of span.
func (p *residentProperty) listSets(span kv.Range) (sets []kv.Mutation) {
	for _, key := range slices.Sorted(maps.Keys(p.rows)) {
		if span.Contains([]byte(key)) {
			sets = append(sets, kv.Set([]byte(key), []byte(p.rows[key])))
		}
	}
	return sets
}

func (p *residentProperty) newMutations(count int) (mutations []kv.Mutation) {
	for range count {
		switch choice := p.IntN(200); {
		case choice < 2:
			mutations = append(mutations, kv.ClearRange(p.newRange(20)))
		case choice < 50:
			mutations = append(mutations, kv.Clear(p.newKey()))
		default:
			mutations = append(mutations, p.newSet())
		}
	}
	return mutations
}

// newReplacement returns a span, and new values for some of its rows.
func (p *residentProperty) newReplacement() (span kv.Range, sets []kv.Mutation) {
	span = p.newRange(5)
	for _, set := range p.listSets(span) {
		if p.IntN(4) > 0 {
			sets = append(sets, kv.Set(set.Key, p.newSet().Value))
		}
	}
	return span, sets
}

// reopenDatabase selects budgets, of which some leave tables to Pebble.
func (p *residentProperty) reopenDatabase() {
	p.releaseSnapshots(0)
	if p.db != nil {
		p.db.close()
		names, _ := p.disk.List(testDirectory + "/" + summaryDirectory) // it may not exist yet
		if len(names) > 0 {
			slices.Sort(names)
			corruptFile(p.t, p.disk, testDirectory+"/"+summaryDirectory+"/"+names[p.IntN(len(names))], p.Int64N(60))
		}
	}
	sizes := newTestSizes()
	sizes.FileBytes, sizes.MaxFileBytes, sizes.BlockBytes, sizes.BaseLevelBytes = 4<<10, 16<<10, 256, 16<<10
	sizes.SublevelCount = 2 + p.IntN(6)
	sizes.ResidentBytes = []int64{30 << 10, 200 << 10, 8 << 20, 8 << 20}[p.IntN(4)]
	sizes.ResidentFileCount = []int64{12, 1000, 1000, 1000}[p.IntN(4)]
	var err error
	p.db, err = tryOpenTestDB(p.t, p.disk, sizes)
	requireNoError(p.t, err)
}

func (p *residentProperty) releaseSnapshots(retainedCount int) {
	for len(p.snapshots) > retainedCount {
		index := p.IntN(len(p.snapshots))
		p.snapshots[index].Release()
		p.snapshots = slices.Delete(p.snapshots, index, index+1)
	}
}

// damageTable corrupts a table, checks the reads, and repairs it.
func (p *residentProperty) damageTable() {
	waitForBackgroundWork()
	files := slices.DeleteFunc(
		p.db.ListFiles(),
		func(file File) bool { return bytes.Compare(file.Span.End, kv.MaxKey) > 0 },
	)
	if len(files) == 0 {
		return
	}
	file := files[p.IntN(len(files))]
	corruptFile(p.t, p.disk, file.Path, p.Int64N(file.Bytes/2+1))
	p.takeSnapshot()
	p.checkSnapshots(true)
	for _, span := range p.db.scrubFiles() {
		requireNoError(p.t, p.db.exciseSpan(span, p.listSets(span)...))
		p.counts["repair"]++
	}
	// A later read or excise could meet a damaged block that has no live key.
	p.releaseSnapshots(0)
	requireNoError(p.t, p.db.exciseSpan(allKeys, p.listSets(allKeys)...))
}

func (p *residentProperty) changeDatabase() {
	var mutations []kv.Mutation
	switch choice := p.IntN(100); {
	case choice < 65:
		p.clock += p.IntN(8)
		mutations = p.newMutations(1 << p.IntN(9))
		p.db.flushMutations(mutations...)
	case choice < 73:
		mutations = []kv.Mutation{newIngestion(p.newReplacement())}
		p.db.flushMutations(mutations...)
	case choice < 78:
		span, sets := p.newReplacement()
		p.source.flushMutations(append([]kv.Mutation{kv.ClearRange(allKeys)}, sets...)...)
		payload, _ := p.source.encodeCopy(span, 1<<20)
		requireNoError(p.t, p.db.ingestCopy(span, payload))
		mutations = append([]kv.Mutation{kv.ClearRange(span)}, sets...)
	case choice < 84:
		span, sets := p.newReplacement()
		requireNoError(p.t, p.db.exciseSpan(span, sets...))
		mutations = append([]kv.Mutation{kv.ClearRange(span)}, sets...)
	case choice < 92:
		span := p.newRange(2)
		requireNoError(p.t, p.db.tree.Compact(p.t.Context(), span.Begin, span.End, false))
	case choice < 94:
		p.damageTable()
	default:
		p.reopenDatabase()
	}
	p.rows.apply(mutations...)
}

func (p *residentProperty) takeSnapshot() {
	p.releaseSnapshots(p.IntN(5))
	keys := slices.Sorted(maps.Keys(p.rows))
	p.snapshots = append(p.snapshots, modelSnapshot{p.db.AcquireSnapshot(), maps.Clone(p.rows), keys})
}

// checkSnapshots lets a read fail only with mayFail, and then only after a prefix of the expected rows.
func (p *residentProperty) checkSnapshots(mayFail bool) {
	for _, snapshot := range p.snapshots {
		for range 12 {
			rows, overrides := &Rows{Base: snapshot.Snapshot}, []kv.Mutation(nil)
			if p.IntN(4) == 0 {
				overrides = append(p.newMutations(20), kv.ClearRange(p.newRange(10)))
				rows.Layers[0] = newLayer(overrides...)
			}
			keys, isReverse := p.newRange(8), p.IntN(2) == 0
			begin, _ := slices.BinarySearch(snapshot.sorted, string(keys.Begin))
			end, _ := slices.BinarySearch(snapshot.sorted, string(keys.End))
			expected := model{}
			for _, key := range snapshot.sorted[begin:end] {
				expected[key] = snapshot.rows[key]
			}
			expected.apply(overrides...)
			for _, reader := range listReaders(rows) {
				p.checkScan(reader, keys, isReverse, expected.scan(keys, isReverse), mayFail)
				p.checkPointRead(reader, keys.Begin, expected, mayFail)
				for _, key := range snapshot.sorted[begin:min(end, begin+4)] {
					p.checkPointRead(reader, []byte(key), expected, mayFail)
				}
			}
		}
	}
}

func (p *residentProperty) checkError(err error, mayFail bool) {
	switch {
	case errors.Is(err, ErrReplaced):
		p.counts["replaced span"]++
	case err != nil && !mayFail:
		p.t.Fatalf("a read failed without a fault: %v", err)
	case err != nil:
		p.counts["failed read"]++
	}
}

func (p *residentProperty) checkScan(rows *Rows, keys kv.Range, isReverse bool, expected []string, mayFail bool) {
	var iterator Iterator
	iterator.Open(rows)
	defer iterator.Close()
	var actual []string
	for iterator.StartScan(keys, isReverse); iterator.ReadRow(); {
		actual = append(actual, string(iterator.Key)+"="+string(iterator.Value))
	}
	err := iterator.GetError()
	p.checkError(err, mayFail)
	if err != nil {
		expected = expected[:min(len(actual), len(expected))]
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("scan of %q, reverse %t, only Pebble %t: error %v, rows\n%q, expected\n%q",
			keys, isReverse, rows.usesOnlyPebble, err, actual, expected)
	}
	switch tree := &iterator.tree; {
	case rows.usesOnlyPebble:
	case tree.usesPebble && tree.resident.visitedCount > 0:
		p.counts["scan that Pebble continued"]++
	case tree.resident.hasRangeClears:
		p.counts["resident scan with range clears"]++
	}
	for _, source := range iterator.tree.resident.sources {
		if iterator.tree.resident.partition != nil && source.table != nil && source.table.file.summary.Load() != nil {
			p.counts["use of a summary"]++
		}
	}
}

func (p *residentProperty) checkPointRead(rows *Rows, key []byte, expected model, mayFail bool) {
	actual := ""
	isFound, err := rows.ReadValue(key, func(value []byte) { actual = string(value) })
	value, isPresent := expected[string(key)]
	p.checkError(err, mayFail)
	if err == nil && (isFound != isPresent || actual != value) {
		p.t.Fatalf("key %q, only Pebble %t: found %t with value %q, expected %t and %q",
			key, rows.usesOnlyPebble, isFound, actual, isPresent, value)
	}
}

func (p *residentProperty) runSteps(stepCount int) {
	p.source = openTestDB(p.t, vfs.NewMem())
	p.reopenDatabase()
	defer p.releaseSnapshots(0)
	for range stepCount {
		p.changeDatabase()
		p.takeSnapshot()
		if p.IntN(2) == 0 { // otherwise the reads race with compactions and with the loading of metadata
			waitForBackgroundWork()
		}
		p.checkSnapshots(false)
		if p.IntN(4) == 0 {
			waitForBackgroundWork()
			p.disk.countdown.Store(1 + p.Int32N(20))
			p.checkSnapshots(true)
			p.disk.countdown.Store(-1)
			waitForBackgroundWork() // for any background read that has met the fault
		}
	}
}

func TestResidentReadsMatchPebbleAndModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			fault := func(buffer []byte) error { buffer[len(buffer)/2] ^= 1; return nil }
			if seed%2 == 0 {
				fault = func([]byte) error { return syscall.EIO }
			}
			p := &residentProperty{
				Rand: rand.New(
					rand.NewPCG(seed, 48),
				), t: t, disk: &faultyFS{FS: vfs.NewMem(), fault: fault}, rows: model{}, counts: counts,
			}
			p.runSteps(120)
		})
	}
	const caseNames = "repair,replaced span,failed read," +
		"scan that Pebble continued,resident scan with range clears,use of a summary"
	for name := range strings.SplitSeq(caseNames, ",") {
		if counts[name] == 0 {
			t.Errorf("no run has reached the case %q: %v", name, counts)
		}
	}
	t.Log(counts)
}
