package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const modelSequenceCount = 3

// workload mostly appends to sequences and trims them, and also makes every other change anywhere.
type workload struct {
	*rand.Rand
	tails [modelSequenceCount]int
}

func (w *workload) newKey() []byte {
	sequence := w.IntN(modelSequenceCount)
	class := []byte{kv.AppendClass - 1, kv.AppendClass, kv.AppendClass, kv.AppendClass, kv.AppendClass + 1}[w.IntN(5)]
	key := getKey(class, sequence, max(0, w.tails[sequence]+5-w.IntN(150)))
	if w.IntN(20) == 0 {
		return key[:1+w.IntN(len(key))]
	}
	return key
}

func (w *workload) newRange() kv.Range {
	keys := [][]byte{w.newKey(), kv.KeyAfter(w.newKey())}
	slices.SortFunc(keys, bytes.Compare)
	return kv.Range{Begin: keys[0], End: kv.KeyAfter(keys[1])}
}

func (w *workload) newMutations() (mutations []kv.Mutation) {
	for range w.IntN(8) {
		sequence := w.IntN(modelSequenceCount)
		switch choice := w.IntN(100); {
		case choice < 45:
			count := 1 + w.IntN(12)
			mutations = append(mutations, newSets(kv.AppendClass, sequence, w.tails[sequence], w.tails[sequence]+count)...)
			w.tails[sequence] += count + w.IntN(2)
		case choice < 55:
			marker := getKey(kv.AppendClass, sequence, max(0, w.tails[sequence]-w.IntN(200)))
			mutations = append(mutations, kv.ClearRange(kv.Range{Begin: getKey(kv.AppendClass, sequence, 0), End: marker}), kv.Set(marker, []byte("marker")))
		case choice < 56:
			mutations = append(mutations, kv.ClearRange(w.newRange()))
		case choice < 60:
			index := max(0, w.tails[sequence]-w.IntN(100))
			mutations = append(mutations, kv.ClearRange(kv.Range{Begin: getKey(kv.AppendClass, sequence, index), End: getKey(kv.AppendClass, sequence, index+1+w.IntN(15))}))
		case choice < 66:
			mutations = append(mutations, w.newIngestion(sequence))
		case choice < 78:
			mutations = append(mutations, kv.Clear(w.newKey()))
		default:
			mutations = append(mutations, kv.Set(w.newKey(), fmt.Append(nil, w.Int())))
		}
	}
	return mutations
}

// newIngestion returns a file that is whole, or clipped as at the end of a node's range.
func (w *workload) newIngestion(sequence int) kv.Mutation {
	class, begin := kv.AppendClass-1+byte(w.IntN(3)), max(0, w.tails[sequence]+20-w.IntN(150))
	end := begin + w.IntN(20)
	spanBegin := begin + w.IntN(4)/3
	span := kv.Range{Begin: getKey(class, sequence, spanBegin), End: getKey(class, sequence, max(spanBegin+1, end-1+w.IntN(4)))}
	return newIngestion(span, newSets(class, sequence, begin, end))
}

// checkReads compares random reads of rows, under two random layers, with expected.
func (w *workload) checkReads(t *testing.T, base *Snapshot, expected model) {
	ahead := *w // the layers are never flushed
	frozen, active := ahead.newMutations(), ahead.newMutations()
	rows := &Rows{Layers: [...]Layer{newLayer(active...), newLayer(frozen...)}, Base: base}
	expected = maps.Clone(expected).apply(frozen...).apply(active...)
	p := &residentProperty{t: t, counts: map[string]int{}}
	for _, keys := range []kv.Range{allKeys, w.newRange(), w.newRange()} {
		isReverse := w.IntN(2) == 0
		expectedRows := expected.scan(keys, isReverse)
		for _, reader := range listReaders(rows) {
			p.checkScan(reader, keys, isReverse, expectedRows, false)
		}
	}
	for range 20 {
		key := w.newKey()
		for _, reader := range listReaders(rows) {
			p.checkPointRead(reader, key, expected, false)
		}
	}
}

func TestRowsMatchModelThroughFlushesCopiesAndCrashes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runModel(t, &workload{Rand: rand.New(rand.NewPCG(seed, 1))}, false) })
		})
	}
}

func TestSingleTableFlushesMatchModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { runModel(t, &workload{Rand: rand.New(rand.NewPCG(0, 1))}, true) })
}

func runModel(t *testing.T, w *workload, flushesSingleTables bool) {
	disk := vfs.NewCrashableMem()
	db, expected := openTestDB(t, disk), model{}
	source, sourceRows := openTestDB(t, vfs.NewMem()), model{}
	old, oldRows := db.AcquireSnapshot(), model{}
	defer func() { old.Release() }()
	maxRunCount := 0
	for range 250 {
		db.SetSingleTableFlushes(flushesSingleTables)
		switch choice := w.IntN(100); {
		case choice < 70:
			mutations := w.newMutations()
			db.flushMutations(mutations...)
			expected.apply(mutations...)
		case choice < 80:
			mutations := slices.Concat(w.newMutations(), w.newMutations())
			source.flushMutations(mutations...)
			sourceRows.apply(mutations...)
		case choice < 86:
			span := w.newRange()
			var payload []byte
			payload, span.End = source.encodeCopy(span, 1<<w.IntN(16))
			requireNoError(t, db.ingestCopy(span, payload))
			expected.apply(kv.ClearRange(span))
			for key, value := range sourceRows {
				if span.Contains([]byte(key)) {
					expected[key] = value
				}
			}
		case choice < 88:
			span := w.newRange()
			requireNoError(t, db.exciseSpan(span))
			expected.apply(kv.ClearRange(span))
		case choice < 91:
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: w.IntN(2) * 50, RNG: rand.New(rand.NewPCG(w.Uint64(), 0))})
			old.Release()
			db.close()
			db = openTestDB(t, disk)
			old, oldRows = db.AcquireSnapshot(), maps.Clone(expected)
		default:
			old.Release()
			old, oldRows = db.AcquireSnapshot(), maps.Clone(expected)
		}
		synctest.Wait() // unused run files are now deleted
		db.expectRows(allKeys, expected)
		latest := db.AcquireSnapshot()
		w.checkReads(t, latest, expected)
		latest.Release()
		w.checkReads(t, old, oldRows)
		maxRunCount = max(maxRunCount, len(db.listRuns()))
	}
	db.flushMutations(kv.ClearRange(allKeys))
	old.Release()
	old = db.AcquireSnapshot()
	synctest.Wait()
	if maxRunCount < 10 || len(db.listRuns()) > 0 || db.GetStats().RunBytes != 0 {
		t.Errorf("at most %d run files, and after a clear of all keys %q of %d bytes; expected at least 10 and none", maxRunCount, db.listRuns(), db.GetStats().RunBytes)
	}
}
