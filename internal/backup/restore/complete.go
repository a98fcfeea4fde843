package restore

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// completeRestore accounts for what the source did after the restored second, and then lets the
// cluster serve. Every part must have finished. Its steps may be repeated, by any process.
func (p *Plan) completeRestore(ctx context.Context, cluster Cluster) error {
	change := func(body func(*kv.Transaction) error) error {
		return jobs.RunTransaction(ctx, cluster, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			switch progress, err := catalog.ReadValue[Progress](ctx, transaction, keys.RestoreProgress()); {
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
	tables, err := closeRestoredShards(ctx, cluster, restoredAt, change)
	if err == nil {
		err = renameCutShards(ctx, cluster, p.recordRestore(ctx), restoredAt, change)
	}
	if err == nil {
		err = backup.AdoptBackups(ctx, cluster, p.config.Location, func(manifest backup.Manifest) bool { return p.isFromSource(manifest, tables) }, change)
	}
	if err != nil {
		return err
	}
	return change(func(transaction *kv.Transaction) error {
		progress, err := catalog.ReadValue[Progress](ctx, transaction, keys.RestoreProgress())
		if err != nil {
			return err
		}
		// The new cluster's time is that of its own clocks, even if the source's time was ahead.
		reset := kv.ClockReset{
			Version: firstVersion, TimeMicros: transaction.At.WallTime.UnixMicro(),
			PreviousTimeMicros: p.Point.Time.Time().UnixMicro(),
		}
		if reset.IsSignificant() {
			if err := catalog.WriteClockResets(transaction, reset); err != nil {
				return err
			}
		}
		progress.IsComplete = true
		return catalog.WriteValue(transaction, keys.RestoreProgress(), progress)
	})
}

// isFromSource keeps the backups of another cluster in a shared location from this one's callers.
func (p *Plan) isFromSource(manifest backup.Manifest, restoredTables []catalog.Table) bool {
	if manifest.Source != "" {
		return archive.GetOwnerID(manifest.Source) == archive.GetOwnerID(p.Point.Chain.Source)
	}
	return !p.isLocationShared || slices.ContainsFunc(restoredTables, func(table catalog.Table) bool { return table.UUID == manifest.Table.UUID })
}
