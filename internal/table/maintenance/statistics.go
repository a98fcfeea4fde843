package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// A table is counted again, exactly, if its sample shows fewer than recountThreshold items.
// That leaves a margin for the sample's error above the 25,000 items that are always exact.
const recountThreshold int64 = 50_000

// The wait between two measurements of a table is minRefreshInterval plus the
// time that keeps their reads below sampleBytesPerSecond.
const (
	minRefreshInterval   = time.Minute
	sampleBytesPerSecond = 50_000
	// Only maxChargedRowBytes of a sample's rows count. It has more if they compress well, or if the store's
	// estimate lacks them during a load, whose partial count must not stay for long.
	maxChargedRowBytes = 16 << 20
)

// refreshStatistics measures each table whose statistics are due.
func (r *Runner) refreshStatistics(ctx context.Context, at kv.ReadVersion, tables []*catalog.Table) error {
	if len(tables) == 0 {
		return nil
	}
	statisticsKeys := make([][]byte, len(tables))
	for i, table := range tables {
		statisticsKeys[i] = keys.TableStatistics(table.ID)
	}
	values, err := r.Store.Get(ctx, at.Version, statisticsKeys)
	for i, value := range values {
		previous, decodeErr := metadata.DecodeValue[catalog.Statistics](value)
		if decodeErr != nil {
			previous = &catalog.Statistics{}
		}
		if previous.RefreshAt <= at.StoreTime {
			current, measureErr := r.measureTable(ctx, tables[i])
			if measureErr == nil {
				r.requestSplits(ctx, listGrowthSplitKeys(tables[i], tables, previous.UsageByID, current))
			}
			err = errors.Join(err, ignoreDropped(measureErr))
		}
	}
	return err
}

func (r *Runner) measureTable(ctx context.Context, table *catalog.Table) (usageTotals, error) {
	counter := itemCounter{runner: r, table: table}
	total, err := counter.estimateUsage(ctx)
	if err != nil {
		return nil, err
	}
	return total, r.runCleanup(ctx, func(transaction *kv.Transaction) error {
		if current, err := catalog.Read(ctx, transaction, table.Name); err != nil || current.ID != table.ID {
			return err
		}
		refreshAt := transaction.At.StoreTime + minRefreshInterval + time.Duration(counter.readBytes/sampleBytesPerSecond)*time.Second
		statistics := catalog.Statistics{UsageByID: total, MeasuredAt: transaction.At.StoreTime, RefreshAt: refreshAt}
		return metadata.WriteValue(transaction, keys.TableStatistics(table.ID), statistics)
	})
}

// usageTotals is keyed by the id of a table or index.
type usageTotals map[uint32]catalog.Usage

func (t usageTotals) add(id uint32, itemCount, sizeBytes float64) {
	t[id] = catalog.Usage{ItemCount: t[id].ItemCount + int64(math.Round(itemCount)), SizeBytes: t[id].SizeBytes + int64(math.Round(sizeBytes))}
}

func (t usageTotals) addScaled(other usageTotals, factor float64) {
	for id, usage := range other {
		t.add(id, factor*float64(usage.ItemCount), factor*float64(usage.SizeBytes))
	}
}

// itemCounter reads the items of one measurement.
type itemCounter struct {
	runner *Runner
	table  *catalog.Table
	// readBytes includes the chunks of the items, and rowBytes does not.
	readBytes, rowBytes int
}

func (c *itemCounter) estimateUsage(ctx context.Context) (usageTotals, error) {
	// One read settles a small table.
	first := usageTotals{}
	rest, err := c.runner.VisitBatch(ctx, c.table, kv.PrefixRange(keys.ItemPrefix(c.table.ID)), c.newVisitor(first))
	if err != nil || rest.IsEmpty() {
		return first, err
	}
	spans, err := chooseSample(ctx, c.runner.Store, rest)
	if err != nil {
		return nil, err
	}
	total, err := c.countSpans(ctx, spans)
	if c.rowBytes > maxChargedRowBytes {
		c.readBytes = c.readBytes * maxChargedRowBytes / c.rowBytes
	}
	isExact := len(spans) == 1 && spans[0].weight == 1
	if err == nil && !isExact && total[c.table.ID].ItemCount < recountThreshold {
		total, err = c.countSpans(ctx, []sampledSpan{{rest, 1}})
	}
	total.addScaled(first, 1)
	return total, err
}

func (c *itemCounter) countSpans(ctx context.Context, spans []sampledSpan) (total usageTotals, err error) {
	total = usageTotals{}
	for i := 0; i < len(spans) && err == nil; i++ {
		counted := usageTotals{}
		err = c.runner.VisitRange(ctx, c.table, spans[i].Range, c.newVisitor(counted))
		total.addScaled(counted, spans[i].weight)
	}
	return total, err
}

// newVisitor returns a function that adds the items of a batch to totals.
func (c *itemCounter) newVisitor(totals usageTotals) walk.Visitor {
	return func(ctx context.Context, batch *walk.Batch) error {
		items, err := batch.LoadIndexedAttributes(ctx, c.runner.ChunkSize)
		if err != nil {
			return err
		}
		for i := range items {
			size := items[i].Item.Size()
			c.readBytes, c.rowBytes = c.readBytes+size, c.rowBytes+len(batch.Rows[i].Value)
			totals.add(batch.Table.ID, 1, float64(size))
			for _, secondary := range batch.Table.Indexes {
				if projected := index.Project(batch.Table, secondary, items[i].Item); projected != nil {
					totals.add(secondary.ID, 1, float64(projected.Size()))
				}
			}
		}
		return nil
	}
}
