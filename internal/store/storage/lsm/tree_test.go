package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

const keyCount = 3000

func requireNoError(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func newOptions(t *testing.T, fs vfs.FS, tableSize int64) Options {
	return Options{
		FS: fs, Directory: "/tree", CacheBytes: 1 << 20,
		GetTableSize: func() int64 { return tableSize }, OnBackgroundError: func(err error) { t.Error(err) },
	}
}

func openTree(t *testing.T, fs vfs.FS, tableSize int64) (*Tree, []byte) {
	tree, state, err := Open(newOptions(t, fs, tableSize))
	requireNoError(t, err)
	return tree, state
}

// getKey is increasing. Key 0 is empty, and each ten keys share a filter prefix, which is the first of them.
func getKey(index int) []byte {
	if index == 0 {
		return nil
	}
	return append(fmt.Appendf(nil, "key%05d", index/10), bytes.Repeat([]byte{0}, index%10*3)...)
}

type model map[string]string

// newLayer applies mutations to m and to a new layer.
func (m model) newLayer(mutations []kv.Mutation) (layer Layer) {
	for _, mutation := range mutations {
		switch span := (kv.Range{Begin: mutation.Key, End: mutation.Value}); mutation.Kind {
		case kv.KindClearRange:
			layer.Cleared = layer.Cleared.AddRanges([]kv.Range{span})
			maps.DeleteFunc(m, func(key, _ string) bool { return span.Contains([]byte(key)) })
		case kv.KindClear:
			delete(m, string(mutation.Key))
		default:
			m[string(mutation.Key)] = string(mutation.Value)
		}
	}
	var buffer writebuffer.Buffer
	buffer.AddMutations(mutations)
	layer.View = buffer.NewView()
	return layer
}

func newValue(random *rand.Rand, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", random.Uint64()))).Read(value)
	return value
}

func newSets(random *rand.Rand, begin, end, valueSize int) (mutations []kv.Mutation) {
	for index := begin; index < end; index++ {
		mutations = append(mutations, kv.Set(getKey(index), newValue(random, valueSize)))
	}
	return mutations
}

func newRandomMutations(random *rand.Rand) (mutations []kv.Mutation) {
	for range random.IntN(300) {
		switch index, choice := random.IntN(keyCount), random.IntN(300); {
		case choice < 2:
			mutations = append(mutations, kv.ClearRange(kv.Range{Begin: getKey(index), End: getKey(index + 1 + random.IntN(200))}))
		case choice < 3:
			mutations = append(mutations, newSets(random, index, index+random.IntN(300), 400)...)
		case choice < 4:
			mutations = append(mutations, kv.Set(getKey(index%2*index), newValue(random, random.IntN(100_000))))
		case choice < 40:
			mutations = append(mutations, kv.Clear(getKey(index)))
		default:
			mutations = append(mutations, kv.Set(getKey(index), newValue(random, random.IntN(3)*random.IntN(400))))
		}
	}
	return mutations
}

func (m model) expectScan(t *testing.T, iterator *Iterator, bounds kv.Range, isReverse bool) {
	var expected []string
	for key := range m {
		if bounds.Contains([]byte(key)) {
			expected = append(expected, key)
		}
	}
	if slices.Sort(expected); isReverse {
		slices.Reverse(expected)
	}
	iterator.StartScan(bounds, isReverse)
	for _, key := range expected {
		if !iterator.ReadRow() || string(iterator.Key) != key || string(iterator.Value) != m[key] {
			t.Fatalf("scan of %q, reverse %t: key %q, error %v; expected the row of %q", bounds, isReverse, iterator.Key, iterator.GetError(), key)
		}
	}
	if iterator.ReadRow() || iterator.GetError() != nil {
		t.Fatalf("scan of %q, reverse %t: key %q, error %v; expected the end", bounds, isReverse, iterator.Key, iterator.GetError())
	}
}

func (m model) expectSnapshot(t *testing.T, random *rand.Rand, snapshot *Snapshot) {
	var iterator Iterator
	var reader sstable.Reader
	iterator.SetSnapshot(snapshot)
	m.expectScan(t, &iterator, allKeys, random.IntN(2) == 0)
	for _, maxLength := range []int{5, 5, 10, 500} {
		index := random.IntN(keyCount)
		m.expectScan(t, &iterator, kv.Range{Begin: getKey(index), End: getKey(index + random.IntN(maxLength))}, random.IntN(2) == 0)
	}
	for i := range 100 {
		key := getKey(min(i, 1) * random.IntN(keyCount))
		expected, isExpected := m[string(key)]
		if value, isPresent, err := snapshot.GetValue(&reader, key); err != nil || isPresent != isExpected || string(value) != expected {
			t.Fatalf("key %q: present %t, %d bytes, error %v; expected %t, %d bytes", key, isPresent, len(value), err, isExpected, len(expected))
		}
	}
}

func (m model) expectTree(t *testing.T, random *rand.Rand, tree *Tree) {
	runs := tree.AcquireRuns()
	defer runs.ReleaseReference()
	m.expectSnapshot(t, random, &Snapshot{Runs: runs})
}

// newSlowDisk delays each change by a millisecond, so that flushes and compaction steps overlap.
func newSlowDisk(fs vfs.FS, onChange func()) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			time.Sleep(time.Millisecond)
			onChange()
		}
		return nil
	}))
}

func TestSnapshotsMatchModelDuringCompactions(t *testing.T) {
	for _, tableSize := range []int64{1, 64 << 10, 8 << 20} {
		synctest.Test(t, func(t *testing.T) {
			random, rows := rand.New(rand.NewPCG(1, uint64(tableSize))), model{}
			tree, _ := openTree(t, newSlowDisk(vfs.NewMem(), func() {}), tableSize)
			oldSnapshot, oldRows, frozen := Snapshot{Runs: tree.AcquireRuns()}, model{}, Layer{}
			for step := range 150 {
				active := rows.newLayer(newRandomMutations(random))
				before := Snapshot{[...]Layer{active, frozen}, tree.AcquireRuns()}
				requireNoError(t, tree.Flush(frozen, nil))
				time.Sleep(time.Duration(random.IntN(3)*random.IntN(300)) * time.Millisecond)
				after := Snapshot{before.Layers, tree.AcquireRuns()}
				rows.expectSnapshot(t, random, &before)
				rows.expectSnapshot(t, random, &after)
				if frozen = active; step%10 == 0 {
					oldRows.expectSnapshot(t, random, &oldSnapshot)
					oldSnapshot, before, oldRows = before, oldSnapshot, maps.Clone(rows)
				}
				before.Runs.ReleaseReference()
				after.Runs.ReleaseReference()
			}
			oldSnapshot.Runs.ReleaseReference()
			if requireNoError(t, tree.Close()); tree.CompactedBytes.Load() == 0 {
				t.Error("no compaction ran")
			}
		})
	}
}

func TestPowerLossLeavesExactlyOneFlushThatIsNotOlderThanTheLastFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type crash struct {
			disk       vfs.FS
			flushCount int
		}
		var mu sync.Mutex
		var crashes []crash
		disk, flushCount := vfs.NewCrashableMem(), 0
		random, crashRandom := rand.New(rand.NewPCG(2, 1)), rand.New(rand.NewPCG(2, 2))
		tree, _ := openTree(t, newSlowDisk(disk, func() {
			mu.Lock()
			defer mu.Unlock()
			if crashRandom.IntN(10) == 0 {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom}), flushCount})
			}
		}), 64<<10)
		rows, history := model{}, []model{{}}
		for range 40 {
			requireNoError(t, tree.Flush(rows.newLayer(newRandomMutations(random)), []byte(strconv.Itoa(len(history)))))
			history = append(history, maps.Clone(rows))
			mu.Lock()
			flushCount++
			mu.Unlock()
		}
		requireNoError(t, tree.Close())
		for _, crash := range crashes {
			recovered, state := openTree(t, crash.disk, 64<<10)
			recoveredCount, _ := strconv.Atoi(string(state)) // 0 before the first flush
			if recoveredCount < crash.flushCount {
				t.Fatalf("recovered flush %d, expected at least %d", recoveredCount, crash.flushCount)
			}
			synctest.Wait() // for the interrupted merges
			history[recoveredCount].expectTree(t, random, recovered)
			expectNoUnusedFiles(t, recovered)
			requireNoError(t, recovered.Close())
		}
	})
}

func expectNoUnusedFiles(t *testing.T, tree *Tree) {
	names, err := tree.options.FS.List(tree.options.Directory)
	requireNoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return name == manifestName || name == manifestName+".tmp" })
	if len(names) != len(tree.current.tables) {
		t.Fatalf("files %q, expected %d tables", names, len(tree.current.tables))
	}
}

func TestSpaceOfDeadRowsIsFreed(t *testing.T) {
	const valueSize, liveBytes = 1000, keyCount * 1000
	for name, testCase := range map[string]struct {
		newMutations func(random *rand.Rand, round int) []kv.Mutation
		maxBytes     int64
	}{
		"range clear of all": {func(*rand.Rand, int) []kv.Mutation { return []kv.Mutation{kv.ClearRange(allKeys)} }, 0},
		"range clears of 90%": {func(_ *rand.Rand, round int) []kv.Mutation {
			return []kv.Mutation{kv.ClearRange(kv.Range{Begin: getKey(round * 100), End: getKey(round*100 + 90)})}
		}, liveBytes * 4 / 10},
		"clears of 90%": {func(_ *rand.Rand, round int) (mutations []kv.Mutation) {
			for offset := range 90 {
				mutations = append(mutations, kv.Clear(getKey(round*100+offset)))
			}
			return mutations
		}, liveBytes / 5},
		"overwrites": {func(random *rand.Rand, round int) []kv.Mutation {
			return newSets(random, round%10*300, round%10*300+300, valueSize)
		}, liveBytes * 5 / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			random, rows := rand.New(rand.NewPCG(3, 1)), model{}
			tree, _ := openTree(t, vfs.NewMem(), 1<<20)
			requireNoError(t, tree.Flush(rows.newLayer(newSets(random, 0, keyCount, valueSize)), nil))
			for round := range 50 {
				requireNoError(t, tree.Flush(rows.newLayer(testCase.newMutations(random, round)), nil))
				synctest.Wait()
			}
			if actual := tree.DiskBytes.Load(); actual > testCase.maxBytes {
				t.Errorf("%s: %d bytes remain, expected at most %d", name, actual, testCase.maxBytes)
			}
			rows.expectTree(t, random, tree)
			expectNoUnusedFiles(t, tree)
			requireNoError(t, tree.Close())
		})
	}
}

func scanDirectory(options Options) error {
	tree, _, err := Open(options)
	if err != nil {
		return err
	}
	var iterator Iterator
	iterator.SetSnapshot(&Snapshot{Runs: tree.current})
	for iterator.StartScan(allKeys, false); iterator.ReadRow(); {
	}
	return errors.Join(iterator.GetError(), tree.Close())
}

func TestEveryChangedByteAndTruncationIsDetected(t *testing.T) {
	fs := vfs.NewMem()
	tree, _ := openTree(t, fs, 1<<20)
	mutations := []kv.Mutation{kv.Set(getKey(1), make([]byte, 9000)), kv.Set(getKey(2), []byte("second block"))}
	requireNoError(t, errors.Join(tree.Flush(model{}.newLayer(mutations), []byte("state")), tree.Close()))
	for _, path := range []string{tree.getPath(manifestName), tree.getTablePath(1)} {
		file, err := fs.Open(path)
		requireNoError(t, err)
		original, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		for offset := range original {
			changed := bytes.Clone(original)
			changed[offset] ^= 1 << (offset % 8)
			for _, content := range [][]byte{changed, original[:offset]} {
				requireNoError(t, durable.WriteFile(fs, path, bytes.Clone(content)))
				if err := scanDirectory(tree.options); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%s damaged at offset %d: error %v, expected ErrCorrupt", path, offset, err)
				}
			}
		}
		requireNoError(t, errors.Join(durable.WriteFile(fs, path, original), scanDirectory(tree.options)))
	}
}

// 3,000 flushes of 100 MB are 300 GB.
func TestRunCountAndWriteAmplificationGrowLogarithmically(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 1))
	for name, getFlushSize := range map[string]func() int64{
		"equal":  func() int64 { return 100e6 },
		"uneven": func() int64 { return 100e6 >> random.IntN(12) },
	} {
		var runs []run
		var flushedBytes, compactedBytes int64
		maxRunCount := 0
		for range 3000 {
			size := getFlushSize()
			runs, flushedBytes = append(runs, run{Extents: extentList{{size: size, TableSize: size}}}), flushedBytes+size
			for inputs, isFound := chooseMerge(runs); isFound; inputs, isFound = chooseMerge(runs) {
				size = 0
				for _, input := range runs[inputs.begin:inputs.end] {
					size += input.Extents.getSize()
				}
				runs = slices.Replace(runs, inputs.begin, inputs.end, run{Extents: extentList{{size: size, TableSize: size}}})
				compactedBytes += size
			}
			maxRunCount = max(maxRunCount, len(runs))
		}
		rewriteCount := float64(compactedBytes) / float64(flushedBytes)
		if t.Logf("%s: up to %d runs, each byte rewritten %.1f times", name, maxRunCount, rewriteCount); maxRunCount > maxIdleRunCount || rewriteCount > 7 {
			t.Errorf("%s: expected at most %d runs and 7 rewrites", name, maxIdleRunCount)
		}
	}
}
