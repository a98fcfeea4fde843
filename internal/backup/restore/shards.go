package restore

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// This file keeps one invariant: a shard id that a consumer may have finished gains no record.

// changeFunction runs body in a transaction on the restored store.
type changeFunction = func(body func(*kv.Transaction) error) error

// closeRestoredShards calls stream.CloseRestoredShards for each table with a stream, and returns all tables.
func closeRestoredShards(ctx context.Context, store kv.Store, restoredAt time.Duration, change changeFunction) ([]catalog.Table, error) {
	tables, err := jobs.ListResults[catalog.Table](ctx, store, keys.TableDescriptor(""))
	for i := 0; i < len(tables) && err == nil; i++ {
		if tables[i].Stream != nil {
			err = change(func(transaction *kv.Transaction) error {
				return stream.CloseRestoredShards(ctx, transaction, &tables[i], restoredAt)
			})
		}
	}
	return tables, err
}

// recordRestore stores this restore in the location, and returns the versions at which
// other restores have closed shards that have more records in this one.
//
// Without the location's records, it returns all versions: a consumer then gets duplicates, never a gap.
func (p *Plan) recordRestore(ctx context.Context) (cuts []stream.VersionRange) {
	source := getSource(p.Point.Chain)
	own := archive.RestoreRecord{
		ChainID: p.Point.Chain.ID, Time: p.Point.Time, MinVersion: p.view.GetVersion(), MaxVersion: p.view.GetMaxVersion(),
	}
	var records []archive.RestoreRecord
	err := archive.WriteRestoreRecord(ctx, p.config.Location, source, own)
	if err == nil {
		records, err = archive.ListRestoreRecords(ctx, p.config.Location, source)
	}
	if err != nil {
		p.config.Logger.Warn("the location cannot record this restore, so every stream shard gets a new id, and consumers read it again", "error", err)
		return []stream.VersionRange{{Max: own.MaxVersion}}
	}
	for _, record := range records {
		if record.MinVersion < own.MaxVersion && (record.ChainID != own.ChainID || record.Time < own.Time) {
			cuts = append(cuts, stream.VersionRange{Min: record.MinVersion, Max: record.MaxVersion})
		}
	}
	return cuts
}

// renameCutShards calls stream.RenameShards for each stream, enabled or not.
func renameCutShards(ctx context.Context, store kv.Store, cuts []stream.VersionRange, restoredAt time.Duration, change changeFunction) error {
	if len(cuts) == 0 {
		return nil
	}
	streams, err := jobs.ListResults[stream.Descriptor](ctx, store, keys.StreamDescriptorPrefix(""))
	for i := 0; i < len(streams) && err == nil; i++ {
		err = change(func(transaction *kv.Transaction) error {
			return stream.RenameShards(ctx, transaction, streams[i].TableName, streams[i].FormatLabel(), cuts, restoredAt)
		})
	}
	return err
}
