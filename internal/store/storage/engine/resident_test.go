package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// countingFS counts the reads of tables, and the open handles of each.
type countingFS struct {
	vfs.FS
	readCount, prefetchCount atomic.Int32
	// Compactions wait for compactionGate to be closed, unless it is nil.
	compactionGate chan struct{}

	mu           sync.Mutex
	handleCounts map[string]int
}

type countingFile struct {
	vfs.File
	fs   *countingFS
	path string
}

func newCountingFS() *countingFS {
	return &countingFS{FS: vfs.NewMem(), handleCounts: map[string]int{}}
}

func (fs *countingFS) addHandles(path string, count int) int {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.handleCounts[path] += count
	return fs.handleCounts[path]
}

func (fs *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	fs.addHandles(path, 1)
	return countingFile{file, fs, path}, nil
}

func (fs *countingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && fs.compactionGate != nil {
		<-fs.compactionGate
	}
	return fs.FS.Create(path, category)
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func (f countingFile) Prefetch(offset, size int64) error {
	f.fs.prefetchCount.Add(1)
	return f.File.Prefetch(offset, size)
}

func (f countingFile) Close() error {
	f.fs.addHandles(f.path, -1)
	return f.File.Close()
}

// waitForBackgroundWork lets the pauses between the loads of metadata pass.
func waitForBackgroundWork() {
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

// countReads returns the reads of tables during run, after all background work has ended.
func (fs *countingFS) countReads(run func()) int {
	waitForBackgroundWork()
	fs.readCount.Store(0)
	run()
	return int(fs.readCount.Load())
}

// openLayeredDB returns a database that does not compact, and whose flushes each write one table of rows.
func openLayeredDB(t *testing.T, fs vfs.FS) *testDB {
	sizes := newTestSizes()
	sizes.FileBytes, sizes.MaxFileBytes, sizes.SublevelCount = 1<<20, 1<<20, 100
	db, err := tryOpenTestDB(t, fs, sizes)
	requireNoError(t, err)
	return db
}

const historyFlushCount, historyPartitionCount = 6, 400

// flushHistories gives each even partition a newer row in each flush, and each odd one a row in one flush.
func (db *testDB) flushHistories() {
	for flush := range historyFlushCount {
		var sets []kv.Mutation
		for index := range historyPartitionCount {
			if index%2 == 0 || index/2%historyFlushCount == flush {
				sets = append(
					sets,
					kv.Set(append(getPartition(kv.BucketedClass, 1, index), byte(flush)), make([]byte, 200)),
				)
			}
		}
		db.flushMutations(sets...)
	}
}

// readNewestRows reads one row of each partition with the given parity.
func (db *testDB) readNewestRows(parity int) {
	var iterator Iterator
	iterator.Open(&Rows{Base: db.snapshots.latest})
	defer iterator.Close()
	for index := parity; index < historyPartitionCount; index += 2 {
		iterator.StartScan(kv.PrefixRange(getPartition(kv.BucketedClass, 1, index)), true)
		expected := []int{historyFlushCount - 1, index / 2 % historyFlushCount}[parity]
		if !iterator.ReadRow() || iterator.Key[len(iterator.Key)-1] != byte(expected) {
			db.t.Fatalf(
				"partition %d: key %q and error %v, expected the suffix %d",
				index,
				iterator.Key,
				iterator.GetError(),
				expected,
			)
		}
	}
}

func TestPartitionScanReadsOneBlockAlsoAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newCountingFS()
		db := openLayeredDB(t, disk)
		db.flushHistories()
		db.readNewestRows(0) // requests the summaries
		waitForBackgroundWork()
		db.close()
		for parity, name := range []string{"the bounds of suffixes", "the filters of partitions"} {
			db = openLayeredDB(t, disk)
			waitForBackgroundWork()
			db.resident.cache.usedBytes.Add(1 << 40) // no block stays in the cache
			const scanCount = historyPartitionCount / 2
			if readCount := disk.countReads(func() { db.readNewestRows(parity) }); readCount < scanCount ||
				readCount > scanCount*3/2 {
				t.Errorf("with %s, %d scans caused %d reads", name, scanCount, readCount)
			}
			db.close()
		}
	})
}

func TestScanStartsTheReadsOfOverlappingTablesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newCountingFS()
		db := openLayeredDB(t, disk)
		db.resident.cache.usedBytes.Add(1 << 40) // no block stays in the cache
		db.flushHistories()
		db.readNewestRows(0)
		const withoutSummaries = historyFlushCount - 1
		if disk.prefetchCount.Load() < withoutSummaries {
			t.Errorf("%d reads were started early, expected at least %d", disk.prefetchCount.Load(), withoutSummaries)
		}
		waitForBackgroundWork()
		disk.prefetchCount.Store(0)
		db.readNewestRows(0)
		if disk.prefetchCount.Load() > 0 {
			t.Errorf("%d reads were started in tables whose summaries show only later rows", disk.prefetchCount.Load())
		}
	})
}

func TestSummaryOfAnotherTableIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory = testDirectory + "/" + summaryDirectory
		disk := vfs.NewMem()
		db := openLayeredDB(t, disk)
		db.flushHistories()
		db.readNewestRows(0)
		waitForBackgroundWork()
		db.close()
		paths := listFiles(t, disk, directory, "")
		requireNoError(
			t,
			errors.Join(disk.Rename(paths[0], paths[len(paths)-1]), disk.Rename(paths[1], directory+"/1")),
		)
		db = openLayeredDB(t, disk)
		waitForBackgroundWork()
		db.readNewestRows(0)
		waitForBackgroundWork()
		if actual := listFiles(t, disk, directory, ""); !slices.Equal(actual, paths) {
			t.Errorf("the summaries are %q, expected %q", actual, paths)
		}
	})
}

// A full disk depends on the space that compactions free, while the flush that would end the snapshot waits for it.
func TestOpenSnapshotKeepsNoCompactedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newCountingFS()
		db := openLayeredDB(t, disk)
		db.flushHistories()
		db.readNewestRows(0)
		waitForBackgroundWork()
		files := db.ListFiles()
		requireNoError(t, db.tree.Compact(t.Context(), nil, ownKeys.End, false))
		waitForBackgroundWork()
		for _, file := range files {
			if handleCount := disk.addHandles(file.Path, 0); handleCount > 0 &&
				file.Span.Begin[0] == kv.BucketedClass {
				t.Errorf("%s has %d handles after its compaction", file.Path, handleCount)
			}
		}
		if summaries := listFiles(t, disk, testDirectory+"/"+summaryDirectory, ""); len(summaries) > 0 {
			t.Errorf("the summaries %q remain", summaries)
		}
		db.readNewestRows(0)
		db.close()
		if r := db.resident; r.metadataBytes.Load() != 0 || r.openFileCount.Load() != 0 ||
			r.cache.usedBytes.Load() != 0 {
			t.Errorf("Close has left %d bytes of metadata, %d files and %d bytes of blocks",
				r.metadataBytes.Load(), r.openFileCount.Load(), r.cache.usedBytes.Load())
		}
	})
}

func TestCopiedRowsAreReadableBeforeAndAfterTheRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, source, copied := openTestDB(t, vfs.NewMem()), openTestDB(t, vfs.NewMem()), newSets('i', 0, 15, 30)
		source.flushMutations(copied...)
		db.flushMutations(newSets('i', 0, 0, 20)...)
		waitForBackgroundWork()
		sendSignal(db.resident.needsRefresh)
		synctest.Wait() // the next refresh waits for the clock
		payload, _ := source.encodeCopy(getSpan(10, 30), 1<<20)
		requireNoError(t, db.ingestCopy(getSpan(10, 30), payload))
		for _, isStale := range []bool{true, false} {
			if db.resident.view.Load().stale.overlapsKeys(allKeys) != isStale {
				t.Errorf("the view is stale: %t, expected %t", !isStale, isStale)
			}
			db.expectRows(allKeys, model{}.apply(newSets('i', 0, 0, 10)...).apply(copied...))
			if db.hasKey(getKey('i', 0, 12)) || !db.hasKey(getKey('i', 0, 25)) {
				t.Errorf("with isStale %t, a point read returns the state before the copy", isStale)
			}
			waitForBackgroundWork()
		}
	})
}

func TestBudgetsLeaveRoomForTheUpperLevels(t *testing.T) {
	for name, limit := range map[string]func(*Sizes){
		"memory":      func(sizes *Sizes) { sizes.ResidentBytes = 64 << 10 },
		"descriptors": func(sizes *Sizes) { sizes.ResidentFileCount = 32 },
	} {
		synctest.Test(t, func(t *testing.T) {
			sizes, rows := newTestSizes(), model{}
			limit(&sizes)
			db, err := tryOpenTestDB(t, vfs.NewMem(), sizes)
			requireNoError(t, err)
			newRow := kv.Set(getKey('i', 0, 19_000), []byte("new"))
			for _, mutations := range [][]kv.Mutation{newSets('i', 0, 0, 20_000), {newRow}} {
				db.flushMutations(mutations...)
				rows.apply(mutations...)
			}
			db.expectRows(allKeys, rows)
			_, err = db.resident.view.Load().readValue(newRow.Key, db.snapshots.latest.maxSequence, func([]byte) {})
			if err != nil {
				t.Errorf("limited %s: the read of a new row returned %v", name, err)
			}
			r := db.resident
			usedBytes := r.metadataBytes.Load() + r.cache.usedBytes.Load()
			if db.GetStats().NonresidentFileCount == 0 || usedBytes > sizes.ResidentBytes ||
				r.openFileCount.Load() > sizes.ResidentFileCount {
				t.Errorf("limited %s: %d files with %d bytes are resident, and %d are not",
					name, r.openFileCount.Load(), usedBytes, db.GetStats().NonresidentFileCount)
			}
		})
	}
}

func TestNonblockingReadsOpenAndWaitForNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, sizes := newCountingFS(), newTestSizes()
		sizes.ResidentFileCount = 8
		db, err := tryOpenTestDB(t, disk, sizes)
		requireNoError(t, err)
		db.flushMutations(newSets('i', 0, 0, 5000)...)
		rows, errorCounts := &Rows{Base: db.snapshots.latest}, map[error]int{}
		readCount := disk.countReads(func() {
			for index := 0; index < 5000; index += 50 {
				db.NewNonblockingReader().Run(func() {
					_, getErr := rows.ReadValue(getKey('i', 0, index), func([]byte) {})
					_, scanErr := scanRows(rows, getSpan(index, index+1), false)
					errorCounts[getErr]++
					errorCounts[scanErr]++
				})
			}
		})
		if readCount > 0 || len(errorCounts) != 2 || errorCounts[ErrWouldBlock] == 0 ||
			errorCounts[errNeedsBlockingRead] == 0 {
			t.Errorf(
				"%d blocking reads and the results %v, expected none and both kinds of refusal",
				readCount,
				errorCounts,
			)
		}
	})
}

func TestScanSeeksPastAClearedRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, sets, cleared := newCountingFS(), newSets('i', 0, 0, 5000), kv.ClearRange(getSpan(1, 4999))
		disk.compactionGate = make(chan struct{}) // the clear and its rows stay in different runs
		defer close(disk.compactionGate)
		db := openLayeredDB(t, disk)
		db.flushMutations(sets...)
		old := db.AcquireSnapshot()
		defer old.Release()
		db.flushMutations(cleared)
		for _, isReverse := range []bool{false, true} {
			readCount := disk.countReads(func() {
				rows, err := scanRows(&Rows{Base: db.snapshots.latest}, getSpan(0, 5000), isReverse)
				if err != nil || len(rows) != 2 {
					t.Errorf("%d rows and error %v, expected 2 rows", len(rows), err)
				}
			})
			if readCount > 4 {
				t.Errorf("a scan with isReverse %t caused %d reads", isReverse, readCount)
			}
		}
	})
}

func TestRangeClearAppliesExactlyWithinItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, rows := newCountingFS(), model{}
		disk.compactionGate = make(chan struct{})
		defer close(disk.compactionGate)
		db := openLayeredDB(t, disk)
		// The first two clears are in adjacent tables, and an excise then cuts the table of the third.
		for _, mutations := range [][]kv.Mutation{
			newSets('i', 0, 0, 100),
			{kv.ClearRange(getSpan(5, 10))},
			{kv.ClearRange(getSpan(10, 11))},
			{kv.ClearRange(getSpan(30, 90))},
		} {
			db.flushMutations(mutations...)
			rows.apply(mutations...)
		}
		requireNoError(t, db.exciseSpan(getSpan(40, 50), newSets('i', 0, 40, 50)...))
		rows.apply(newSets('i', 0, 40, 50)...)
		for _, isReverse := range []bool{false, true} {
			actual, err := scanRows(&Rows{Base: db.snapshots.latest}, allKeys, isReverse)
			if expected := rows.scan(allKeys, isReverse); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("isReverse %t: error %v, rows %.13q, expected %.13q", isReverse, err, actual, expected)
			}
		}
	})
}

// Releases up to 0.3.0 let compactions write value blocks.
func TestTableWithValueBlocksIsReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, options, newer := vfs.NewMem(), newPebbleOptions(newTestSizes()), newSets('i', 0, 0, 100)
		options.FS, options.Experimental.SpanPolicyFunc, options.Logger = disk, nil, pebbleLogger{}
		openTestDB(t, disk).close()
		requireNoError(t, disk.Remove(testDirectory+"/"+manifestWatermarkFile))
		tree, err := pebble.Open(testDirectory, options)
		requireNoError(t, err)
		var snapshot *pebble.Snapshot
		for _, sets := range [][]kv.Mutation{newSets('i', 1, 0, 100), newer} {
			for i, set := range sets {
				requireNoError(t, tree.Set(newer[i].Key, set.Value, pebble.NoSync))
			}
			if snapshot == nil {
				snapshot = tree.NewSnapshot()
			}
		}
		requireNoError(t, tree.Flush())
		valueBlockBytes := func() (size uint64) {
			levels, err := tree.SSTables(pebble.WithProperties())
			requireNoError(t, err)
			for _, table := range slices.Concat(levels...) {
				size += table.Properties.ValueBlocksSize
			}
			return size
		}()
		requireNoError(t, errors.Join(snapshot.Close(), tree.Close()))
		db := openTestDB(t, disk)
		waitForBackgroundWork()
		for _, isReverse := range []bool{false, true} {
			actual, err := scanRows(&Rows{Base: db.snapshots.latest}, allKeys, isReverse)
			if err != nil || !slices.Equal(actual, model{}.apply(newer...).scan(allKeys, isReverse)) {
				t.Errorf("a scan with isReverse %t returned other rows, or error %v", isReverse, err)
			}
		}
		if valueBlockBytes == 0 || db.RefreshStats().NonresidentFileCount > 0 {
			t.Errorf(
				"the value blocks have %d bytes, and %d files are not resident",
				valueBlockBytes,
				db.GetStats().NonresidentFileCount,
			)
		}
	})
}

func TestBlockIndexMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newKey := func() []byte { return fmt.Appendf(nil, "%08b", random.IntN(256))[:random.IntN(9)] }
	for blockCount := range 5 * restartInterval {
		separators := make([][]byte, blockCount)
		for i := range separators {
			separators[i] = newKey()
		}
		slices.SortFunc(separators, bytes.Compare)
		var builder blockIndexBuilder
		for _, separator := range separators {
			builder.addBlock(separator, 10)
		}
		index := builder.finishIndex()
		for range 200 {
			key := newKey()
			if expected, _ := slices.BinarySearchFunc(separators, key, bytes.Compare); index.findBlock(
				key,
			) != expected {
				t.Fatalf("key %q is in block %d of %q, expected %d", key, index.findBlock(key), separators, expected)
			}
		}
	}
}
