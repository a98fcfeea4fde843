package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// DefaultRetention is the default of Options.Retention.
const DefaultRetention = 7 * 24 * time.Hour

const (
	jobsPerNode      = 4
	maxFailureLength = 1000
)

// Options is the operator's configuration of backups.
type Options struct {
	Location blob.Location
	Feed     kv.ChangeFeed
	// ClusterID is the one in the certificates. A copy of a cluster differs from the original only in it.
	ClusterID string
	// Retention is the least time for which the store stays restorable. A table's recovery period can extend it.
	Retention time.Duration
	// IsOnDemand runs the continuous backup only while a table or an on-demand backup needs it.
	IsOnDemand bool
	// CallPeer passes message to Runner.HandleCall on the API node at address. It may be nil.
	CallPeer func(ctx context.Context, address string, message []byte) (reply []byte, err error)
}

// Config holds a Runner's dependencies.
type Config struct {
	Options
	Store      kv.Store
	Merger     *bulk.Merger
	Buckets    blob.Buckets
	ChunkSize  record.ChunkSize
	ListPeers  func() []string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Runner is one API node's part in the continuous backup and in operations.
type Runner struct {
	config  Config
	capture *capture.Runner
	tasks   *jobs.Pool[task]
}

// task is the state of one job of an operation's current phase.
type task struct {
	Kind    Kind
	ID      string
	Segment int `json:",omitempty"`
	// IsCleanup marks the job of deleteLateFiles, which outlives its operation.
	IsCleanup bool `json:",omitempty"`
	// Cursor is the first key of the segment that is not done. The other fields count what precedes it.
	Cursor    []byte `json:",omitempty"`
	FileCount int    `json:",omitempty"`
	catalog.Usage
}

// NewRunner returns a Runner. It starts no goroutine.
func NewRunner(config Config) *Runner {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	r := &Runner{config: config}
	r.capture = capture.NewRunner(capture.Config{
		ClusterID: config.ClusterID, Store: config.Store, Feed: config.Feed, Location: config.Location,
		Retention: config.Retention, IsOnDemand: config.IsOnDemand, UpdatePolicy: updatePolicy, AuditTableBackups: r.auditBackups,
		ListPeers: config.ListPeers, CallPeer: config.CallPeer, Logger: config.Logger, Registerer: config.Registerer,
	})
	r.tasks = jobs.NewPool(jobs.Config[task]{
		Store: config.Store, Prefix: keys.BackupOperationJobPrefix(""), Concurrency: jobsPerNode, HasPhases: true,
		Logger: config.Logger.With("job", "backup, restore or export"), Work: r.runTask, Fail: r.failOperation, ReadProgressTime: readProgressTime,
	})
	return r
}

// Run works until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	if !r.capture.InitializeState(ctx) {
		return
	}
	var running sync.WaitGroup
	running.Go(func() { r.capture.Run(ctx) })
	r.tasks.Run(ctx)
	running.Wait()
}

// HandleCall serves Options.CallPeer.
func (r *Runner) HandleCall(ctx context.Context, message []byte) (reply []byte, err error) {
	var call markerCall
	if json.Unmarshal(message, &call) == nil && call.MarkerName != "" {
		return r.handleMarkerCall(ctx, call)
	}
	return r.capture.HandleCall(ctx, message)
}

// RequestPoll starts the jobs of a new operation without delay.
func (r *Runner) RequestPoll() { r.tasks.RequestPoll() }

var (
	errChainGone     = errors.New("the backup's location was emptied, or the cluster was restored or copied, while the operation was in progress")
	errTargetDeleted = errors.New("the table was deleted before the restore had finished")
)

// isPermanent reports whether err fails an operation. Any other error is retried, on any node,
// within the limits of jobs.Config.Fail.
func isPermanent(err error) bool {
	for _, permanent := range []error{
		archive.ErrDamaged, corruption.ErrCorrupt, corruption.ErrUnknownVersion, catalog.ErrTableNotFound, errChainGone, errTimeNotSaved, errSourceAbsent,
		kv.ErrRangesReverted,
	} {
		if errors.Is(err, permanent) {
			return true
		}
	}
	return false
}

// job is one lease of a task, with its operation as it was at the start of the lease.
type job struct {
	*Runner
	lease     *jobs.Lease[task]
	operation *Operation
}

func (r *Runner) runTask(ctx context.Context, lease *jobs.Lease[task]) error {
	if lease.State.IsCleanup {
		return r.deleteLateFiles(ctx, lease)
	}
	j := &job{Runner: r, lease: lease}
	var status *capture.Status
	err := jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		j.operation, err = j.readOperation(ctx, transaction)
		if err == nil {
			status, err = capture.ReadStatus(ctx, transaction)
		}
		if err == nil && j.operation.Kind != KindRestore && j.operation.Failure == "" && !j.operation.IsDeleted {
			err = kv.CheckNoReversion(ctx, transaction, j.operation.StartVersion)
		}
		return err
	})
	switch {
	case errors.Is(err, kv.ErrRangesReverted):
		err = j.endRevertedOperation(ctx, status)
	case err != nil:
		return err
	default:
		err = j.runPhase(ctx, status)
	}
	isLeaseLost := errors.Is(err, jobs.ErrLeaseLost) || (err != nil && errors.Is(context.Cause(ctx), jobs.ErrLeaseLost))
	if isLeaseLost && j.operation.isOwnedBy(status) {
		return errors.Join(err, j.repeatCleanup(ctx))
	}
	if errors.Is(err, archive.ErrDamaged) {
		err = cmp.Or(j.checkLocation(ctx, status), err)
	}
	if !isPermanent(err) {
		return err
	}
	return r.failOperation(ctx, lease, err)
}

// failOperation replaces the jobs of lease's operation by one that removes its output. If it
// is that removal which has failed, the operation ends and its files remain.
func (r *Runner) failOperation(ctx context.Context, lease *jobs.Lease[task], cause error) error {
	if lease.State.IsCleanup {
		return lease.Finish(ctx, func(*kv.Transaction) error { return nil })
	}
	needsLogLine := true
	if errors.Is(cause, catalog.ErrTableNotFound) {
		cause, needsLogLine = errTargetDeleted, false
	}
	j := &job{Runner: r, lease: lease}
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		// Only the lease's owner gets here. Without the lease, cause can be a file that the owner has removed.
		if needsLogLine {
			needsLogLine = false
			r.config.Logger.Error("a backup, restore or export failed", "id", lease.State.ID, "error", cause)
		}
		if operation.Failure != "" && !operation.IsDeleted {
			return endOperation(ctx, transaction, operation)
		}
		operation.Failure = fmt.Sprintf("%.*s", maxFailureLength, cause)
		return errors.Join(capture.ReportDamage(ctx, transaction, cause), operation.startPhase(transaction, phaseFinish))
	})
}

func (j *job) runPhase(ctx context.Context, status *capture.Status) error {
	if point := j.operation.Point; point != nil && j.operation.Failure == "" && !j.operation.IsDeleted {
		if !status.HasChain(point.Chain.ID) && !j.operation.isAdoptedBy(status) {
			return errChainGone
		}
		// The prepare phase copies no rows, and runTask checks the location if a file is missing.
		if j.operation.Phase != phasePrepare {
			if err := j.checkLocation(ctx, status); err != nil {
				return err
			}
		}
	}
	if j.operation.isLoadingTarget() {
		return j.loadTarget(ctx, func() error { return j.finishOperation(ctx, status) })
	}
	switch j.operation.Phase {
	case phasePrepare:
		return j.prepareOperation(ctx)
	case phaseChunks:
		return j.copySegment(ctx, keys.ChunkPrefix(j.operation.Source.ID), j.newFileSink())
	case phaseItems:
		return j.copyItems(ctx)
	default:
		return j.finishOperation(ctx, status)
	}
}

// checkLocation is capture.Runner.CheckLocation for the files that the operation reads.
func (j *job) checkLocation(ctx context.Context, status *capture.Status) error {
	if j.operation.Point == nil {
		return j.capture.CheckLocation(ctx, status, manifestPrefix+j.operation.BackupID)
	}
	return j.capture.CheckLocation(ctx, status, archive.GetCheckpointName(j.operation.Point.Chain.ID))
}

// getOutputLocation returns the backup's location for the writes of an operation that has a Point.
func (j *job) getOutputLocation() blob.Location {
	return archive.RequireChain(j.config.Location, j.operation.Point.Chain.ID)
}

// readOperation checks that the job still exists, which implies that the operation is in the job's phase.
func (j *job) readOperation(ctx context.Context, transaction *kv.Transaction) (*Operation, error) {
	if err := j.lease.CheckExists(ctx, transaction); err != nil {
		return nil, err
	}
	return ReadOperation(ctx, transaction, j.lease.State.Kind, j.lease.State.ID)
}

// finishTask deletes the job, in one transaction with a change of the stored operation.
func (j *job) finishTask(ctx context.Context, change func(*kv.Transaction, *Operation) error) error {
	return j.lease.Finish(ctx, func(transaction *kv.Transaction) error {
		operation, err := j.readOperation(ctx, transaction)
		if err != nil {
			return err
		}
		operation.ProgressTime = transaction.At.StoreTime
		return change(transaction, operation)
	})
}

// saveProgress stores the job's state, in one transaction with the writes of body.
func (j *job) saveProgress(ctx context.Context, progress task, body func(*kv.Transaction) error) error {
	return j.lease.Save(ctx, progress, func(transaction *kv.Transaction) error {
		operation, err := j.readOperation(ctx, transaction)
		if err != nil {
			return err
		}
		operation.ProgressTime = transaction.At.StoreTime
		return errors.Join(body(transaction), operation.write(transaction))
	})
}

func readProgressTime(ctx context.Context, transaction *kv.Transaction, state task) (time.Duration, error) {
	operation, err := ReadOperation(ctx, transaction, state.Kind, state.ID)
	if operation == nil {
		return 0, err
	}
	return operation.ProgressTime, nil
}
