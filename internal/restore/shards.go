package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// This file keeps one invariant: a shard id that a consumer may have finished gains no record.

const (
	// A running source saves each second, also without commits.
	sourceIdleTimeout  time.Duration = 3 * time.Second
	sourcePollInterval time.Duration = 500 * time.Millisecond
)

// changeFunction runs body in a transaction on the restored store.
type changeFunction = func(body func(*kv.Transaction) error) error

// closeRestoredShards calls stream.CloseRestoredShards for each table with a stream, and returns all tables.
func closeRestoredShards(
	ctx context.Context, store kv.Store, restoredAt time.Duration, undone []stream.UndoneRange, change changeFunction,
) ([]catalog.Table, error) {
	tables, err := jobs.ListResults[catalog.Table](ctx, store, keys.TableDescriptor(""))
	for i := 0; i < len(tables) && err == nil; i++ {
		if tables[i].Stream != nil {
			err = change(func(transaction *kv.Transaction) error {
				return stream.CloseRestoredShards(ctx, transaction, &tables[i], restoredAt, undone)
			})
		}
	}
	return tables, err
}

// listUndoneRanges divides the versions between the restored state and firstVersion
// by the cluster that may have issued them: the source, and then each earlier restore.
func (p *Plan) listUndoneRanges(firstVersion kv.Version) []stream.UndoneRange {
	keptVersion := p.view.GetVersion()
	ranges := []stream.UndoneRange{{Min: keptVersion + 1, Max: firstVersion - 1}}
	compareFirstVersions := func(a, b archive.RestoreVersions) int { return cmp.Compare(a.FirstVersion, b.FirstVersion) }
	for _, other := range slices.SortedFunc(slices.Values(p.otherRestores), compareFirstVersions) {
		if keptVersion < other.FirstVersion && other.FirstVersion < firstVersion {
			undone := stream.UndoneRange{Min: other.FirstVersion, Max: firstVersion - 1}
			if other.KeptVersion < keptVersion {
				undone.SharedVersion = other.KeptVersion
			}
			ranges = append(ranges, undone)
		}
	}
	return ranges
}

// sourceProgress is the latest time of the source's newest chain, as of readTime.
type sourceProgress struct {
	latestTime archive.Second
	readTime   time.Time
}

func findSourceProgress(chains []archive.FoundChain, source string) sourceProgress {
	progress := sourceProgress{readTime: time.Now()}
	for _, chain := range chains {
		if archive.GetOwnerID(chain.Source) == archive.GetOwnerID(source) {
			progress.latestTime = chain.LatestTime
		}
	}
	return progress
}

// isSourceRunning reports whether the source still extends its backup. A wrong false can only cause duplicates.
func (p *Plan) isSourceRunning(ctx context.Context) bool {
	baseline := p.sourceProgress
	for isFirstRead := true; ; isFirstRead = false {
		chains, err := archive.FindChains(ctx, p.config.Location)
		current := findSourceProgress(chains, p.Point.Chain.Source)
		switch {
		case err != nil:
			return false
		case current.latestTime > baseline.latestTime && !isFirstRead:
			return true
		case current.latestTime > baseline.latestTime:
			baseline = current // The source may have stopped since the plan was made.
		}
		if time.Since(baseline.readTime) >= sourceIdleTimeout || !wait.Sleep(ctx, sourcePollInterval) {
			return false
		}
	}
}

// recordRestore stores this restore in the location, unless it is a rehearsal: the consumers of a
// running source stay there. It returns the versions at which other restores have closed
// shards that have more records in this one.
func (p *Plan) recordRestore(ctx context.Context, store kv.Store, firstVersion kv.Version) (cuts []stream.VersionRange, err error) {
	const consequence = "; after a second restore to a later time, reopen the shards that consumers finished on the first"
	source := getSource(p.Point.Chain)
	own := archive.RestoreRecord{
		ChainID: p.Point.Chain.ID, Time: p.Point.Time, MinVersion: p.view.GetVersion(), MaxVersion: p.view.GetMaxVersion(),
	}
	at, err := store.GetReadVersion(ctx)
	if err != nil {
		return nil, err
	}
	versions := archive.RestoreVersions{
		KeptVersion: own.MinVersion, FirstVersion: firstVersion, ClockOffset: int64(at.Version) - time.Now().UnixMicro(),
	}
	if p.isSourceRunning(ctx) {
		p.config.Logger.Warn("the source is still running, so this restore counts as a rehearsal, and is not recorded" + consequence)
	} else if err := cmp.Or(
		archive.WriteRestoreRecord(ctx, p.config.Location, source, own),
		archive.WriteRestoreVersions(ctx, p.config.Location, source, versions),
	); err != nil {
		p.config.Logger.Warn("this restore cannot be recorded in the location"+consequence, "error", err)
	}
	records, err := archive.ListRestoreRecords(ctx, p.config.Location, source)
	if errors.Is(err, fs.ErrPermission) {
		p.config.Logger.Warn("the location's records of restores cannot be listed"+consequence, "error", err)
		return nil, nil
	}
	for _, record := range records {
		if record.MinVersion < own.MaxVersion && (record.ChainID != own.ChainID || record.Time < own.Time) {
			cuts = append(cuts, stream.VersionRange{Min: record.MinVersion, Max: record.MaxVersion})
		}
	}
	return cuts, err
}

// renameCutShards calls recordRestore, and then stream.RenameShards for each stream, enabled or not.
func (p *Plan) renameCutShards(ctx context.Context, store kv.Store, restoredAt time.Duration, change changeFunction) error {
	cuts, err := p.recordRestore(ctx, store, kv.Version(restoredAt/time.Microsecond))
	if err != nil || len(cuts) == 0 {
		return err
	}
	streams, err := jobs.ListResults[stream.Descriptor](ctx, store, keys.StreamDescriptorPrefix(""))
	for i := 0; i < len(streams) && err == nil; i++ {
		var isRenamed bool
		err = change(func(transaction *kv.Transaction) (err error) {
			isRenamed, err = stream.RenameShards(ctx, transaction, streams[i].TableName, streams[i].FormatLabel(), cuts, restoredAt)
			return err
		})
		if err == nil && isRenamed {
			p.config.Logger.Warn("shards have more records than in an earlier restore, so they get new ids, and consumers read them again",
				"table", streams[i].TableName)
		}
	}
	return err
}
