package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
)

// finishOperation publishes the result of an operation, or removes it if the operation has failed or was deleted.
// It leaves the files of another cluster alone.
func (j *job) finishOperation(ctx context.Context, status *capture.Status) (err error) {
	location, isKept := j.config.Location, j.operation.Failure == "" && !j.operation.IsDeleted
	ownsFiles := j.operation.isOwnedBy(status)
	switch {
	case !ownsFiles:
	case j.operation.Kind == KindExport:
		err = j.finishExport(ctx, isKept)
	case j.operation.Kind == KindBackup && isKept:
		err = j.writeManifest(ctx)
	case j.operation.Kind == KindBackup:
		err = j.deleteBackupFiles(ctx, status)
	}
	if err == nil && ownsFiles {
		err = blob.DeleteAll(ctx, location, j.operation.getScratchPrefix())
	}
	if err != nil {
		return err
	}
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		if ownsFiles && !isKept && operation.EndTime.IsZero() {
			if err := operation.queueCleanup(transaction, cleanupDelay); err != nil {
				return err
			}
		}
		return endOperation(ctx, transaction, operation)
	})
}

// deleteBackupFiles checks the location first, since a deletion under an empty mount point succeeds too.
func (j *job) deleteBackupFiles(ctx context.Context, status *capture.Status) error {
	manifestName := manifestPrefix + j.operation.ID
	if err := j.capture.CheckLocation(ctx, status, manifestName); err != nil {
		return err
	}
	if err := j.config.Location.Delete(ctx, manifestName); err != nil {
		return err
	}
	return blob.DeleteAll(ctx, j.config.Location, j.operation.getFilePrefix())
}

// cleanupDelay lets the cancelled jobs of an operation finish the writes that they had begun.
const cleanupDelay = time.Minute

func (o *Operation) queueCleanup(transaction *kv.Transaction, delay time.Duration) error {
	// Its key is outside the operation's prefix, which a later deletion clears.
	key := keys.BackupOperationJobPrefix("cleanup-" + o.ID)
	return jobs.AddDelayed(transaction, key, task{Kind: o.Kind, ID: o.ID, IsCleanup: true}, delay)
}

// repeatCleanup follows a job that has lost its lease. If its operation has ended without
// a result, the job may have written a file after the cleanup, as after a pause of its node.
func (j *job) repeatCleanup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), kv.TransactionLifetime)
	defer cancel()
	return jobs.RunIdempotentTransaction(ctx, j.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		stored, err := ReadOperation(ctx, transaction, j.operation.Kind, j.operation.ID)
		if err != nil || (stored != nil && (!stored.IsDone() || stored.Failure == "")) {
			return err
		}
		return j.operation.queueCleanup(transaction, 0)
	})
}

// deleteLateFiles repeats the removal of the output of an operation that was cancelled or has failed.
func (r *Runner) deleteLateFiles(ctx context.Context, lease *jobs.Lease[task]) error {
	operation := Operation{Kind: lease.State.Kind, ID: lease.State.ID}
	for _, prefix := range []string{manifestPrefix + operation.ID, getBackupPrefix(operation.ID), operation.getScratchPrefix()} {
		if err := blob.DeleteAll(ctx, r.config.Location, prefix); err != nil {
			return err
		}
	}
	return lease.Finish(ctx, func(*kv.Transaction) error { return nil })
}

func endOperation(ctx context.Context, transaction *kv.Transaction, operation *Operation) error {
	transaction.Write(kv.Clear(keys.BackupPin(operation.ID)), kv.ClearRange(kv.PrefixRange(keys.BackupOperationFilePrefix(operation.ID))))
	operation.Phase, operation.JobCount, operation.EndTime = phaseDone, 0, transaction.At.WallTime.UTC()
	switch {
	case operation.Kind == KindRestore:
		return finishRestore(ctx, transaction, operation)
	case operation.IsDeleted:
		transaction.Write(kv.Clear(operation.buildKey()))
		return nil
	default:
		return operation.write(transaction)
	}
}

func (j *job) writeManifest(ctx context.Context) error {
	itemFiles, itemError := jobs.ListResults[archive.File](ctx, j.config.Store, j.getFileListPrefix(phaseItems))
	chunkFiles, chunkError := jobs.ListResults[archive.File](ctx, j.config.Store, j.getFileListPrefix(phaseChunks))
	if err := errors.Join(itemError, chunkError); err != nil {
		return err
	}
	if err := j.lease.Confirm(ctx); err != nil {
		return err
	}
	operation := j.operation
	manifest := Manifest{
		BackupName: operation.BackupName, Time: operation.Point.Time, Source: operation.Point.Chain.Source, IsContinuous: !j.config.IsOnDemand,
		Table: operation.Source, Tags: operation.Tags, Usage: operation.Usage, Files: slices.Concat(itemFiles, chunkFiles),
	}
	return archive.WriteDocument(ctx, j.getOutputLocation(), manifestPrefix+operation.ID, manifest)
}

// finishRestore activates the table, or deletes it after a failure, so that no partial table is ever usable.
func finishRestore(ctx context.Context, transaction *kv.Transaction, operation *Operation) error {
	failureKey := keys.BackupOperation(byte(kindFailedRestore), operation.TargetName)
	transaction.Write(kv.Clear(operation.buildKey()))
	target, err := load.ReadCreatingTable(ctx, transaction, operation.TargetName, operation.TargetID)
	switch {
	case errors.Is(err, catalog.ErrTableNotFound):
		return nil
	case err == nil && operation.Failure == "":
		err = load.Activate(transaction, target)
	case err == nil || errors.Is(err, kv.ErrRangesReverted):
		operation.Failure, err = load.Abort(ctx, transaction, operation.TargetName, operation.TargetID, operation.Failure)
	}
	if err != nil || operation.Failure == "" {
		transaction.Write(kv.Clear(failureKey))
		return err
	}
	return metadata.WriteValue(transaction, failureKey, operation)
}

// endRevertedOperation ends a backup or an export that began before ranges were reverted. It may have
// completed since, so its files stay, and its list of files may have gaps, so it cannot continue.
func (j *job) endRevertedOperation(ctx context.Context, status *capture.Status) error {
	var manifest Manifest
	failure := kv.ErrRangesReverted.Error() + ". The export's files remain, and are complete if they include manifest-summary.json"
	if j.operation.Kind == KindBackup {
		err := j.checkLocation(ctx, status)
		if err == nil {
			manifest, err = ReadManifest(ctx, j.config.Location, j.operation.ID)
		}
		if errors.Is(err, archive.ErrDamaged) {
			return kv.ErrRangesReverted
		} else if err != nil {
			return err
		}
		failure = ""
	}
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		transaction.Write(kv.ClearRange(kv.PrefixRange(keys.BackupOperationJobPrefix(operation.ID))))
		operation.Usage, operation.Failure = manifest.Usage, failure
		return endOperation(ctx, transaction, operation)
	})
}
