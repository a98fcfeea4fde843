package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// A memory file system has no page cache, so each miss of the small block cache fails a read.
// No such failure may be taken for an absent key or for the end of a table.
func TestNonblockingReadsAreRightOrWouldBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 6000
		db, expected, random := openTestDB(t, vfs.NewMem()), model{}, rand.New(rand.NewPCG(7, 8))
		newRange := func() kv.Range {
			class, begin := kv.AppendClass-byte(min(1, random.IntN(8))), random.IntN(rowCount)
			return kv.Range{Begin: getKey(class, 0, begin), End: getKey(class, 0, begin+1+random.IntN(40))}
		}
		mutations := slices.Concat(newSets(kv.AppendClass-1, 0, 0, rowCount), newSets(kv.AppendClass, 0, 0, rowCount/10))
		errorCounts, nonblocking := map[error]int{}, db.NewNonblockingReader()
		for range 12 {
			db.flushMutations(mutations...)
			expected.apply(mutations...)
			synctest.Wait()
			rows, sortedRows := &Rows{Base: db.AcquireSnapshot()}, expected.scan(allKeys, false)
			checkRead := func() {
				keys, isReverse, value := newRange(), random.IntN(2) == 0, ""
				_, getError := rows.ReadValue(keys.Begin, func(found []byte) { value = string(found) })
				if getError == nil && value != expected[string(keys.Begin)] {
					t.Fatalf("key %q has the value %.9q, expected %.9q", keys.Begin, value, expected[string(keys.Begin)])
				}
				begin, _ := slices.BinarySearch(sortedRows, string(keys.Begin))
				end, _ := slices.BinarySearch(sortedRows, string(keys.End))
				expectedRows := slices.Clone(sortedRows[begin:end])
				if isReverse {
					slices.Reverse(expectedRows)
				}
				actual, scanError := scanRows(rows, keys, isReverse)
				if scanError != nil { // a scan with a row limit answers with a prefix
					expectedRows = expectedRows[:min(len(actual), len(expectedRows))]
				}
				if !slices.Equal(actual, expectedRows) {
					t.Fatalf("scan of %q, reverse %t: error %v, rows %.16q, expected %.16q", keys, isReverse, scanError, actual, expectedRows)
				}
				for _, err := range []error{getError, scanError} {
					if errors.Is(err, ErrWouldBlock) || errors.Is(err, errNeedsBlockingRead) {
						err = ErrWouldBlock
					}
					errorCounts[err]++
				}
			}
			for range 1000 {
				checkRead()
				errorCounts[nil] -= 2
				nonblocking.Run(checkRead)
			}
			rows.Base.Release()

			mutations = []kv.Mutation{kv.ClearRange(newRange()), kv.ClearRange(newRange())}
			for range 300 {
				mutations = append(mutations, kv.Clear(newRange().Begin), kv.Set(newRange().Begin, fmt.Appendf(nil, "%200d", random.Int())))
			}
		}
		if len(errorCounts) != 2 || min(errorCounts[nil], errorCounts[ErrWouldBlock]) < 2000 {
			t.Errorf("results %v, expected at least 2000 each of nil and ErrWouldBlock, and no other", errorCounts)
		}
		for path := range db.failedPaths.Range {
			t.Errorf("%s was reported as unreadable", path)
		}
	})
}

func TestReleaseDoesNotWaitForTheManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isNextSyncSlow atomic.Bool
		db := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") && isNextSyncSlow.Load() {
				isNextSyncSlow.Store(false)
				time.Sleep(time.Second)
			}
			return nil
		})))
		oldest, flushed := db.AcquireSnapshot(), make(chan error)
		db.flushMutations(newSets(1, 0, 0, 10)...)
		isNextSyncSlow.Store(true)
		go func() { flushed <- db.Flush(newLayer(newSets(1, 0, 10, 20)...), []byte("state")) }()
		synctest.Wait()
		startTime := time.Now()
		oldest.Release()
		if elapsed := time.Since(startTime); elapsed > 0 || isNextSyncSlow.Load() {
			t.Errorf("Release took %v, or no sync of the manifest was in progress", elapsed)
		}
		requireNoError(t, <-flushed)
	})
}
