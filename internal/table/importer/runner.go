package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const (
	maxConcurrentJobs = 4

	codeInternal     = "InternalServerError"
	codeAccessDenied = "AccessDenied"
)

// Config holds a Runner's dependencies.
type Config struct {
	Store     kv.Store
	Merger    *bulk.Merger
	Buckets   blob.Buckets
	ChunkSize record.ChunkSize
	Logger    *slog.Logger
}

// Runner does this node's share of all imports.
type Runner struct {
	*jobs.Pool[jobState]
	config     Config
	rowBuffers sync.Pool // of *bulk.Rows
}

// NewRunner returns a Runner. It starts no goroutine; see Run.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, rowBuffers: sync.Pool{New: func() any { return new(bulk.Rows) }}}
	r.Pool = jobs.NewPool(jobs.Config[jobState]{
		Store: config.Store, Prefix: keys.ImportJobPrefix(""), Concurrency: maxConcurrentJobs, HasPhases: true,
		Logger: config.Logger.With("job", "import"), Work: r.runJob, Fail: r.failImport, ReadProgressTime: readProgressTime,
	})
	return r
}

// jobState is a stored job. Outside the merge phase, one without a File lists the files,
// and queues a job for each.
type jobState struct {
	ImportID string
	// File is the file to load or search, and DoneCount the number of its records that are done.
	// In the job that lists the files, DoneCount and LastName are those of the queued files.
	File      *source.File `json:",omitempty"`
	DoneCount int64        `json:",omitempty"`
	LastName  string       `json:",omitempty"`
}

// job is one run of a claimed job.
type job struct {
	*Runner
	lease *jobs.Lease[jobState]
	// record is as it was when the run began.
	record *Record
	table  *catalog.Table
}

// sourceOutage is a failure to read the bucket, which may pass.
type sourceOutage struct{ error }

// markOutage wraps an error from a bucket or from package source.
func markOutage(err error) error {
	if _, isFinal := errors.AsType[*source.Error](err); err == nil || isFinal {
		return err
	}
	return sourceOutage{err}
}

func (r *Runner) runJob(ctx context.Context, lease *jobs.Lease[jobState]) error {
	j := &job{Runner: r, lease: lease}
	err := j.work(ctx)
	_, isFinal := errors.AsType[*source.Error](err)
	_, isOutage := errors.AsType[sourceOutage](err)
	switch {
	case ctx.Err() != nil:
		return err
	case isFinal || errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, kv.ErrRangesReverted):
		return r.failImport(ctx, lease, err)
	case isOutage:
		return errors.Join(err, j.reportOutage(ctx, err))
	}
	return err
}

func (j *job) work(ctx context.Context) error {
	err := jobs.RunTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		j.record, err = j.readRecord(ctx, transaction)
		return err
	})
	if err != nil {
		return err
	}
	err = load.RunWhileCreating(ctx, j.config.Store, j.record.TableName, j.record.TableID, j.runPhase)
	if duplicate, isDuplicate := errors.AsType[*bulk.DuplicateKeyError](err); isDuplicate {
		return j.lease.Finish(ctx, j.changeRecord(ctx, func(transaction *kv.Transaction, stored *Record) error {
			stored.DuplicateKey = duplicate.Key
			return stored.startPhase(transaction, phaseLocate)
		}))
	}
	if !errors.Is(err, load.ErrNotStarted) {
		return err
	}
	return j.lease.Finish(ctx, j.changeRecord(ctx, func(transaction *kv.Transaction, stored *Record) error {
		return stored.restartLoad(ctx, transaction)
	}))
}

func (j *job) runPhase(ctx context.Context, table *catalog.Table) error {
	j.table = table
	switch {
	case j.record.Phase == phaseMerge:
		return j.mergeRuns(ctx)
	case j.lease.State.File != nil:
		return j.processFile(ctx)
	}
	return j.queueFiles(ctx)
}

func (j *job) mergeRuns(ctx context.Context) error {
	err := j.config.Merger.Merge(ctx, j.table.ID, func(itemCount int64) error {
		return j.saveProgress(ctx, j.lease.State, false, func(_ *kv.Transaction, stored *Record) error {
			stored.StoredItemCount = itemCount
			return nil
		})
	})
	if err != nil {
		return err
	}
	return j.saveProgress(ctx, j.lease.State, true, func(*kv.Transaction, *Record) error { return nil })
}

func (j *job) readRecord(ctx context.Context, transaction *kv.Transaction) (*Record, error) {
	stored, err := ReadRecord(ctx, transaction, j.lease.State.ImportID)
	if err == nil && stored == nil {
		err = jobs.ErrLeaseLost
	}
	return stored, err
}

// changeRecord returns a transaction body that applies change to the import's record.
func (j *job) changeRecord(ctx context.Context, change func(*kv.Transaction, *Record) error) func(*kv.Transaction) error {
	return func(transaction *kv.Transaction) error {
		stored, err := j.readRecord(ctx, transaction)
		if err != nil {
			return err
		}
		if err := change(transaction, stored); err != nil {
			return err
		}
		return stored.write(transaction)
	}
}

// saveProgress stores state, or else finishes the job if isLast is set, atomically with
// change to the record. So the record counts each piece of work once.
func (j *job) saveProgress(ctx context.Context, state jobState, isLast bool, change func(*kv.Transaction, *Record) error) error {
	body := j.changeRecord(ctx, func(transaction *kv.Transaction, stored *Record) error {
		stored.ProgressTime = transaction.At.StoreTime
		if j.lease.IsFailing {
			stored.Failure = nil
		}
		if err := change(transaction, stored); err != nil || !isLast {
			return err
		}
		return stored.finishJob(ctx, transaction)
	})
	if isLast {
		return j.lease.Finish(ctx, body)
	}
	return j.lease.Save(ctx, state, body)
}

func readProgressTime(ctx context.Context, transaction *kv.Transaction, state jobState) (time.Duration, error) {
	stored, err := ReadRecord(ctx, transaction, state.ImportID)
	if stored == nil {
		return 0, err
	}
	return stored.ProgressTime, nil
}

// describeFailure returns what DescribeImport shows of cause.
func describeFailure(cause error) *source.Error {
	if failure, isFinal := errors.AsType[*source.Error](cause); isFinal {
		return failure
	}
	if _, isOutage := errors.AsType[sourceOutage](cause); isOutage {
		return &source.Error{Code: source.CodeUnavailable, Message: cause.Error()}
	}
	return &source.Error{Code: codeInternal, Message: cause.Error()}
}

// failImport ends the import of lease's job. It is a cancellation if the table is gone.
func (r *Runner) failImport(ctx context.Context, lease *jobs.Lease[jobState], cause error) error {
	if errors.Is(cause, jobs.ErrTooManyCrashes) && lease.State.File != nil {
		cause = fmt.Errorf("%s, after record %d: %w", lease.State.File.Name, lease.State.DoneCount, cause)
	}
	j := &job{Runner: r, lease: lease}
	return lease.Finish(ctx, j.changeRecord(ctx, func(transaction *kv.Transaction, stored *Record) error {
		return stored.abort(ctx, transaction, describeFailure(cause))
	}))
}

// reportOutage shows cause in the record while the job is retried.
func (j *job) reportOutage(ctx context.Context, cause error) error {
	return j.lease.Commit(ctx, j.changeRecord(ctx, func(_ *kv.Transaction, stored *Record) error {
		stored.setFailure(describeFailure(cause))
		return nil
	}))
}

func (j *job) openBucket() (blob.Location, error) {
	return j.config.Buckets.Resolve(j.record.Request.S3BucketSource.S3Bucket)
}
