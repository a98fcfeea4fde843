package index

import (
	"context"
	"math/bits"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// RecountBuckets raises table's bucket counts to cover every stored entry, as an outdated descriptor needs.
// It reads one entry of each partition value in each bucket but the first.
func RecountBuckets(ctx context.Context, store kv.Store, table *catalog.Table) error {
	plan := growthPlan{bucketCounts: map[valueID]int{}}
	for _, index := range table.Indexes {
		var sortTypes []item.Type
		for _, attribute := range index.KeySchema.Sort {
			sortTypes = append(sortTypes, record.GetValueType(attribute))
		}
		remaining := kv.Range{Begin: keys.IndexBucketPrefix(index.ID, 1), End: keys.IndexBucketPrefix(index.ID, MaxBucketCount)}
		for {
			key, err := readFirstKey(ctx, store, remaining)
			if err != nil {
				return err
			} else if key == nil {
				break
			}
			values, err := keys.DecodeIndexEntry(nil, key, len(index.KeySchema.Partition), sortTypes)
			if err != nil || len(values) < len(index.KeySchema.Partition) { // `lamina verify` reports the entry.
				remaining.Begin = kv.KeyAfter(key)
				continue
			}
			bucket := key[keys.GetIndexBucketOffset(index.ID)]
			prefix, valueHash := keys.AppendIndexPartition(nil, index.ID, bucket, values[:len(index.KeySchema.Partition)])
			if count := 1 << bits.Len8(bucket); count > index.GetBucketCount(valueHash) {
				plan.bucketCounts[valueID{indexID: index.ID, valueHash: valueHash}] = count
			}
			remaining.Begin = kv.KeyAfter(key)
			if kv.PrefixRange(prefix).Contains(key) {
				remaining.Begin = kv.PrefixRange(prefix).End
			}
		}
	}
	if len(plan.bucketCounts) == 0 {
		return nil
	}
	return catalog.RaiseBucketCounts(ctx, store, table.Name, plan.applyTo)
}

// readFirstKey returns nil if keyRange has no row.
func readFirstKey(ctx context.Context, store kv.Store, keyRange kv.Range) (key []byte, err error) {
	err = kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		result, err := transaction.GetRange(ctx, kv.RangeRead{Range: keyRange, RowLimit: 1})
		if len(result.Rows) > 0 {
			key = result.Rows[0].Key
		}
		return err
	})
	return key, err
}
