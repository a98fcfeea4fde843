package table

import (
	"testing"
	"testing/synctest"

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
