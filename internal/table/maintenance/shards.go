package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// The short window detects a steep overload quickly. The long one has enough
// samples to detect a slight one.
const (
	shortLoadWindow = 2 * time.Second
	longLoadWindow  = 30 * time.Second
)

// loadMonitor reads the streams' load samples and splits overloaded shards.
type loadMonitor struct {
	runner *Runner
	// readThrough is the newest version whose samples were read, or 0 at the start.
	readThrough kv.Version
	// A window starts before its first version is requested, so that a pause of
	// this node can only make a rate seem lower.
	shortWindowStart, longWindowStart time.Time
	longWindowRecords                 map[uint32][]stream.SampledRecord
}

func (m *loadMonitor) splitShards(ctx context.Context, _ kv.ReadVersion, tables []*catalog.Table) error {
	store, requestTime := m.runner.Store, time.Now()
	at, err := store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	shortWindow, longWindow := time.Since(m.shortWindowStart), time.Since(m.longWindowStart)
	records, err := stream.ReadLoadSamples(ctx, store, m.readThrough, at.Version)
	if err == nil && len(records) > 0 {
		err = m.runner.commitCleanup(ctx, kv.ClearRange(stream.GetLoadSampleRange(m.readThrough, at.Version)).WithoutConflict())
	}
	if err != nil {
		return err
	}
	// The first samples predate this coordinator, so their window is unknown.
	isFirstRead := m.longWindowRecords == nil
	m.readThrough, m.shortWindowStart = at.Version, requestTime
	for _, table := range tables {
		if table.Stream == nil || isFirstRead {
			continue
		}
		id, shardStarts := table.Stream.ID, table.Stream.ShardStarts
		m.longWindowRecords[id] = append(m.longWindowRecords[id], records[id]...)
		newStarts := stream.PlanSplits(shardStarts, records[id], shortWindow)
		if len(newStarts) == 0 && longWindow >= longLoadWindow {
			newStarts = stream.PlanSplits(shardStarts, m.longWindowRecords[id], longWindow)
		}
		if len(newStarts) > 0 {
			err = errors.Join(err, ignoreDropped(m.runner.applySplits(ctx, table, newStarts)))
		}
	}
	if isFirstRead || longWindow >= longLoadWindow {
		m.longWindowStart, m.longWindowRecords = requestTime, map[uint32][]stream.SampledRecord{}
	}
	return err
}

// applySplits makes all splits of one stream in one descriptor change, unless
// its shards have changed since planned was read.
func (r *Runner) applySplits(ctx context.Context, planned *catalog.Table, newStarts []uint16) error {
	shardCount := len(planned.Stream.ShardStarts) + len(newStarts)
	// The hint comes first, because a range moves at no cost while it is empty.
	// Unlike index buckets, children start on their parent's nodes, so they need not wait for the moves.
	r.requestSplits(ctx, stream.ListSplitKeys(planned.Stream.ID, shardCount))
	var isCurrent bool
	err := r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(ctx, transaction, planned.Name)
		isCurrent = err == nil && table.Stream != nil && table.Stream.ID == planned.Stream.ID &&
			slices.Equal(table.Stream.ShardStarts, planned.Stream.ShardStarts)
		if !isCurrent {
			return err
		}
		if err := stream.Split(ctx, transaction, table, newStarts); err != nil {
			return err
		}
		return catalog.Write(transaction, table)
	})
	if err == nil && isCurrent {
		r.Logger.Info("split stream shards", "table", planned.Name, "open_shards", shardCount)
	}
	return err
}

func (r *Runner) rollOverShards(ctx context.Context, _ kv.ReadVersion, tables []*catalog.Table) (err error) {
	for _, table := range tables {
		if table.Stream != nil {
			err = errors.Join(err, r.runCleanup(ctx, func(transaction *kv.Transaction) error {
				return stream.RollOver(ctx, transaction, table, r.ShardMaxAge)
			}))
		}
	}
	return err
}

// newIncarnationTask returns a task that calls rollOverShards once in each new
// incarnation. Until then, a consumer that finished an undone shard gets no records.
func (r *Runner) newIncarnationTask() func(context.Context, kv.ReadVersion, []*catalog.Table) error {
	var handledNumber kv.Version
	return func(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error {
		incarnations, err := r.Store.ListIncarnations(ctx, at.Version)
		if number := kv.GetIncarnationNumber(incarnations); err == nil && number != handledNumber {
			err = r.rollOverShards(ctx, at, tables)
			if err == nil {
				handledNumber = number
			}
		}
		return err
	}
}
