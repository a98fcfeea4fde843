package engine

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestSizeEstimateCountsTheBlocksOfTheSpan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, rowBytes, blockBytes = 6000, 115, 1 << 10
		getRowKey := func(index int) []byte { return getKey(kv.BucketedClass, 1, index) }
		fs := newCountingFS()
		db := openTestDB(t, fs)
		db.flushMutations(newSets(kv.BucketedClass, 1, 0, rowCount)...)
		// This leaves two virtual tables of one file.
		requireNoError(t, db.exciseSpan(kv.Range{Begin: getRowKey(3000), End: getRowKey(3010)}, newSets(kv.BucketedClass, 1, 3000, 3010)...))

		checkEstimates := func() {
			random := rand.New(rand.NewPCG(1, 1))
			for range 300 {
				begin := random.IntN(rowCount)
				last := begin + random.IntN(rowCount-begin)>>random.IntN(10)
				size, err := db.EstimateSize(kv.Range{Begin: getRowKey(begin), End: getRowKey(last)})
				requireNoError(t, err)
				if expected := int64(last+1-begin) * rowBytes; size < expected*85/100 || size > expected*125/100+5*blockBytes {
					t.Fatalf("the estimate of rows %d to %d is %d bytes, expected about %d", begin, last, size, expected)
				}
			}
			if size, err := db.EstimateSize(kv.Range{End: []byte{kv.BucketedClass}}); err != nil || size > 2*blockBytes {
				t.Errorf("the estimate of the keys below all rows is %d bytes, with error %v", size, err)
			}
		}
		if readCount := fs.countReads(checkEstimates); readCount != 0 {
			t.Errorf("the estimates made %d reads of tables whose metadata is resident, expected none", readCount)
		}
		db.DisableResidentReads()
		checkEstimates()
	})
}
