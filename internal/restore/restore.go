// Package restore fills a new cluster from a backup, and verifies backups.
//
// The cluster is created above a first version, which marks it as a restored one from
// its first moment. API nodes serve such a cluster only once its Progress says that the
// restore is complete. The work is a set of jobs in that cluster, so any number of
// processes can share it, and a new one resumes it.
//
// # Streams after a restore
//
// The cluster's shard iterators name its first version, so they have expired on
// any other restore of the backup.
//
// Every open stream shard is closed and gets a child, because a consumer may
// have seen the source close it. The children's numbers skip 4 million, so that
// they follow every shard of the source. Two restores of one backup use the
// same numbers, so a listing after an unknown id compares whole ids, which
// start with their time. Unless its source is running, a restore writes a
// record under restores/, which tells a later one which shards to rename.
//
// # Paused processes
//
// Every bulk write reads a row that the last part sets, so a paused process
// cannot change data in use.
package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const (
	// The files are divided into a part, and a range of the new cluster, for each bytesPerPart.
	bytesPerPart = 4 << 20
	maxPartCount = 256
	pollInterval = 100 * time.Millisecond
	splitTimeout = 10 * time.Second
)

// Cluster is a built-in store.
type Cluster interface {
	kv.Store
	// GetFirstVersion returns 0 unless the cluster was created for a restore.
	GetFirstVersion(ctx context.Context) (kv.Version, error)
	// MarkFilled makes IsFilled true, even if an operator later gives up the range with the Progress.
	MarkFilled(ctx context.Context) error
	IsFilled() bool
}

// Progress describes the restore that created a cluster.
type Progress struct {
	Point archive.Point
	// TokenParts are restored last, so that the time which the others take does not expire them.
	TokenParts []kv.Range `json:",omitempty"`
	// TokenTime is the store time at which they started, and TokenDeadline the
	// wall time until which they are kept at least.
	TokenTime     time.Duration `json:",omitempty"`
	TokenDeadline time.Time     `json:",omitzero"`
	// JobCount parts are queued or running.
	JobCount, PartCount, FinishedPartCount int
	RowCount, ByteCount                    int64
	IsComplete                             bool `json:",omitempty"`
}

// part is the job that restores one key range.
type part struct {
	Remaining           kv.Range
	RowCount, ByteCount int64
}

// ErrIncomplete means that a cluster was created for a restore that has not finished.
var ErrIncomplete = errors.New("the cluster is being restored from a backup; it serves once `lamina restore` has finished")

// CheckComplete returns ErrIncomplete if store must not be used yet.
func CheckComplete(ctx context.Context, store kv.Store) error {
	cluster, isCluster := store.(Cluster)
	if !isCluster {
		return nil
	}
	if firstVersion, err := cluster.GetFirstVersion(ctx); firstVersion == 0 || cluster.IsFilled() {
		return err
	}
	progress, err := ReadProgress(ctx, cluster)
	if err != nil {
		return err
	}
	if progress == nil || !progress.IsComplete {
		return ErrIncomplete
	}
	return cluster.MarkFilled(ctx)
}

// ReadProgress returns nil if no restore has started in store.
func ReadProgress(ctx context.Context, store kv.Store) (progress *Progress, err error) {
	err = jobs.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		progress, err = metadata.ReadValue[Progress](ctx, transaction, keys.RestoreProgress())
		return err
	})
	return progress, err
}

// Restore works until the restore of p into cluster is complete, or fails for good.
// It calls report with the progress of all processes, several times a second.
func (p *Plan) Restore(ctx context.Context, cluster Cluster, report func(*Progress)) (*Progress, error) {
	if err := p.startRestore(ctx, cluster); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop(nil)
	jobStore := jobs.LimitReadDuration(cluster, nil)
	pool := jobs.NewPool(jobs.Config[part]{
		Store: jobStore, Prefix: keys.RestoreJobPrefix(), Concurrency: p.config.Concurrency, Logger: p.config.Logger, HasPhases: true,
		Work: func(ctx context.Context, lease *jobs.Lease[part]) error {
			err := p.restorePart(ctx, jobStore, lease)
			if errors.Is(err, archive.ErrDamaged) {
				stop(err)
			}
			return err
		},
		// Saving the state resets the limits, so that the next process resumes the part.
		Fail: func(ctx context.Context, lease *jobs.Lease[part], cause error) error {
			defer stop(cause)
			return lease.Save(ctx, lease.State, nil)
		},
	})
	running.Go(func() { pool.Run(ctx) })
	for wait.Sleep(ctx, pollInterval) {
		progress, err := ReadProgress(ctx, cluster)
		if err != nil {
			continue
		}
		report(progress)
		if progress.IsComplete {
			return progress, cluster.MarkFilled(ctx)
		}
		if progress.JobCount > 0 {
			continue
		}
		// After ErrLeaseLost, another process has completed the restore.
		if err := p.completeRestore(ctx, cluster); err != nil && !errors.Is(err, jobs.ErrLeaseLost) && !jobs.IsStoreFailure(err) {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// startRestore queues the parts, unless another process has.
func (p *Plan) startRestore(ctx context.Context, cluster Cluster) error {
	firstVersion, err := cluster.GetFirstVersion(ctx)
	if err != nil {
		return err
	}
	if firstVersion <= p.view.GetVersion() {
		return errors.New("the cluster is already initialized; a restore needs store nodes with empty data directories, on which `lamina init` has not run")
	}
	tokenKeys := keys.TokenRange()
	parts := append(p.divideRange(kv.Range{End: tokenKeys.Begin}), p.divideRange(kv.Range{Begin: tokenKeys.End, End: kv.MaxKey})...)
	err = jobs.RunTransaction(ctx, cluster, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		switch progress, err := metadata.ReadValue[Progress](ctx, transaction, keys.RestoreProgress()); {
		case err == nil && cluster.IsFilled() && (progress == nil || !progress.IsComplete):
			return errors.New("the cluster has finished a restore and may have newer writes; a restore needs store nodes with empty data directories")
		case progress == nil && err == nil:
			tokenParts := p.divideRange(tokenKeys)
			return queueParts(transaction, &Progress{Point: p.Point, TokenParts: tokenParts, PartCount: len(parts) + len(tokenParts)}, parts)
		case err == nil && (progress.Point.Chain.ID != p.Point.Chain.ID || progress.Point.Time != p.Point.Time):
			return fmt.Errorf("the cluster holds a restore to %v from source %s; resume that one, or start with empty data directories", progress.Point.Time, progress.Point.Chain.Source)
		default:
			return err
		}
	})
	if splitter := cluster.GetCapabilities().Splitter; splitter != nil && err == nil && len(p.boundaries) > 0 {
		ctx, cancel := context.WithTimeout(ctx, splitTimeout)
		defer cancel()
		_ = splitter.SplitAt(ctx, p.boundaries) // Otherwise the store splits the ranges as they grow.
		splitter.WaitUntilSpread(ctx, p.boundaries)
	}
	return err
}

func queueParts(transaction *kv.Transaction, progress *Progress, parts []kv.Range) error {
	for i, keyRange := range parts {
		if err := jobs.Add(transaction, keys.AppendOrdinals(keys.RestoreJobPrefix(), progress.FinishedPartCount+i), part{Remaining: keyRange}); err != nil {
			return err
		}
	}
	progress.JobCount = len(parts)
	return metadata.WriteValue(transaction, keys.RestoreProgress(), progress)
}

func (p *Plan) restorePart(ctx context.Context, store kv.Store, lease *jobs.Lease[part]) error {
	progress, err := ReadProgress(ctx, store)
	if err != nil {
		return err
	}
	writer := bulk.NewWriter(ctx, store, checkPartsUnfinished)
	defer writer.Close()
	writer.UsesLargeFiles = true
	state, tokenKeys, retentionKey := lease.State, keys.TokenRange(), keys.TokenRetention()
	source := kv.ReadVersion{StoreTime: time.Duration(p.view.GetVersion()) * time.Microsecond, WallTime: p.Point.Time.Time()}
	var retention token.Retention
	if progress.TokenTime != 0 {
		err := p.view.Scan(ctx, kv.Range{Begin: retentionKey, End: kv.KeyAfter(retentionKey)}, func(_, value []byte) (err error) {
			retention, err = token.DecodeRetention(value)
			return err
		})
		if err != nil {
			return err
		}
	}
	err = p.view.Scan(ctx, state.Remaining, func(key, value []byte) error {
		if bytes.Equal(key, retentionKey) { // It names the source's buckets.
			return nil
		}
		targetKey, addRow := key, writer.AddRow
		if tokenKeys.Contains(key) {
			addRow = writer.AddUnsortedRow // Several buckets become one.
			targetKey = retention.MoveKey(key, source, progress.TokenTime)
			if targetKey == nil {
				return nil
			}
		}
		state.RowCount, state.ByteCount = state.RowCount+1, state.ByteCount+int64(len(key)+len(value))
		if err := addRow(targetKey, value); err != nil || state.ByteCount-lease.State.ByteCount < archive.MaxFileBytes {
			return err
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		state.Remaining.Begin = kv.KeyAfter(key)
		return lease.Save(ctx, state, nil)
	})
	if err == nil {
		err = writer.Flush()
	}
	if err != nil {
		return err
	}
	return lease.Finish(ctx, func(transaction *kv.Transaction) error { return countFinishedPart(ctx, transaction, state) })
}

// checkPartsUnfinished is the fence of a part's writes, so that a process that was paused cannot change a cluster in use.
func checkPartsUnfinished(ctx context.Context, transaction *kv.Transaction) error {
	values, err := transaction.Get(ctx, keys.RestoreCompletion())
	if err == nil && values[0] != nil {
		return jobs.ErrLeaseLost
	}
	return err
}

// countFinishedPart starts the token parts after the last other one. After those it closes
// the fence, so that no part can undo the changes of completeRestore.
func countFinishedPart(ctx context.Context, transaction *kv.Transaction, finished part) error {
	progress, err := metadata.ReadValue[Progress](ctx, transaction, keys.RestoreProgress())
	if err != nil {
		return err
	}
	progress.RowCount, progress.ByteCount = progress.RowCount+finished.RowCount, progress.ByteCount+finished.ByteCount
	progress.JobCount, progress.FinishedPartCount = progress.JobCount-1, progress.FinishedPartCount+1
	if tokenParts := progress.TokenParts; progress.JobCount == 0 && len(tokenParts) > 0 {
		progress.TokenParts, progress.TokenTime, progress.TokenDeadline = nil, transaction.At.StoreTime, transaction.At.WallTime.Add(token.BucketSpan).UTC()
		return queueParts(transaction, progress, tokenParts)
	}
	if progress.JobCount == 0 {
		transaction.Write(kv.Set(keys.RestoreCompletion(), []byte{}))
	}
	return metadata.WriteValue(transaction, keys.RestoreProgress(), progress)
}
