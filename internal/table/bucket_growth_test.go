package table

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func makePendingPayment(i int) *WriteRequest {
	return makeSingleWrite(makePayment(formatID("payment", i), formatID("payer", i), formatID("merchant", i), 1).Actions[0])
}

func (c *simulatedCluster) readPaymentIndexes(t *testing.T) []*catalog.Index {
	return must(catalog.Read(t.Context(), kv.NewTransaction(c, must(c.GetReadVersion(t.Context()))), "payments")).Indexes
}

func TestHotIndexValueGainsBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 2)
		cluster.sendWrites(t, 3000, 1000, makePendingPayment)
		for _, index := range cluster.readPaymentIndexes(t) {
			if isHot := len(index.BucketCounts) > 0; isHot != (index.Name == "by_stage") {
				t.Errorf("index %s has bucket counts %v", index.Name, index.BucketCounts)
			}
		}
		page := must(cluster.nodes[0].Query(t.Context(), &PageRequest{TableName: "payments", IndexName: "by_stage", KeyCondition: compileKeyCondition("stage = :0", "PENDING")}))
		// Only a descriptor change aborts writes: the dozen in flight.
		if page.Count != 3000 || cluster.splitCount.Load() == 0 || cluster.conflictCount.Load() > 60 {
			t.Errorf("%d entries, %d split hints, %d conflicts", page.Count, cluster.splitCount.Load(), cluster.conflictCount.Load())
		}
	})
}

func TestBucketsGrowOnlyOnceTheirRangesAreSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 2000
		cluster := startSimulatedCluster(t, 1)
		for phase, isSpreading := range []bool{true, false} {
			cluster.isSpreading.Store(isSpreading)
			cluster.sendWrites(t, writeCount, 1000, func(i int) *WriteRequest { return makePendingPayment(phase*writeCount + i) })
			if hasBuckets := cluster.hasBuckets(t); hasBuckets == isSpreading || cluster.splitCount.Load() == 0 {
				t.Errorf("isSpreading=%t: hasBuckets is %t after %d split hints", isSpreading, hasBuckets, cluster.splitCount.Load())
			}
		}
	})
}

func TestBucketsGrowAfterATimeoutIfTheirRangesNeverSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writesPerSecond, seconds = 800, 19
		cluster := startSimulatedCluster(t, 1)
		cluster.isSpreading.Store(true)
		if cluster.sendWrites(t, seconds*writesPerSecond, writesPerSecond, makePendingPayment); !cluster.hasBuckets(t) {
			t.Errorf("no value has gained buckets after %d s", seconds)
		}
	})
}

func TestSpreadingTimeoutAccumulatesOverBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writesPerSecond, writesPerBurst = 800, 8000
		cluster := startSimulatedCluster(t, 1)
		cluster.isSpreading.Store(true)
		for burst, expected := range []bool{false, true} {
			cluster.sendWrites(t, writesPerBurst, writesPerSecond, func(i int) *WriteRequest { return makePendingPayment(burst*writesPerBurst + i) })
			if time.Sleep(3 * time.Second); cluster.hasBuckets(t) != expected {
				t.Errorf("hasBuckets is %t after burst %d", !expected, burst)
			}
		}
	})
}

func (c *simulatedCluster) hasBuckets(t *testing.T) bool {
	return slices.ContainsFunc(c.readPaymentIndexes(t), func(index *catalog.Index) bool { return len(index.BucketCounts) > 0 })
}

// Each of two growths has ranges that spread for 10 s, which is below maxSpreadingWait.
func TestSecondGrowthWaitsForSpreadingOnEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 3)
		writeCount := 0
		sendLoad := func(seconds, writesPerSecond int, isSpreading bool) (bucketCount int) {
			cluster.isSpreading.Store(isSpreading)
			cluster.sendWrites(t, seconds*writesPerSecond, writesPerSecond, func(int) *WriteRequest { writeCount++; return makePendingPayment(writeCount) })
			for _, index := range cluster.readPaymentIndexes(t) {
				for _, count := range index.BucketCounts {
					bucketCount += count
				}
			}
			return bucketCount
		}
		sendLoad(10, 900, true)
		expected := sendLoad(2, 900, false)
		time.Sleep(time.Minute)
		if actual := sendLoad(10, 2500, true); actual != expected {
			t.Errorf("bucket count is %d after 10 s of spreading, expected %d", actual, expected)
		}
	})
}
