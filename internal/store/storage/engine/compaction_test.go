package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// measureCompactionRate returns the bytes a second of the compactions after flushCount overlapping flushes of 1 MiB.
func measureCompactionRate(t *testing.T, flushCount int, flushInterval time.Duration) (bytesPerSecond float64) {
	synctest.Test(t, func(t *testing.T) {
		sizes := newTestSizes()
		sizes.FileBytes, sizes.MaxFileBytes, sizes.BaseLevelBytes, sizes.SublevelCount = 4<<20, 4<<20, 64<<20, 4
		db, err := tryOpenTestDB(t, vfs.NewMem(), sizes)
		requireNoError(t, err)
		db.compactions.tryAcquireSlot() // no compaction starts before the last flush
		for index := range flushCount {
			time.Sleep(flushInterval)
			sets := append(newSets('i', index, 0, 9000), kv.Set([]byte("i"), nil), kv.Set([]byte("j"), nil))
			db.flushMutations(sets...)
		}
		startTime := time.Now()
		(&compactionGrant{scheduler: db.compactions}).Done()
		for synctest.Wait(); db.RefreshStats().IsCompacting; synctest.Wait() {
			time.Sleep(time.Millisecond)
		}
		compactedBytes := db.GetStats().CompactedBytes
		if compactedBytes < 4<<20 {
			t.Fatalf("%d bytes were compacted, expected at least 4 MiB", compactedBytes)
		}
		bytesPerSecond = float64(compactedBytes-int64(db.compactions.limiter.Burst())) / time.Since(startTime).Seconds()
	})
	return bytesPerSecond
}

func TestCompactionsKeepTheirRateLimitUnlessTheyAreBehind(t *testing.T) {
	if rate := measureCompactionRate(t, 6, 10*time.Second) / minCompactionBytesPerSecond; rate < 0.9 || rate > 1.2 {
		t.Errorf("compactions wrote at %.2f times the limit, expected about 1", rate)
	}
	if rate := measureCompactionRate(t, 8, 10*time.Second) / minCompactionBytesPerSecond; rate < 100 {
		t.Errorf("compactions of a deep level 0 wrote at %.2f times the limit, expected no limit", rate)
	}
}

func TestCompactionRateFollowsTheIngestedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newCompactionScheduler(nil)
		for _, bytesPerSecond := range []uint64{50 << 20, 2 << 20, 1 << 10} {
			for range 1000 {
				time.Sleep(time.Second)
				scheduler.observeIngestion(bytesPerSecond)
			}
			expected := float64(max(compactionRateFactor*bytesPerSecond, minCompactionBytesPerSecond))
			if actual := float64(scheduler.limiter.Limit()); actual < expected || actual > 1.02*expected {
				t.Errorf("the limit is %.0f after ingestions of %d bytes a second, expected %.0f",
					actual, bytesPerSecond, expected)
			}
		}
	})
}
