package stream

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Where an operator's command undoes commits, consumers hold positions and shard ids of a history that has ended.
// That history may have closed the open shards, so that a consumer has them as finished and would skip their new
// records. So each gets one child, with an id that no other history has.

// restoredShardNumberGap exceeds the shards that a stream with MaxOpenShards opens in a year.
const restoredShardNumberGap = 1 << 22

// UndoneRange is versions that another history may have issued. Of those that contain a version, the highest Min applies.
// Stored format: its JSON.
type UndoneRange struct {
	Min, Max kv.Version
	// SharedVersion is 0 if that history has all of this one's commits before Min. Otherwise it has those up to SharedVersion.
	SharedVersion kv.Version `json:",omitempty"`
}

// CloseRestoredShards replaces each shard that was open in a backup by one child. A repeated call with the same
// restoredAt changes nothing. undone is nil if the restore's versions are unknown.
func CloseRestoredShards(
	ctx context.Context, transaction *kv.Transaction, table *catalog.Table, restoredAt time.Duration, undone []UndoneRange,
) error {
	d, err := ReadDescriptor(ctx, transaction, table.Name, table.LatestStreamLabel)
	if err != nil || d.RestoredAt == restoredAt {
		return err
	}
	d.RestoredAt, d.UndoneVersions = restoredAt, append(d.UndoneVersions, undone...)
	return d.closeAllShards(shardChange{Transaction: transaction})
}

// closeAtIncarnation closes the shards that were open at the start of an incarnation, as of that start. Writers do
// not wait for it: a child continues its parent's log, so the records since then become the child's.
func (d *Descriptor) closeAtIncarnation(ctx context.Context, transaction *kv.Transaction) error {
	incarnations, err := transaction.Store.ListIncarnations(ctx, transaction.At.Version)
	index := slices.IndexFunc(incarnations, func(listed kv.Incarnation) bool {
		return listed.ExpiresPositions && listed.Version > d.Incarnation && listed.StoreTime >= d.NewestShard.OpenedAt
	})
	if err != nil || index < 0 || !d.IsEnabled() {
		return err
	}
	shards, err := d.ListShards(ctx, transaction, GetAllShardNumbers(), 0)
	if err != nil || len(shards) == 0 { // The range of the shard events may have been discarded.
		return err
	}
	for _, incarnation := range incarnations[index:] { // A shard's commit follows its OpenedAt.
		if incarnation.Version >= shards[len(shards)-1].First.GetVersion() {
			d.rewriteEndMarkers(transaction, shards)
			d.Incarnation, transaction.Request.ChangesMetadata = incarnation.Version, true
			return d.closeAllShards(shardChange{transaction, GetLastPosition(incarnation.Version)})
		}
	}
	return nil
}

// rewriteEndMarkers ends the closed shards whose logs were in an outdated or a discarded range.
func (d *Descriptor) rewriteEndMarkers(transaction *kv.Transaction, shards []*Shard) {
	for _, shard := range shards {
		if shard.IsClosed() {
			transaction.Write(kv.Set(keys.AppendStreamLogKey(nil, d.ID, shard.Start, shard.Last), []byte{byte(rowEndMarker)}))
		}
	}
}

// isClosedAtIncarnation reports whether s may have returned records that are now its child's.
func (s *Shard) isClosedAtIncarnation() bool {
	return s.IsClosed() && s.Last.getCommitEnd() == GetLastPosition(s.Last.GetVersion())
}

// closeAllShards gives the children numbers above any that the ended history can have
// used, since a consumer lists only the shards after the last one that it knows.
func (d *Descriptor) closeAllShards(change shardChange) error {
	d.NewestShard.Number += restoredShardNumberGap
	// Only their times separate the ids of two restores of one backup. While the stream's
	// time is ahead of the clock, a millisecond for each second of store time does that.
	if d.NewestShard.CreatedAtMillis > getCurrentTime(change.At).UnixMilli() {
		d.NewestShard.CreatedAtMillis += max(int64((change.At.StoreTime-d.NewestShard.OpenedAt)/time.Second), 0)
	}
	return d.replaceShards(change, func(shard ShardIdentity) ([]uint16, bool) { return []uint16{shard.Start}, true })
}

// listUndoneVersions returns the versions that restores and forced recoveries may have undone.
func listUndoneVersions(streams []feedStream, incarnations []kv.Incarnation) (undone []UndoneRange) {
	for _, incarnation := range incarnations {
		if skippedCount := kv.Version(incarnation.SkippedTime / time.Microsecond); skippedCount > 0 {
			undone = append(undone, UndoneRange{Min: incarnation.Version - skippedCount + 1, Max: incarnation.Version - 1})
		}
	}
	for _, stream := range streams {
		undone = append(undone, stream.UndoneVersions...)
	}
	return undone
}

// skipUndoneVersions returns position if it is in this history, and otherwise the position at which this history resumes.
func (s *streamSet) skipUndoneVersions(ctx context.Context, transaction *kv.Transaction, position Position) (Position, error) {
	version := position.GetVersion()
	var found UndoneRange
	for _, undone := range s.undoneVersions {
		if found.Min < undone.Min && undone.Min <= version && version <= undone.Max {
			found = undone
		}
	}
	if found.Min == 0 {
		return position, nil
	}
	// A row from version on shows that it was kept: a backup's merged file or a diverged storage node had it.
	var reads []kv.RangeRead
	for _, log := range s.logs {
		rows := s.streams[log.streamIndex].getLogRange(log.shardStart, getPositionAfter(version-1), getPositionAfter(found.Max))
		reads = append(reads, kv.RangeRead{Range: rows, RowLimit: 1})
	}
	results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, reads)
	if err != nil || slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }) {
		return position, err
	}
	return GetLastPosition(cmp.Or(found.SharedVersion, found.Max+1)), nil
}

// checkSequenceNumber returns an error if position is from a history that has ended.
func (s *streamSet) checkSequenceNumber(ctx context.Context, transaction *kv.Transaction, position Position) error {
	continuation, err := s.skipUndoneVersions(ctx, transaction, position)
	if err == nil && continuation != position {
		err = newOtherHistoryError(continuation)
	}
	return err
}

// newOtherHistoryError takes the position from which the reader repeats and omits nothing.
func newOtherHistoryError(continuation Position) error {
	return apierror.Errorf(apierror.CodeExpiredIterator, "From is a position of another cluster, or from before "+
		"a restore, a recovery or a start from older data directories, which may have undone transactions that were returned. Start from a new export, "+
		"or accept that and start from sequence number %s", continuation)
}
