package restore

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// completeRestore accounts for what the source did after the restored second, and then lets the
// cluster serve. Every part must have finished. Its steps may be repeated, by any process.
func (p *Plan) completeRestore(ctx context.Context, cluster Cluster) error {
	change := func(body func(*kv.Transaction) error) error {
		return jobs.RunTransaction(ctx, cluster, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			switch progress, err := metadata.ReadValue[Progress](ctx, transaction, keys.RestoreProgress()); {
			case err != nil:
				return err
			case progress.IsComplete:
				return jobs.ErrLeaseLost
			default:
				return body(transaction)
			}
		})
	}
	firstVersion, err := cluster.GetFirstVersion(ctx)
	if err != nil {
		return err
	}
	restoredAt := time.Duration(firstVersion) * time.Microsecond
	tables, err := closeRestoredShards(ctx, cluster, restoredAt, p.listUndoneRanges(firstVersion), change)
	if err == nil {
		err = p.renameCutShards(ctx, cluster, restoredAt, change)
	}
	if err == nil {
		err = p.recordPossibleExports(ctx, cluster, change)
	}
	if err == nil {
		err = backup.AddLaterBackups(ctx, cluster, p.config.Location, func(manifest backup.Manifest) bool { return p.isFromSource(manifest, tables) }, change)
	}
	if err != nil {
		return err
	}
	return change(func(transaction *kv.Transaction) error {
		progress, err := metadata.ReadValue[Progress](ctx, transaction, keys.RestoreProgress())
		if err != nil {
			return err
		}
		// The new cluster's time is that of its own clocks, even if the source's time was ahead.
		reset := kv.ClockReset{
			Version: firstVersion, TimeMicros: transaction.At.WallTime.UnixMicro(),
			PreviousTimeMicros: p.Point.Time.Time().UnixMicro(),
		}
		if reset.IsSignificant() {
			if err := metadata.WriteClockResets(transaction, reset); err != nil {
				return err
			}
		}
		progress.IsComplete = true
		return metadata.WriteValue(transaction, keys.RestoreProgress(), progress)
	})
}

// recordPossibleExports assumes that the source later exported the restored second of each table that allowed it.
// That matters only if the second is ahead of this cluster's time, so that new writes have earlier times than the export.
func (p *Plan) recordPossibleExports(ctx context.Context, store kv.Store, change changeFunction) error {
	at, err := store.GetReadVersion(ctx)
	if err != nil || !at.WallTime.Before(p.Point.Time.Time()) {
		return err
	}
	settings, err := jobs.ListResults[backup.Setting](ctx, store, keys.RecoverySettingPrefix(""))
	for i := 0; i < len(settings) && err == nil; i++ {
		err = change(func(transaction *kv.Transaction) error {
			table := &catalog.Table{Name: settings[i].TableName, ID: settings[i].TableID}
			return stream.RecordExport(ctx, transaction, table, int64(p.Point.Time))
		})
	}
	return err
}

// isFromSource keeps the backups of another cluster in a shared location from this one's callers.
func (p *Plan) isFromSource(manifest backup.Manifest, restoredTables []catalog.Table) bool {
	if manifest.Source != "" {
		return archive.GetOwnerID(manifest.Source) == archive.GetOwnerID(p.Point.Chain.Source)
	}
	return !p.isLocationShared || slices.ContainsFunc(restoredTables, func(table catalog.Table) bool { return table.UUID == manifest.Table.UUID })
}
