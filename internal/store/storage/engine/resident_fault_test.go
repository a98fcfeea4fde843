package engine

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const summarizedPartitionCount = 12

// newSummarizedDisk returns a closed database with a table of partitions that is large enough for a summary file,
// and a newer table with a row, a tombstone and a range clear.
func newSummarizedDisk(t *testing.T) (*vfs.MemFS, model) {
	getRowKey := func(partitionIndex, suffix int) []byte {
		return append(getPartition(kv.BucketedClass, 1+partitionIndex%2, partitionIndex), byte(suffix))
	}
	var sets []kv.Mutation
	for index := range 3 * summarizedPartitionCount {
		sets = append(sets, kv.Set(getRowKey(index/3, index), make([]byte, newTestSizes().BlockBytes)))
	}
	disk, rows := vfs.NewCrashableMem(), model{}
	db := openLayeredDB(t, disk)
	for _, mutations := range [][]kv.Mutation{sets, {
		kv.Set(getRowKey(1, 3), []byte("new")), kv.Clear(getRowKey(2, 7)),
		kv.ClearRange(kv.Range{Begin: getRowKey(5, 15), End: getRowKey(5, 17)}),
	}} {
		db.flushMutations(mutations...)
		rows.apply(mutations...)
	}
	db.close()
	return disk, rows
}

// checkPartitions lets a read fail only with mayFail. It requests the summaries and key filters.
func (db *testDB) checkPartitions(expected model, mayFail bool) {
	p, rows := &residentProperty{t: db.t, counts: map[string]int{}}, &Rows{Base: db.snapshots.latest}
	for index := range summarizedPartitionCount {
		keys, isReverse := kv.PrefixRange(getPartition(kv.BucketedClass, 1+index%2, index)), index%3 == 0
		p.checkScan(rows, keys, isReverse, expected.scan(keys, isReverse), mayFail)
		p.checkPointRead(rows, append(slices.Clip(keys.Begin), byte(3*index+1)), expected, mayFail)
	}
}

// A part that was built from the blocks before a failed read would hide the other rows, also after a restart.
func TestFailedLoadOfMetadataHidesNoRow(t *testing.T) {
	for name, fault := range map[string]func([]byte) error{
		"EIO":           func([]byte) error { return syscall.EIO },
		"a flipped bit": func(buffer []byte) error { buffer[len(buffer)/2] ^= 1; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, rows := newSummarizedDisk(t)
				readIndex := int32(1)
				for loadWithFailedRead(t, original, fault, readIndex, rows) {
					readIndex++
				}
				if readIndex < minSavedBlockCount {
					t.Errorf("the load has %d reads, expected at least %d", readIndex-1, minSavedBlockCount)
				}
			})
		})
	}
}

// loadWithFailedRead loads all parts of all tables again, with fault in the read at readIndex.
func loadWithFailedRead(
	t *testing.T, original *vfs.MemFS, fault func([]byte) error, readIndex int32, rows model,
) (hasFailed bool) {
	disk := &faultyFS{FS: original.CrashClone(vfs.CrashCloneCfg{}), fault: fault}
	db := openLayeredDB(t, disk)
	waitForBackgroundWork()
	previous := db.resident.view.Load()
	db.resident.files = nil
	disk.countdown.Store(readIndex)
	db.resident.view.Store(db.resident.buildView(db.listTables()))
	db.resident.loadMissingFiles()
	for _, file := range db.resident.files {
		if file.metadata.Load() != nil {
			file.needsKeyFilter.Store(true)
			file.needsSummary.Store(true)
			file.loadRequestedParts()
		}
	}
	hasFailed = disk.countdown.Swap(-1) <= 0
	db.resident.releaseView(previous)
	db.checkPartitions(rows, false)
	db.close()

	db = openLayeredDB(t, disk)
	defer db.close()
	waitForBackgroundWork()
	db.checkPartitions(rows, false)
	return hasFailed
}

// The damage precedes the load of the metadata, unlike that in TestExciseRemovesDamageAtAnyOffset.
func TestDamageBeforeARestartChangesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, rows := newSummarizedDisk(t)
		db := openLayeredDB(t, original)
		waitForBackgroundWork()
		db.checkPartitions(rows, false)
		waitForBackgroundWork()
		paths := listFiles(t, original, testDirectory+"/"+summaryDirectory, "")
		summaryCount := len(paths)
		for _, file := range db.ListFiles() {
			if file.Span.Begin[0] == kv.BucketedClass {
				paths = append(paths, file.Path)
			}
		}
		db.close()
		if summaryCount == 0 {
			t.Fatal("no summary was saved")
		}
		for index, path := range paths {
			info, err := original.Stat(path)
			requireNoError(t, err)
			for offset := info.Size() - 8; offset >= 0; offset -= 16 + (info.Size()-offset)/16 {
				disk := vfs.NewMem()
				_, err := vfs.Clone(original, disk, testDirectory, testDirectory)
				requireNoError(t, err)
				corruptFile(t, disk, path, offset)
				db := openLayeredDB(t, disk)
				for range 2 { // the second reads use the parts that the first have requested
					waitForBackgroundWork()
					db.checkPartitions(rows, index >= summaryCount)
				}
				db.close()
			}
		}
	})
}

// The refresh has listed the tables before the second copy, so its view must not serve the span of that copy.
func TestCopyDuringARefreshIsVisible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isLoading atomic.Bool
		loadGate := make(chan struct{})
		db := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, summaryDirectory+"/") {
				isLoading.Store(true)
				<-loadGate
			}
			return nil
		})))
		source, sets := openTestDB(t, vfs.NewMem()), newSets('i', 0, 0, 1000)
		source.flushMutations(sets...)
		copySpan := func(span kv.Range) error {
			payload, _ := source.encodeCopy(span, 1<<20)
			return db.ingestCopy(span, payload)
		}
		requireNoError(t, copySpan(getSpan(0, 990)))
		waitForBackgroundWork() // the refresh takes this time, so the next one waits for the clock
		if !isLoading.Load() {
			t.Error("no refresh is loading the copied table")
		}
		result := make(chan error, 1)
		go func() { result <- copySpan(getSpan(990, 1000)) }()
		synctest.Wait()
		close(loadGate)
		requireNoError(t, <-result)
		synctest.Wait()
		db.expectRows(allKeys, model{}.apply(sets...))
	})
}

// A fault of the memory during the build gives a wrong summary with a valid checksum.
func TestWrongSummaryDoesNotSurviveAMismatchAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, rows := newSummarizedDisk(t)
		db := openLayeredDB(t, disk)
		waitForBackgroundWork()
		for _, file := range db.resident.view.Load().files {
			requireNoError(t, file.saveSummaryFile(appendField(nil, nil))) // it has no partition
		}
		db.close()

		db = openLayeredDB(t, disk)
		waitForBackgroundWork()
		if actual, err := db.scanLatest(kv.PrefixRange(getPartition(kv.BucketedClass, 1, 0))); len(actual) > 0 {
			t.Fatalf("the scan returned %d rows and error %v, expected that the summary hides them", len(actual), err)
		}
		db.DisableResidentReads()
		db.checkPartitions(rows, false)
		db.close()

		db = openLayeredDB(t, disk)
		waitForBackgroundWork()
		db.checkPartitions(rows, false)
	})
}
