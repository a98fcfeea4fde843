//go:build fdb

package fdb_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

// wallTimeTolerance only separates the correct clocks from those that are an hour off.
const wallTimeTolerance = time.Minute

func newSkewedClock(machineName string, skew time.Duration) fdb.WallClock {
	return fdb.WallClock{MachineName: machineName, Now: func() time.Time { return time.Now().Add(skew) }}
}

// checkWallTime samples the stores for several publish intervals. No wall time may
// be ahead of real time, and the last ones must have about expectedSkew.
func checkWallTime(t *testing.T, expectedSkew time.Duration, stores ...kv.Store) {
	t.Helper()
	endStoreTime := getReadVersion(t, stores[0]).StoreTime + 3*time.Second
	for isLast := false; !isLast; time.Sleep(10 * time.Millisecond) {
		isLast = getReadVersion(t, stores[0]).StoreTime > endStoreTime
		for index, store := range stores {
			skew := time.Until(getReadVersion(t, store).WallTime)
			if skew > time.Millisecond || isLast && (skew-expectedSkew).Abs() > wallTimeTolerance {
				t.Fatalf("wall time of client %d has skew %v, expected %v", index, skew, expectedSkew)
			}
		}
	}
}

func TestWallTimeWithSkewedClocks(t *testing.T) {
	correct, fast, slow := newSkewedClock("correct", 0), newSkewedClock("fast", time.Hour), newSkewedClock("slow", -time.Hour)
	for name, test := range map[string]struct {
		addedClocks  []fdb.WallClock
		expectedSkew time.Duration
	}{
		"one of two is fast":                {[]fdb.WallClock{fast}, 0},
		"one of two is slow":                {[]fdb.WallClock{slow}, -time.Hour},
		"one of three is fast":              {[]fdb.WallClock{correct, fast}, 0},
		"one of three is slow":              {[]fdb.WallClock{correct, slow}, 0},
		"two of four are fast":              {[]fdb.WallClock{correct, fast, newSkewedClock("also fast", time.Hour)}, 0},
		"three processes on a fast machine": {[]fdb.WallClock{correct, fast, fast, fast}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			openClient := teststore.NewClientFactory(t)
			stores := []kv.Store{openClient(newSkewedClock("first", 0))}
			checkWallTime(t, 0, stores...)
			for _, clock := range test.addedClocks {
				stores = append(stores, openClient(clock))
				if clock.MachineName == correct.MachineName {
					checkWallTime(t, 0, stores...)
				}
			}
			checkWallTime(t, test.expectedSkew, stores...)
		})
	}
}

func TestWallTimeIgnoresClockJumpOnLastRunningMachine(t *testing.T) {
	t.Parallel()
	var skew atomic.Int64
	faultyClock := fdb.WallClock{MachineName: "faulty", Now: func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }}
	openClient := teststore.NewClientFactory(t)
	faulty, correct := openClient(faultyClock), openClient(newSkewedClock("correct", 0))
	checkWallTime(t, 0, faulty, correct)
	correct.Close()
	skew.Store(int64(time.Hour))
	checkWallTime(t, 0, faulty)
	faulty.Close()
	if first := getReadVersion(t, openClient(faultyClock)); time.Since(first.WallTime).Abs() > wallTimeTolerance {
		t.Fatalf("the first wall time after a restart is %v, expected about %v", first.WallTime, time.Now())
	}
}

func TestCommandStoreWritesNoClock(t *testing.T) {
	t.Parallel()
	database, keyPrefix := teststore.CreateKeySpace(t)
	store := fdb.NewCommandStore(database, keyPrefix)
	defer store.Close()
	// An API node's store on other keys writes both clocks several times meanwhile.
	for apiStore := teststore.Open(t); getReadVersion(t, apiStore).StoreTime < 2*time.Second; time.Sleep(10 * time.Millisecond) {
		getReadVersion(t, store)
	}
	adapterKeys := kv.Range{Begin: kv.MaxKey, End: []byte{0xFF}}
	results, err := store.GetRanges(t.Context(), getReadVersion(t, store).Version, []kv.RangeRead{{Range: adapterKeys}})
	if err != nil || len(results[0].Rows) > 0 {
		t.Errorf("GetRanges returned %v and %v, expected no row", results, err)
	}
}
