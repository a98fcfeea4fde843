package control

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/expiry"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// A store range is sized like a DynamoDB partition. That is far below what one
// storage node serves, so that ranges divide evenly among the nodes.
const (
	readUnitsPerRange  = 3000
	writeUnitsPerRange = 1000
	maxPresplitRanges  = 128
	// Most tables have no chunks, so these ranges usually stay empty.
	maxChunkRanges = 16
	// A hot value of a global index gains buckets within a second, before a range could move. So for
	// every rangesPerBucket ranges of the index, one bucket has a range of its own from the start.
	rangesPerBucket = 8

	presplitTimeout = 3 * time.Second
)

func getExpectedLoad(capacity catalog.Capacity) catalog.Throughput {
	return catalog.Throughput{
		Read:  max(capacity.Provisioned.Read, capacity.Warm.Read),
		Write: max(capacity.Provisioned.Write, capacity.Warm.Write),
	}
}

// countRanges returns a power of two, so that a later increase keeps the
// existing boundaries.
func countRanges(capacity catalog.Capacity) int {
	load, rangeCount := getExpectedLoad(capacity), int64(1)
	for rangeCount < min(max(load.Read/readUnitsPerRange, load.Write/writeUnitsPerRange), maxPresplitRanges) {
		rangeCount *= 2
	}
	return int(rangeCount)
}

func countInitialShards(table *catalog.Table) int {
	return int(min(max(1, getExpectedLoad(table.Capacity).Write/stream.TargetShardRate), stream.MaxOpenShards))
}

// listSplitKeys returns the range boundaries that the capacity settings of table ask for.
func listSplitKeys(table *catalog.Table) [][]byte {
	var splitKeys [][]byte
	rangeCount := countRanges(table.Capacity)
	for _, index := range table.Indexes {
		indexRangeCount := rangeCount
		if getExpectedLoad(index.Capacity) != (catalog.Throughput{}) {
			indexRangeCount = countRanges(index.Capacity)
		}
		if indexRangeCount > 1 {
			splitKeys = append(splitKeys, keys.SplitPoints(keys.IndexBucketPrefix(index.ID, 0), indexRangeCount)...)
		}
		for bucket := 1; !index.IsLocal && bucket < indexRangeCount/rangesPerBucket; bucket++ {
			splitKeys = append(splitKeys, keys.IndexBucketPrefix(index.ID, uint8(bucket)))
		}
	}
	if rangeCount == 1 {
		return splitKeys
	}
	splitKeys = append(splitKeys, keys.SplitPoints(keys.ItemPrefix(table.ID), rangeCount)...)
	splitKeys = append(splitKeys, keys.SplitPoints(keys.ChunkPrefix(table.ID), min(rangeCount, maxChunkRanges))...)
	for shard := 0; shard < keys.TokenShardCount; shard += keys.TokenShardCount / rangeCount {
		splitKeys = append(splitKeys, keys.TokenShardPrefix(uint8(shard)))
	}
	if table.Stream != nil {
		splitKeys = append(splitKeys, stream.ListSplitKeys(table.Stream.ID, len(table.Stream.ShardStarts))...)
	}
	for bucket := 0; table.TimeToLive != nil && bucket < expiry.BucketCount; bucket += max(1, expiry.BucketCount/rangeCount) {
		splitKeys = append(splitKeys, keys.ExpiryEntry(table.TimeToLive.IndexID, uint8(bucket), 0, nil))
	}
	return splitKeys
}

// presplitTable prepares the store for a table's expected load, and waits until the new ranges have
// moved, which is far cheaper before that load arrives. A failure or timeout does
// not fail the call, since the store also splits ranges when the load arrives.
func (c *Controller) presplitTable(ctx context.Context, tableName string) {
	splitter := c.config.Store.GetCapabilities().Splitter
	if splitter == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, presplitTimeout)
	defer cancel()
	var splitKeys [][]byte
	err := kv.RunTransaction(ctx, c.config.Store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(ctx, transaction, tableName)
		if err != nil {
			return err
		}
		splitKeys = listSplitKeys(table)
		if len(splitKeys) > 0 {
			err = splitter.SplitAt(ctx, splitKeys)
		}
		return err
	})
	if err == nil && len(splitKeys) > 0 {
		splitter.WaitUntilSpread(ctx, splitKeys)
	} else if err != nil && !errors.Is(err, catalog.ErrTableNotFound) {
		c.config.Logger.Warn("pre-split failed", "table", tableName, "error", err)
	}
}
