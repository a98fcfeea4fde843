package engine

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// faultyFS applies fault to the read of a table at which countdown reaches 0.
type faultyFS struct {
	vfs.FS
	countdown atomic.Int32
	fault     func(buffer []byte) error
}

func (fs *faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return faultyFile{file, fs}, nil
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if f.fs.countdown.Add(-1) == 0 {
		err = f.fs.fault(buffer)
	}
	return byteCount, err
}

// newLayeredDisk returns a closed database with rows, newer values, tombstones and a gap from index 100 to 120.
func newLayeredDisk(t *testing.T) (*vfs.MemFS, model) {
	disk, rows := vfs.NewCrashableMem(), model{}
	sizes := newTestSizes()
	sizes.FileBytes = 1 << 20
	db, err := tryOpenTestDB(t, disk, sizes)
	requireNoError(t, err)
	for _, mutations := range [][]kv.Mutation{
		slices.Concat(newSets(kv.AppendClass, 0, 0, 20), newSets('i', 0, 60, 100), newSets('i', 0, 120, 160)),
		{kv.Set(getKey('i', 0, 65), []byte("new")), kv.Clear(getKey('i', 0, 85)), kv.Set(getKey('i', 0, 150), []byte("new"))},
		{kv.ClearRange(getSpan(70, 75)), kv.Set(getKey('i', 0, 140), []byte("newer"))},
	} {
		db.flushMutations(mutations...)
		rows.apply(mutations...)
	}
	db.close()
	return disk, rows
}

func getSpan(begin, end int) kv.Range {
	return kv.Range{Begin: getKey('i', 0, begin), End: getKey('i', 0, end)}
}

// expectNoWrongRow lets each read of keys fail, but not return other rows than expected.
func expectNoWrongRow(t *testing.T, base *Snapshot, keys kv.Range, expected model) {
	p := &residentProperty{t: t, counts: map[string]int{}}
	for _, rows := range listReaders(&Rows{Base: base}) {
		for _, isReverse := range []bool{false, true} {
			p.checkScan(rows, keys, isReverse, expected.scan(keys, isReverse), true)
		}
	}
}

// Each operation runs once for each of its reads, with a fault in only that read.
func TestNoFailedReadChangesARow(t *testing.T) {
	source := openTestDB(t, vfs.NewMem())
	payload, _ := source.encodeCopy(getSpan(80, 130), 1<<20)
	cleared, ingestion := kv.ClearRange(getSpan(80, 130)), newIngestion(getSpan(105, 115), newSets('i', 0, 105, 115))
	appended := slices.Concat(newSets(kv.AppendClass, 0, 15, 40), newSets('i', 0, 85, 86))
	for name, operation := range map[string]struct {
		effect []kv.Mutation
		run    func(db *testDB, rows model) error
	}{
		"copy":      {[]kv.Mutation{cleared}, func(db *testDB, _ model) error { return db.ingestCopy(cleared.GetSpan(), slices.Clone(payload)) }},
		"excise":    {[]kv.Mutation{cleared}, func(db *testDB, _ model) error { return db.exciseSpan(cleared.GetSpan()) }},
		"ingestion": {[]kv.Mutation{ingestion}, func(db *testDB, _ model) error { return db.Flush(newLayer(ingestion), []byte("state")) }},
		"flush":     {appended, func(db *testDB, _ model) error { return db.Flush(newLayer(appended...), []byte("state")) }},
		"compaction": {[]kv.Mutation{cleared}, func(db *testDB, _ model) error {
			err := db.Flush(newLayer(cleared), []byte("state"))
			if err == nil {
				synctest.Wait() // for the table statistics and a delete-only compaction
				_ = db.tree.Compact(db.t.Context(), nil, kv.MaxKey, false)
			}
			return err
		}},
		"scans": {nil, func(db *testDB, rows model) error {
			expectNoWrongRow(db.t, db.snapshots.latest, allKeys, rows)
			return nil
		}},
		"point reads": {nil, readEachKey},
	} {
		for faultName, fault := range map[string]func([]byte) error{
			"EIO":           func([]byte) error { return syscall.EIO },
			"a flipped bit": func(buffer []byte) error { buffer[len(buffer)/2] ^= 1; return nil },
		} {
			t.Run(name+" with "+faultName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					original, before := newLayeredDisk(t)
					after := maps.Clone(before).apply(operation.effect...)
					readIndex := int32(1)
					for runWithFailedRead(t, &faultyFS{FS: original.CrashClone(vfs.CrashCloneCfg{}), fault: fault}, readIndex, operation.run, before, after) {
						readIndex++
					}
					if readIndex == 1 {
						t.Error("the operation read no table")
					}
				})
			})
		}
	}
}

func readEachKey(db *testDB, rows model) error {
	base := db.snapshots.latest
	for index := 55; index < 165; index++ {
		key, actual := getKey('i', 0, index), ""
		read := []func([]byte, func([]byte)) (bool, error){(&Rows{Base: base}).ReadValue, base.seekValue}[index%2]
		_, err := read(key, func(value []byte) { actual = string(value) })
		if err == nil && actual != rows[string(key)] {
			db.t.Fatalf("key %q has the value %.9q, expected %.9q", key, actual, rows[string(key)])
		}
	}
	return nil
}

func runWithFailedRead(t *testing.T, disk *faultyFS, readIndex int32, run func(*testDB, model) error, before, after model) (hasFailed bool) {
	db := openTestDB(t, disk)
	synctest.Wait()
	old := db.AcquireSnapshot()
	disk.countdown.Store(readIndex)
	runErr := run(db, before)
	hasFailed = disk.countdown.Swap(-1) <= 0
	_, lacksPath := db.failedPaths.Load(testDirectory)
	if lacksPath || (runErr != nil && IsDamage(runErr)) {
		t.Fatalf("read %d: the error %v names no table, or counts as damage of the whole directory", readIndex, runErr)
	}
	expectNoWrongRow(t, old, getSpan(0, 80), before)
	expectNoWrongRow(t, old, getSpan(130, 200), before)
	old.Release()
	db.close()

	db = openTestDB(t, disk)
	defer db.close()
	actual, err := db.scanLatest(allKeys)
	requireNoError(t, err)
	if !slices.Equal(actual, after.scan(allKeys, false)) && (runErr == nil || !slices.Equal(actual, before.scan(allKeys, false))) {
		t.Fatalf("read %d: the operation returned %v and left %d rows, expected the %d from before or the %d from after it", readIndex, runErr, len(actual), len(before), len(after))
	}
	return hasFailed
}

// Data, index and filter blocks, range clears and footers, of the caller's rows and of the engine's own.
func TestExciseRemovesDamageAtAnyOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, rows := newLayeredDisk(t)
		var sets []kv.Mutation
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			sets = append(sets, kv.Set([]byte(key), []byte(rows[key])))
		}
		for _, path := range slices.Concat(listFiles(t, original, testDirectory, tableSuffix), listFiles(t, original, testDirectory+"/"+runDirectory, tableSuffix)) {
			info, err := original.Stat(path)
			requireNoError(t, err)
			for offset := info.Size() - 8; offset >= 0; offset -= 40 + (info.Size()-offset)/16 {
				disk := original.CrashClone(vfs.CrashCloneCfg{})
				db := openTestDB(t, disk)
				synctest.Wait()
				corruptFile(t, disk, path, offset)
				damaged := db.scrubFiles()
				if len(damaged) != 1 {
					t.Fatalf("%s at offset %d: damage %q, expected one span", path, offset, damaged)
				}
				requireNoError(t, db.exciseSpan(damaged[0], sets...))
				db.close()
				db = openTestDB(t, disk)
				if remaining := db.scrubFiles(); len(remaining) > 0 {
					t.Fatalf("%s at offset %d: the damage %q remains after the excise of %q", path, offset, remaining, damaged)
				}
				requireNoError(t, db.tree.Compact(t.Context(), nil, ownKeys.End, false))
				db.expectRows(allKeys, rows)
				db.close()
			}
		}
	})
}

func TestCompactionOfACorruptTableCausesNoBusyLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &faultyFS{FS: vfs.NewMem(), fault: func([]byte) error { panic("the reads of a failing compaction have no delay") }}
		disk.countdown.Store(10_000)
		db := openTestDB(t, disk)
		db.flushMutations(newSets('i', 0, 0, 50)...)
		path := listFiles(t, disk, testDirectory, tableSuffix)[0]
		corruptFile(t, disk, path, 3000)
		for range db.GetSizes().SublevelCount + 1 {
			db.flushMutations(newSets('i', 0, 0, 50)...)
		}
		time.Sleep(5 * readRetryDelay)
		if _, isReported := db.failedPaths.Load(path); !isReported {
			t.Error("the compaction has not reported the corrupt table")
		}
	})
}

// Every user of a table waits for the goroutine that opens it, and an ingestion does so under Pebble's mutex.
func TestFailingCompactionDelaysNoOtherUserOfItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		db := openTestDB(t, disk)
		db.flushMutations(newSets('i', 0, 0, 50)...)
		path := listFiles(t, disk, testDirectory, tableSuffix)[0]
		db.flushMutations(newSets('i', 0, 0, 50)...)
		db.close()
		db = openTestDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
				return syscall.EIO
			}
			return nil
		})))
		synctest.Wait() // so that the compaction, and not the collector of table statistics, opens the table
		compacted := make(chan error, 1)
		go func() { compacted <- db.tree.Compact(t.Context(), nil, ownKeys.End, false) }()
		synctest.Wait()
		startTime := time.Now()
		_, _, err := (&Rows{Base: db.snapshots.latest}).EncodeFile(allKeys, 1<<20)
		if duration := time.Since(startTime); !errors.Is(err, syscall.EIO) || duration > 0 {
			t.Errorf("the read ended with error %v after %v, expected EIO at once", err, duration)
		}
		if err := <-compacted; !errors.Is(err, syscall.EIO) {
			t.Errorf("the compaction ended with error %v, expected EIO", err)
		}
	})
}

func TestCopyEndsBeforeAnUnreadableBlock(t *testing.T) {
	db, sets := openTestDB(t, vfs.NewMem()), newSets('i', 0, 0, 50)
	db.flushMutations(sets...)
	corruptFile(t, db.config.FS, listFiles(t, db.config.FS, testDirectory, tableSuffix)[0], 3000)
	payload, end := db.encodeCopy(allKeys, 1<<20)
	receiver := openTestDB(t, vfs.NewMem())
	requireNoError(t, receiver.ingestCopy(kv.Range{End: end}, payload))
	receiver.expectRows(kv.Range{End: end}, model{}.apply(sets...))
	_, _, err := (&Rows{Base: db.snapshots.latest}).EncodeFile(kv.Range{Begin: end, End: kv.MaxKey}, 1<<20)
	if err == nil || errors.Is(err, ErrReplaced) || !getSpan(10, 40).Contains(end) {
		t.Errorf("the first page ends at %q and the next has the error %v, expected the corrupt block and its error", end, err)
	}
}

// After an excise, a scan of the table's remainder reads one block beyond it in its direction.
func TestExciseRemovesDamageBesideAnEarlierExcise(t *testing.T) {
	const rowBytes, rowCount, firstIndex = 16 << 10, 12, 6
	var sets []kv.Mutation
	for index := range rowCount {
		value := make([]byte, rowBytes) // one block
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		sets = append(sets, kv.Set(getKey('i', 0, 100*index), value))
	}
	sizes := newTestSizes()
	sizes.FileBytes = 1 << 20
	for secondIndex := range rowCount {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			db, err := tryOpenTestDB(t, disk, sizes)
			requireNoError(t, err)
			db.flushMutations(sets...)
			path := db.ListFiles()[0].Path
			for _, offset := range []int{firstIndex*rowBytes + rowBytes/2, secondIndex*rowBytes + rowBytes/4} {
				corruptFile(t, disk, path, int64(offset))
				for _, span := range db.scrubFiles() {
					requireNoError(t, db.exciseSpan(span, sets...))
				}
			}
			db.close() // empties the block cache
			db = openTestDB(t, disk)
			for _, isReverse := range []bool{false, true} {
				snapshot := db.AcquireSnapshot()
				rows, err := scanRows(&Rows{Base: snapshot}, allKeys, isReverse)
				snapshot.Release()
				if err != nil || !slices.Equal(rows, model{}.apply(sets...).scan(allKeys, isReverse)) {
					t.Errorf("after damage to row %d, a scan with isReverse %t returned %d of %d rows, error %v", secondIndex, isReverse, len(rows), rowCount, err)
				}
			}
		})
	}
}

func TestFailedReadAbandonsOnlyTheIngestionOfItsGoroutine(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	failRead := func() error {
		db.observeReadFailure("table", syscall.EIO)
		return nil
	}
	runConcurrently := func(run func() error) error {
		result := make(chan error)
		go func() { result <- run() }()
		return <-result
	}
	requireNoError(t, db.runIngestion(func() error { return runConcurrently(failRead) }))
	requireNoError(t, failRead())
	if db.IsAbandoned() {
		t.Fatal("a failed read outside an ingestion has abandoned the directory")
	}
	requireNoError(t, db.runIngestion(func() error {
		otherErr := runConcurrently(func() error { return db.runIngestion(func() error { return nil }) })
		return errors.Join(otherErr, failRead())
	}))
	if !db.IsAbandoned() {
		t.Error("the end of a concurrent ingestion has disabled the guard")
	}
}
