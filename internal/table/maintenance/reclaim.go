package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const (
	// referenceMargin is added to the store time after which no stored result or shard iterator is usable.
	referenceMargin = time.Minute

	// tokenClearDelay spreads the expiry of one time bucket over about two minutes.
	tokenClearDelay = 500 * time.Millisecond

	droppedEntriesPerTransaction = 100
	// droppedBytesPerTransaction keeps the clears of entries with many chunks below kv.MaxTransactionSize.
	droppedBytesPerTransaction = 64 << 10
)

// reclaimSpace trims the streams, and then deletes the chunks and key ranges
// that only trimmed records and expired tokens referred to.
//
// Keys are ordered by version, and versions do not measure time. So each run
// stores a checkpoint, the version at the current store time, for later runs.
func (r *Runner) reclaimSpace(ctx context.Context, _ kv.ReadVersion, tables []*catalog.Table) error {
	var streamHorizon, referenceHorizon kv.Version
	var streams []*stream.Descriptor
	err := r.runCleanup(ctx, func(transaction *kv.Transaction) (err error) {
		streamHorizon, referenceHorizon, err = r.advanceCheckpoints(ctx, transaction)
		if err == nil {
			streams, err = stream.ListDescriptors(ctx, transaction, "", nil, 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	hasStream, hasTrimFailed := map[uint32]bool{}, map[string]bool{}
	for _, descriptor := range slices.Backward(streams) { // A table's streams expire oldest first.
		hasStream[descriptor.TableID] = true
		if hasTrimFailed[descriptor.TableName] && !descriptor.IsEnabled() {
			continue
		}
		trimError := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
			return descriptor.Trim(ctx, transaction, streamHorizon)
		})
		if trimError != nil {
			err, hasTrimFailed[descriptor.TableName] = errors.Join(err, trimError), true
		}
	}
	if err != nil || referenceHorizon == 0 {
		return err
	}
	for _, table := range tables {
		horizon := referenceHorizon
		if hasStream[table.ID] {
			horizon = min(horizon, streamHorizon)
		}
		err = errors.Join(err, r.collectChunks(ctx, table.ID, horizon))
	}
	return errors.Join(err, r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		return catalog.RunDeferredClears(ctx, transaction, min(streamHorizon, referenceHorizon))
	}))
}

// advanceCheckpoints adds a checkpoint and deletes the obsolete ones. It returns
// versions older than the stream retention and than every usable result and iterator, or 0 for none.
func (r *Runner) advanceCheckpoints(ctx context.Context, transaction *kv.Transaction) (streamHorizon, referenceHorizon kv.Version, err error) {
	now := transaction.At.StoreTime
	_, retention, err := r.readAnnouncements(ctx, transaction)
	if err != nil {
		return 0, 0, err
	}
	// The time that a forced recovery skips includes any correction of the clocks, so it does not count.
	incarnations, err := r.Store.ListIncarnations(ctx, transaction.At.Version)
	if err != nil {
		return 0, 0, err
	}
	forStreams, err := stream.FindCheckpoint(ctx, transaction, kv.SubtractRunningTime(now, retention, incarnations))
	if err != nil {
		return 0, 0, err
	}
	tokenRetention, err := token.ReadRetention(ctx, r.Store, transaction.At.Version)
	if err != nil {
		return 0, 0, err
	}
	referenceLifetime := max(tokenRetention.GetMaxRecordAge(transaction.At), stream.IteratorLifetime) + referenceMargin
	forReferences, err := stream.FindCheckpoint(ctx, transaction, now-referenceLifetime)
	if err != nil {
		return 0, 0, err
	}
	previous, err := stream.FindNewestCheckpoint(ctx, transaction)
	if err != nil {
		return 0, 0, err
	}
	if oldestNeeded := min(forStreams.StoreTime, forReferences.StoreTime); oldestNeeded > 0 {
		transaction.Write(kv.ClearRange(kv.Range{Begin: keys.Checkpoint(0), End: keys.Checkpoint(oldestNeeded)}))
	}
	err = metadata.WriteValue(transaction, keys.Checkpoint(now), stream.NewCheckpoint(transaction.At, forStreams))
	return min(forStreams.Version, previous.ExpiredVersion), forReferences.Version, err
}

// collectChunks deletes the chunks that were dropped at or before horizon, each
// in the same transaction as its queue entry.
func (r *Runner) collectChunks(ctx context.Context, tableID uint32, horizon kv.Version) error {
	prefix, endStamp := keys.DroppedChunksPrefix(tableID), kv.NewVersionstamp(horizon+1, 0)
	read := kv.RangeRead{Range: kv.Range{Begin: prefix, End: slices.Concat(prefix, endStamp[:])}, RowLimit: droppedEntriesPerTransaction, ByteLimit: droppedBytesPerTransaction}
	for {
		var result kv.RangeResult
		err := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
			results, err := r.Store.GetRanges(ctx, transaction.At.Version, []kv.RangeRead{read})
			if err != nil {
				return err
			}
			result = results[0]
			return clearDroppedChunks(transaction, result.Rows)
		})
		if err != nil || !result.More {
			return err
		}
		read = read.ResumeAfter(result.Rows[len(result.Rows)-1].Key)
	}
}

func clearDroppedChunks(transaction *kv.Transaction, entries []kv.Row) error {
	for _, entry := range entries {
		dropped, err := record.DecodeDroppedChunks(entry.Value)
		if err != nil {
			return keys.LocateError(err, entry.Key)
		}
		for _, key := range append(dropped.ChunkKeys, entry.Key) {
			transaction.Write(kv.Clear(key).WithoutConflict())
		}
	}
	return nil
}

func (r *Runner) updateTokenRetention(ctx context.Context, _ kv.ReadVersion, _ []*catalog.Table) error {
	return r.runCleanup(ctx, func(transaction *kv.Transaction) error { return token.UpdateRetention(ctx, transaction) })
}

// expireTokens clears the expired time buckets of one token shard after another.
// The remaining tokens are the cursor.
func (r *Runner) expireTokens(ctx context.Context, at kv.ReadVersion, _ []*catalog.Table) error {
	retention, err := token.ReadRetention(ctx, r.Store, at.Version)
	if err != nil {
		return err
	}
	var expired []kv.Range
	for shard := range keys.TokenShardCount {
		expired = retention.AppendExpiredRanges(expired, uint8(shard), at)
	}
	indexes, err := r.findNonEmptyRanges(ctx, at, expired)
	for i := 0; i < len(indexes) && err == nil; i++ {
		err = r.commitCleanup(ctx, kv.ClearRange(expired[indexes[i]]).WithoutConflict())
		if err == nil && !wait.Sleep(ctx, tokenClearDelay) {
			err = ctx.Err()
		}
	}
	return err
}
