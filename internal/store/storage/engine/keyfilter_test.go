package engine

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/greatroar/blobloom"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Keys expire after liveRoundCount rounds, as tokens do, so the filter fills and is rebuilt repeatedly.
func TestKeyFilterHidesNoRowWhileItIsBuiltAndRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keysPerRound, liveRoundCount = 500, 3
		sizes := NewSizes(512<<10, 0)
		sizes.FilterBytes = 6 << 10
		db, err := tryOpenTestDB(t, vfs.NewMem(), sizes)
		requireNoError(t, err)
		expectRound := func(base *Snapshot, round int, expected bool) {
			for index := 0; round >= 0 && index < keysPerRound; index++ {
				if isFound, err := (&Rows{Base: base}).ReadValue(getKey('t', round, index), func([]byte) {}); err != nil || isFound != expected {
					t.Fatalf("key %s: found %t, error %v, expected %t", getKey('t', round, index), isFound, err, expected)
				}
			}
		}
		usedFilters := map[*keyFilter]bool{}
		for round := range 50 {
			mutations := []kv.Mutation{kv.ClearRange(kv.Range{Begin: []byte("t"), End: getKey('t', max(0, round-liveRoundCount+1), 0)})}
			for index := range keysPerRound {
				mutations = append(mutations, kv.Set(getKey('t', round, index), nil))
			}
			previous := db.AcquireSnapshot()
			db.flushMutations(mutations...)
			if round%2 == 0 {
				synctest.Wait()
			}
			latest := db.AcquireSnapshot()
			for age := range liveRoundCount {
				expectRound(latest, round-age, true)
			}
			expectRound(previous, round-liveRoundCount, true)
			expectRound(latest, round-liveRoundCount, false)
			expectRound(latest, round+1, false)
			for _, f := range latest.filters {
				usedFilters[f] = true
			}
			previous.Release()
			latest.Release()
		}
		if len(usedFilters) < 3 {
			t.Errorf("reads used %d filters, expected at least 3", len(usedFilters))
		}
	})
}

func TestClassWithTooManyKeysIsScannedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := newTestSizes()
		sizes.FilterBytes = 256
		db, err := tryOpenTestDB(t, vfs.NewMem(), sizes)
		requireNoError(t, err)
		db.flushMutations(newSets('t', 0, 0, 600)...)
		scanCount := 0
		for range 5 {
			for index := range minAbsentReadCount {
				db.hasKey(getKey('t', 1, index))
			}
			db.flushMutations()
			scanCount += len(db.filters.maintained)
			synctest.Wait()
		}
		if scanCount != 1 {
			t.Errorf("%d scans, expected 1", scanCount)
		}
	})
}

func (db *testDB) addEmptyFilter(class byte) *keyFilter {
	f := &keyFilter{class: class, hashes: blobloom.NewSync(1<<16, filterHashCount)}
	f.remainingCount.Store(1000)
	db.filters.maintained = filterList{f}
	return f
}

func TestKeyFilterIsNotUsedWhileItsScanIsInProgress(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	db.flushMutations(kv.Set([]byte("a"), nil))
	db.addEmptyFilter('a')
	db.flushMutations()
	if !db.hasKey([]byte("a")) {
		t.Error("a row from before the filter's creation is absent")
	}
}

func TestKeyFilterHidesNoCopiedRow(t *testing.T) {
	source, db := openTestDB(t, vfs.NewMem()), openTestDB(t, vfs.NewMem())
	source.flushMutations(kv.Set([]byte("a"), nil))
	db.addEmptyFilter('a').isComplete.Store(true)
	payload, _ := source.encodeCopy(allKeys, 1<<20)
	requireNoError(t, db.IngestCopy(allKeys, payload))
	if !db.hasKey([]byte("a")) || len(db.filters.listComplete()) != 1 {
		t.Error("the copied row is absent, or the filter was dropped")
	}
}
