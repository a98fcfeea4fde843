package importer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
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
	// checkpointInterval bounds the work that a crash repeats, and the age of the reported progress.
	checkpointInterval = time.Second
	// A bucket that fails for maxSourceOutage, with no progress in between, fails the import.
	maxSourceOutage = 5 * time.Minute

	codeSourceUnavailable = "SourceUnavailable"
	codeAccessDenied      = "AccessDenied"
)

// Config holds a Runner's dependencies.
type Config struct {
	Store     kv.Store
	Buckets   blob.Buckets
	ChunkSize record.ChunkSize
	Logger    *slog.Logger
}

// Runner does this node's share of all imports.
type Runner struct {
	*jobs.Pool[jobState]
	config Config
}

// NewRunner returns a Runner. It starts no goroutine; see Run.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config}
	r.Pool = jobs.NewPool(jobs.Config[jobState]{
		Store: config.Store, Prefix: keys.ImportJobPrefix(""), Concurrency: maxConcurrentJobs,
		Logger: config.Logger.With("job", "import"), Work: r.runJob,
	})
	return r
}

// jobState is a stored job. One with neither File nor Remaining lists the files, and
// queues a job for each.
type jobState struct {
	ImportID string
	// File is the file to load or compare, and DoneCount the number of its records that are done.
	// In the job that lists the files, DoneCount and LastName are those of the queued files.
	File      *source.File `json:",omitempty"`
	DoneCount int64        `json:",omitempty"`
	LastName  string       `json:",omitempty"`
	// Remaining is the keys that have yet to be counted.
	Remaining *kv.Range `json:",omitempty"`
	// FailingSince is the store time of the first of the bucket's consecutive failures, or 0.
	FailingSince time.Duration `json:",omitempty"`
}

// job is one run of a claimed job.
type job struct {
	*Runner
	claim *jobs.Claim[jobState]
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

func (r *Runner) runJob(ctx context.Context, claim *jobs.Claim[jobState]) error {
	j := &job{Runner: r, claim: claim}
	err := j.work(ctx)
	failure, isFinal := errors.AsType[*source.Error](err)
	_, isOutage := errors.AsType[sourceOutage](err)
	switch {
	case ctx.Err() != nil:
		return err
	case isFinal || errors.Is(err, catalog.ErrTableNotFound):
		return j.abortImport(ctx, failure)
	case isOutage:
		return j.reportOutage(ctx, err)
	}
	return err
}

func (j *job) work(ctx context.Context) error {
	err := jobs.RunTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		if j.record, err = j.readRecord(ctx, transaction); err == nil {
			j.table, err = load.ReadCreatingTable(ctx, transaction, j.record.TableName, j.record.TableID)
		}
		return err
	})
	switch state := j.claim.State; {
	case err != nil:
		return err
	case state.Remaining != nil:
		return j.countItems(ctx)
	case state.File != nil:
		return j.processFile(ctx)
	}
	return j.queueFiles(ctx)
}

func (j *job) readRecord(ctx context.Context, transaction *kv.Transaction) (*Record, error) {
	stored, err := ReadRecord(ctx, transaction, j.claim.State.ImportID)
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
		if j.claim.State.FailingSince != 0 {
			stored.Failure = nil
		}
		if err := change(transaction, stored); err != nil || !isLast {
			return err
		}
		return stored.finishJob(ctx, transaction)
	})
	if isLast {
		return j.claim.Finish(ctx, body)
	}
	state.FailingSince = 0
	return j.claim.Save(ctx, state, body)
}

// abortImport takes a nil failure if the table is gone.
func (j *job) abortImport(ctx context.Context, failure *source.Error) error {
	return j.claim.Finish(ctx, j.changeRecord(ctx, func(transaction *kv.Transaction, stored *Record) error {
		return stored.abort(ctx, transaction, failure)
	}))
}

// reportOutage shows cause in the record while the job is retried, and returns it.
func (j *job) reportOutage(ctx context.Context, cause error) error {
	failure := &source.Error{Code: codeSourceUnavailable, Message: cause.Error()}
	var duration time.Duration
	err := j.claim.Change(ctx, func(transaction *kv.Transaction, state *jobState) error {
		if state.FailingSince == 0 {
			state.FailingSince = transaction.At.StoreTime
		}
		duration = transaction.At.StoreTime - state.FailingSince
		return j.changeRecord(ctx, func(_ *kv.Transaction, stored *Record) error {
			stored.setFailure(failure)
			return nil
		})(transaction)
	})
	if err == nil && duration >= maxSourceOutage {
		return j.abortImport(ctx, failure)
	}
	return errors.Join(cause, err)
}

func (j *job) openBucket() (blob.Location, error) {
	return j.config.Buckets.Resolve(j.record.Request.S3BucketSource.S3Bucket)
}
