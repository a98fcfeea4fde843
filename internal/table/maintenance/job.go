package maintenance

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

type jobKind uint8

// Stored format: the values are in jobs' keys and values.
const (
	// kindCoordinator is the one permanent job, which runs the periodic tasks.
	kindCoordinator jobKind = 0
	// kindBackfill builds an index for one segment of a table.
	kindBackfill jobKind = 1
	// kindSweep deletes the expired items in one bucket of a time-to-live index.
	kindSweep jobKind = 2
	// kindNewBackfill builds the whole index of a small table, and replaces itself by
	// kindBackfill jobs on any other. So it is short, and never waits behind a long job.
	kindNewBackfill jobKind = 3
)

// backfillSegmentCount is the number of jobs that share a backfill.
// Stored format: a job holds only its segment's number.
const backfillSegmentCount = 16

const (
	checkpointInterval = time.Second
	// maxJobRunDuration makes a node release a long job and choose again, so that
	// one large table cannot starve the others.
	maxJobRunDuration = 30 * time.Second
)

// job is the stored state of a unit of work that one node at a time should run.
type job struct {
	Kind      jobKind
	TableName string `json:",omitempty"`
	IndexID   uint32 `json:",omitempty"`
	Segment   uint8  `json:",omitempty"`
	// Cursor is the first key that has not been processed, or nil at the start.
	Cursor []byte `json:",omitempty"`
}

func (j job) buildKey() []byte {
	return keys.Job(j.IndexID, uint8(j.Kind), j.Segment)
}

func (j job) write(transaction *kv.Transaction) error {
	return jobs.Add(transaction, j.buildKey(), j)
}

// ScheduleBackfill queues the job that builds a secondary or time-to-live index.
// transaction must be the one that adds the index to the table's descriptor.
func ScheduleBackfill(transaction *kv.Transaction, tableName string, indexID uint32) error {
	backfill := job{Kind: kindNewBackfill, TableName: tableName, IndexID: indexID}
	return backfill.write(transaction)
}

// processRange calls processBatch, which returns the rest of its range, on the
// part of keyRange after the job's cursor, for up to maxJobRunDuration.
func processRange(ctx context.Context, lease *jobs.Lease[job], keyRange kv.Range, processBatch func(kv.Range) (kv.Range, error)) (isComplete bool, err error) {
	state, startTime := lease.State, time.Now()
	remaining := keyRange.Intersect(kv.Range{Begin: state.Cursor, End: kv.MaxKey})
	for saveTime := startTime; !remaining.IsEmpty() && saveTime.Sub(startTime) < maxJobRunDuration; {
		remaining, err = processBatch(remaining)
		if err == nil && !remaining.IsEmpty() && time.Since(saveTime) >= checkpointInterval {
			state.Cursor, saveTime = remaining.Begin, time.Now()
			err = lease.Save(ctx, state, nil)
		}
		if err != nil {
			return false, err
		}
	}
	return remaining.IsEmpty(), nil
}

// readJobTable returns the descriptor of the job's table at a fresh version.
func (r *Runner) readJobTable(ctx context.Context, claimed job) (*catalog.Table, kv.ReadVersion, error) {
	at, err := r.Store.GetReadVersion(ctx)
	if err != nil {
		return nil, at, err
	}
	// Catalog does not read through r.Store.
	ctx, cancel := context.WithTimeout(ctx, jobs.ReadTimeout)
	defer cancel()
	table, err := r.Catalog.Get(ctx, at, claimed.TableName)
	return table, at, err
}
