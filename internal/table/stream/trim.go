package stream

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Trim deletes the records committed at or before horizon and the shards closed
// by then, with one range clear per log. It deletes a disabled stream once no
// shard is left.
func (d *Descriptor) Trim(ctx context.Context, transaction *kv.Transaction, horizon kv.Version) error {
	shards, err := d.ListShards(ctx, transaction, GetAllShardNumbers(), 0)
	if err != nil || len(shards) == 0 {
		return err
	}
	end := getPositionAfter(horizon)
	var reads []kv.RangeRead
	isLogListed := map[uint16]bool{}
	retainedCount := 0
	for _, shard := range shards {
		if shard.First.isBefore(end) && !isLogListed[shard.Start] {
			isLogListed[shard.Start] = true
			expired := d.getLogRange(shard.Start, Position{}, end)
			reads = append(reads, kv.RangeRead{Range: expired, RowLimit: 1}, kv.RangeRead{Range: expired, RowLimit: 1, Reverse: true})
		}
		if shard.IsClosed() && shard.Last.isBefore(end) {
			transaction.Write(kv.ClearRange(d.getShardEventRange(ShardNumberRange{Begin: shard.Number, End: shard.Number + 1})))
		} else {
			retainedCount++
		}
	}
	if len(reads) == 0 {
		return nil
	}
	// No record can commit below end any more, so these reads need no validation.
	results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, reads)
	if err != nil {
		return err
	}
	marker, err := buildTrimMarker(ctx, transaction, horizon)
	if err != nil {
		return err
	}
	// A clear starts at the oldest row, so successive range tombstones do not overlap.
	for i := 0; i < len(results); i += 2 {
		if oldest, newest := results[i].Rows, results[i+1].Rows; len(newest) > 0 && getRowKind(newest[0]) != rowTrimMarker {
			newestKey := newest[0].Key
			transaction.Write(
				kv.ClearRange(kv.Range{Begin: oldest[0].Key, End: newestKey}).WithoutConflict(),
				kv.Set(newestKey, marker).WithoutConflict())
		}
	}
	if retainedCount == 0 {
		// The trim markers stay until every iterator that could meet them has expired.
		transaction.Write(kv.Clear(d.buildKey()), catalog.DeferClear(keys.StreamPrefix(d.ID)))
	}
	return nil
}
