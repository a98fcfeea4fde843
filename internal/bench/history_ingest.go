package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
)

const (
	// A share has at most maxPaymentsPerShare rows, which bounds the memory that orders them: 32 bytes each.
	maxPaymentsPerShare = 16 << 20
	// A key space starts with a range for about each historyRangeBytes. A small one starts with up
	// to spreadRangeCount, of at least half of minHistoryRangeBytes.
	historyRangeBytes    = 1 << 30
	minHistoryRangeBytes = 8 << 20
	spreadRangeCount     = 64
	loadPollInterval     = time.Second
	loadReportInterval   = 10 * time.Second
)

// HistoryStore is the store behind the API nodes of a run.
type HistoryStore struct {
	kv.Store
	// WaitForRanges returns once the ranges that were just requested are on their nodes.
	// It is called only if the Store has a Splitter.
	WaitForRanges func(context.Context)
}

// historyPlan is stored with a table that is ready for its loaders.
type historyPlan struct {
	AccountCount, HistoryCount int64
	// ShareCount shares of each key space go to the loaders in turn.
	ShareCount, LoaderCount int
}

// historyLoader is one process's part in ingesting the history.
type historyLoader struct {
	*generator
	store  HistoryStore
	plan   historyPlan
	table  *catalog.Table
	spaces []keySpace
	// These count what this process has written.
	rowCount, byteCount atomic.Int64
}

// IngestHistory fills the payments table for a run with Plan.ReuseHistory, through the store's
// bulk writer. Every generator of config calls it. Generator 0 creates the table, and activates it
// once all have finished. The store records their progress, so a call resumes one that has failed.
func IngestHistory(ctx context.Context, client *wire.Client, store HistoryStore, config Config, progress io.Writer) error {
	config.ReuseHistory, config.RunID = true, "history" // The loaders need no run id.
	if err := config.validate(); err != nil {
		return err
	}
	sharesPerLoader := int(1 + config.HistoryCount/int64(config.GeneratorCount)/maxPaymentsPerShare)
	l := &historyLoader{
		generator: &generator{config: config, client: client, progress: progress, phaseStart: time.Now(), tableNames: config.listTableNames(), data: newDataset(&config.Plan)},
		store:     store,
		plan:      historyPlan{config.AccountCount, config.HistoryCount, sharesPerLoader * config.GeneratorCount, config.GeneratorCount},
	}
	if err := l.findTable(ctx); l.table == nil || err != nil {
		return err
	}
	l.logPhase("Prepared the table and its ranges")
	l.spaces = l.data.listKeySpaces(l.table)
	if err := l.writeShares(ctx); err != nil {
		return err
	}
	l.logPhase(fmt.Sprintf("Ingested %d rows and %.2f GB", l.rowCount.Load(), float64(l.byteCount.Load())/1e9))
	if !l.isLeader() {
		return nil
	}
	return l.activateTable(ctx)
}

func (l *historyLoader) runTransaction(ctx context.Context, body func(*kv.Transaction) error) error {
	return jobs.RunIdempotentTransaction(ctx, l.store, kv.PriorityCleanup, body)
}

// findTable sets l.table to the one that has l.plan, unless the history is complete.
func (l *historyLoader) findTable(ctx context.Context) error {
	for deadline := time.Now().Add(barrierTimeout); ; {
		err := l.runTransaction(ctx, func(transaction *kv.Transaction) error {
			table, err := catalog.Read(ctx, transaction, l.tableNames[paymentsTable])
			if err != nil {
				return err
			}
			plan, err := metadata.ReadValue[historyPlan](ctx, transaction, keys.HistoryLoad(table.ID))
			if plan != nil && *plan == l.plan {
				l.table = table
			}
			return err
		})
		if l.table != nil || (err != nil && !errors.Is(err, catalog.ErrTableNotFound)) {
			return err
		}
		switch isComplete, err := l.hasHistory(ctx); {
		case isComplete || err != nil:
			return err
		case l.isLeader():
			if err := l.prepareTable(ctx); err != nil {
				return err
			}
		case time.Now().After(deadline):
			return fmt.Errorf("generator 0 prepared no table for the same --accounts, --history and --generator-count within %s", barrierTimeout)
		default:
			wait.Sleep(ctx, loadPollInterval)
		}
	}
}

// prepareTable replaces the table by a CREATING one, whose empty ranges are spread over the store.
func (l *historyLoader) prepareTable(ctx context.Context) error {
	if err := l.createPaymentsTable(ctx); err != nil {
		return err
	}
	var table *catalog.Table
	err := l.runTransaction(ctx, func(transaction *kv.Transaction) (err error) {
		table, err = catalog.Read(ctx, transaction, l.tableNames[paymentsTable])
		return err
	})
	created, describeError := l.client.DescribeTable(ctx, l.tableNames[paymentsTable])
	if errors.Is(err, catalog.ErrTableNotFound) || (err == nil && describeError == nil && table.UUID != created.TableID) {
		return errors.New("the API nodes of --endpoints use another store than the one that was given")
	}
	if err := errors.Join(err, describeError); err != nil {
		return err
	}
	if splitter := l.store.GetCapabilities().Splitter; splitter != nil {
		for _, space := range slices.Backward(l.data.listKeySpaces(table)) { // The items need the most ranges.
			if err := splitter.SplitAt(ctx, l.listSplitKeys(table, &space)); err != nil {
				return err
			}
		}
		l.store.WaitForRanges(ctx)
	}
	return l.runTransaction(ctx, func(transaction *kv.Transaction) error {
		current, err := catalog.Read(ctx, transaction, table.Name)
		if err != nil || current.ID != table.ID {
			return cmp.Or(err, catalog.ErrTableNotFound)
		}
		current.IsCreating = true
		return errors.Join(catalog.Write(transaction, current), metadata.WriteValue(transaction, keys.HistoryLoad(table.ID), l.plan))
	})
}

func (l *historyLoader) listSplitKeys(table *catalog.Table, space *keySpace) (splitKeys [][]byte) {
	byteCount := l.plan.HistoryCount * space.bytesPerRow
	// A power of two, so that the boundaries coincide with those of CreateTable.
	rangeCount := 1 << bits.Len64(uint64(max(byteCount/historyRangeBytes*2/3, min(byteCount/minHistoryRangeBytes, spreadRangeCount-1))))
	if space.hashPrefix != nil {
		return keys.SplitPoints(space.hashPrefix, rangeCount)
	}
	encoder := l.data.newHistoryEncoder(table)
	for _, part := range space.divideShare(0, 1, rangeCount) {
		part(func(number int64) bool {
			splitKeys = append(splitKeys, encoder.encodeRow(space, number).Key)
			return false
		})
	}
	return splitKeys
}

func (l *historyLoader) getShareKey(space, share int) []byte {
	return keys.AppendOrdinals(keys.HistoryLoad(l.table.ID), space, share)
}

// readFinishedShares returns the set of their getShareKey.
func (l *historyLoader) readFinishedShares(ctx context.Context) (map[string]bool, error) {
	isFinished := map[string]bool{}
	return isFinished, jobs.VisitRows(ctx, l.store, keys.HistoryLoad(l.table.ID), func(row kv.Row) error {
		isFinished[string(row.Key)] = true
		return nil
	})
}

// writeShares writes those of this loader that are not finished.
func (l *historyLoader) writeShares(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() {
		for previousByteCount := int64(0); wait.Sleep(ctx, loadReportInterval); previousByteCount = l.byteCount.Load() {
			fmt.Fprintf(l.progress, "Ingested %d of about %d rows, at %.0f MB/s\n", l.rowCount.Load(), l.plan.HistoryCount*int64(len(l.spaces))/int64(l.plan.LoaderCount),
				float64(l.byteCount.Load()-previousByteCount)/1e6/loadReportInterval.Seconds())
		}
	})
	isFinished, err := l.readFinishedShares(ctx)
	for step := range l.spaces {
		// The key spaces differ in their cost for the store, so the loaders start with different ones.
		space := (l.config.GeneratorIndex + step) % len(l.spaces)
		for share := l.config.GeneratorIndex; share < l.plan.ShareCount && err == nil; share += l.plan.LoaderCount {
			if !isFinished[string(l.getShareKey(space, share))] {
				err = l.writeShare(ctx, space, share)
			}
		}
	}
	return err
}

func (l *historyLoader) writeShare(ctx context.Context, space, share int) error {
	writers, writerContext := errgroup.WithContext(ctx)
	for _, part := range l.spaces[space].divideShare(share, l.plan.ShareCount, runtime.GOMAXPROCS(0)) {
		writers.Go(func() error { return l.writePart(writerContext, &l.spaces[space], part) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return l.runTransaction(ctx, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Set(l.getShareKey(space, share), []byte{}))
		_, err := load.ReadCreatingTable(ctx, transaction, l.table.Name, l.table.ID)
		return err
	})
}

func (l *historyLoader) writePart(ctx context.Context, space *keySpace, numbers iter.Seq[int64]) error {
	encoder, writer := l.data.newHistoryEncoder(l.table), load.NewWriter(ctx, l.store, l.table)
	defer writer.Close()
	writer.UsesLargeFiles = true
	for number := range numbers {
		row := encoder.encodeRow(space, number)
		if err := writer.AddRow(row.Key, row.Value); err != nil {
			return err
		}
		l.rowCount.Add(1)
		l.byteCount.Add(int64(len(row.Key) + len(row.Value)))
	}
	return writer.Flush()
}

// activateTable waits for all loaders, without a timeout, since a failed one can be started again.
func (l *historyLoader) activateTable(ctx context.Context) error {
	for reportTime := time.Now(); ; wait.Sleep(ctx, loadPollInterval) {
		unfinished, err := l.listUnfinishedLoaders(ctx)
		if err != nil {
			return err
		}
		if len(unfinished) == 0 {
			break
		}
		if time.Since(reportTime) >= loadReportInterval {
			reportTime = time.Now()
			fmt.Fprintf(l.progress, "Waiting for %d generators, such as %v\n", len(unfinished), unfinished[:min(len(unfinished), maxListedDifferences)])
		}
	}
	l.logPhase("Waited for the other generators")
	return l.runTransaction(ctx, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(ctx, transaction, l.table.Name)
		if err != nil || table.ID != l.table.ID {
			return cmp.Or(err, catalog.ErrTableNotFound)
		}
		table.DeletionProtection = true // A run without Plan.ReuseHistory would replace the table.
		return load.Activate(transaction, table)
	})
}

func (l *historyLoader) listUnfinishedLoaders(ctx context.Context) (loaders []int, err error) {
	isFinished, err := l.readFinishedShares(ctx)
	for space := range l.spaces {
		for share := range l.plan.ShareCount {
			if !isFinished[string(l.getShareKey(space, share))] {
				loaders = append(loaders, share%l.plan.LoaderCount)
			}
		}
	}
	slices.Sort(loaders)
	return slices.Compact(loaders), err
}
