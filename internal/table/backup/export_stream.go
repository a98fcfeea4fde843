package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// This file finds the position at which a stream continues an export.

// findStreamBoundary returns the table's stream at the exported time, and the sequence number up to which the
// export has its records. That number separates the records of every stream, so it also serves for other
// tables that are exported at the same time. Both are nil if the table had no stream, or if the backup's
// copy of the catalog or the streams is damaged, which must not prevent an export of undamaged items.
func (j *job) findStreamBoundary(ctx context.Context) (streamARN, sequenceNumber *string, err error) {
	view, err := j.openView(ctx)
	var saved *catalog.Table
	if err == nil {
		saved, err = ReadSavedValue[catalog.Table](ctx, view, keys.TableDescriptor(j.operation.Source.Name))
	}
	if err == nil && (saved == nil || saved.ID != j.operation.Source.ID || saved.Stream == nil) {
		return nil, nil, nil
	}
	// With the shard events, the number is not below the opening of a stream that has no record yet.
	var version kv.Version
	for _, keyRange := range []kv.Range{keys.StreamRange(), keys.ShardEventRange()} {
		if err == nil {
			var boundary kv.Version
			boundary, err = view.FindBoundary(ctx, keyRange, stream.GetKeyVersion)
			version = max(version, boundary)
		}
	}
	if errors.Is(err, archive.ErrDamaged) {
		j.config.Logger.Warn("an export's manifest names no stream position", "id", j.operation.ID, "error", err)
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	arn := j.operation.Export.TableARN + "/stream/" + saved.LatestStreamLabel
	return &arn, new(stream.GetLastPosition(version).String()), nil
}

// AlignIteratorStart returns the start of an AT_TIMESTAMP iterator that misses no record which an export at the
// same time lacks. An export has the commits before a whole second, but a record has the time of its evaluation.
// start is unchanged if the table has no export of that time or a later one, and cannot be exported.
func AlignIteratorStart(
	ctx context.Context, transaction *kv.Transaction, descriptor *stream.Descriptor, start stream.IteratorStart,
) (stream.IteratorStart, error) {
	if start.Type != stream.AtTimestamp {
		return start, nil
	}
	setting, err := ReadSetting(ctx, transaction, &catalog.Table{Name: descriptor.TableName, ID: descriptor.TableID})
	second := archive.GetSecond(start.Timestamp)
	if err != nil || (setting == nil && int64(second) > descriptor.LatestExportTime) {
		return start, err
	}
	version, err := capture.ReadBoundary(ctx, transaction, second)
	if err != nil {
		return start, err
	}
	// After a reset the boundary is that of the second's last pass, but the caller may mean an earlier one.
	resets, err := metadata.ListClockResets(ctx, transaction)
	resets = slices.DeleteFunc(resets, func(reset kv.ClockReset) bool {
		return int64(second) < reset.TimeMicros/1e6 || reset.PreviousTimeMicros/1e6 < int64(second)
	})
	// An export from before a reset lacks the writes after it, although their times are earlier.
	if err == nil && len(resets) > 0 && int64(second) <= descriptor.LatestExportTime {
		start.IncludedVersion, err = descriptor.FindRetainedReset(ctx, transaction, resets)
	}
	if version == 0 || len(resets) > 0 || err != nil {
		start.Timestamp = second.Time().Add(-kv.MaxCommitDelay) // No earlier write can commit in that second.
		return start, err
	}
	// The search by time remains, for the earlier commits of an API node with a fast clock.
	start.IncludedVersion, start.IsExportBoundary = version+1, true
	return start, nil
}
