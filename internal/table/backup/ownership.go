package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A restored or copied cluster has the operations of its source, whose locations it may share. The
// source may still run, so their files pass to this cluster only by `lamina backup adopt`.

// isOwnedBy reports whether the cluster with status may change the files of o. An operation without a Point has none.
func (o *Operation) isOwnedBy(status *capture.Status) bool {
	return o.Point != nil && (o.isAdoptedBy(status) || status.IsOwnChain(o.Point.Chain))
}

func (o *Operation) isAdoptedBy(status *capture.Status) bool {
	return o.AdopterID != "" && o.AdopterID == archive.GetOwnerID(status.Source)
}

// isInherited reports whether o is an intact backup whose files the cluster with status may not delete.
func (o *Operation) isInherited(status *capture.Status) bool {
	return o.Point != nil && o.IsDone() && o.Failure == "" && o.Damage == "" && !o.isOwnedBy(status)
}

// IsInherited reports whether a deletion of saved would have to leave its files.
func IsInherited(ctx context.Context, transaction *kv.Transaction, saved *Operation) (bool, error) {
	// The status is not in the read set, since it changes each second.
	status, err := capture.ReadStatus(ctx, kv.NewTransaction(transaction.Store, transaction.At))
	return err == nil && saved.isInherited(status), err
}

// ListInherited returns the backups for which IsInherited holds, oldest first.
func ListInherited(ctx context.Context, store kv.Store) ([]Operation, error) {
	if err := capture.WaitForCoordinator(ctx, store); err != nil {
		return nil, err
	}
	status, statusError := capture.GetStatus(ctx, store)
	backups, listError := listCompleteBackups(ctx, store)
	if err := errors.Join(statusError, listError); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(backups, func(saved Operation) bool { return !saved.isInherited(status) }), nil
}

// TakeOwnership lets this cluster, but no later copy of it, delete the files of the backup with id, one of ListInherited.
func TakeOwnership(ctx context.Context, store kv.Store, id string) error {
	return jobs.RunIdempotentTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		status, statusError := capture.ReadStatus(ctx, kv.NewTransaction(store, transaction.At))
		saved, readError := ReadOperation(ctx, transaction, KindBackup, id)
		if err := errors.Join(statusError, readError); err != nil || saved == nil {
			return err
		}
		saved.AdopterID = archive.GetOwnerID(status.Source)
		return saved.write(transaction)
	})
}
