package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// maxOperatorWait bounds the wait for the backup to save the latest writes. It covers a change of the coordinator.
const maxOperatorWait = 30 * time.Second

// OperatorRestore restores one table from the cluster's backup location, whatever its
// recovery setting was. The API nodes do the work.
type OperatorRestore struct {
	Store             kv.Store
	Location, Scratch blob.Location
	// The source is the table named SourceName at Time, which is 0 for the latest, unless BackupID is set.
	SourceName string
	Time       archive.Second
	// BackupID is any on-demand backup in Location.
	BackupID   string
	TargetName string
}

// Start returns the new table, which is CREATING.
func (r OperatorRestore) Start(ctx context.Context) (target *catalog.Table, err error) {
	request := &schema.RestoreTarget{TargetTableName: &r.TargetName}
	if _, err := request.GetTargetName(); err != nil {
		return nil, err
	}
	status, err := capture.GetStatus(ctx, r.Store)
	if err != nil {
		return nil, err
	}
	if !status.IsCoordinated {
		return nil, errors.New("no API node with --backup-url is running")
	}
	var source restoreSource
	if r.BackupID == "" {
		source, err = r.findTable(ctx)
		if err == nil && !status.IsOwnChain(source.point.Chain) {
			source.adopterID = archive.GetOwnerID(status.Source)
		}
	} else {
		source, err = r.findBackup(ctx)
	}
	if err != nil {
		return nil, err
	}
	err = kv.RunTransaction(ctx, r.Store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		target, err = createRestoreTarget(ctx, transaction, request, source)
		return err
	})
	return target, err
}

func (r OperatorRestore) findBackup(ctx context.Context) (restoreSource, error) {
	manifest, err := backup.ReadManifest(ctx, r.Location, r.BackupID)
	if errors.Is(err, blob.ErrNotFound) {
		return restoreSource{}, fmt.Errorf("%s has no on-demand backup with the id %q", r.Location, r.BackupID)
	} else if err != nil {
		return restoreSource{}, err
	}
	var known *backup.Operation
	err = kv.RunTransaction(ctx, r.Store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		known, err = backup.ReadOperation(ctx, transaction, backup.KindBackup, r.BackupID)
		return err
	})
	return getBackupSource(cmp.Or(known, manifest.BuildOperation(r.BackupID))), err
}

// waitForPoint lets the backup reach r.Time, or else the writes that were acknowledged before it was called.
func (r OperatorRestore) waitForPoint(ctx context.Context) (*archive.Point, error) {
	at, err := r.Store.GetReadVersion(ctx)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(maxOperatorWait); wait.Sleep(ctx, backupPollInterval); {
		status, err := capture.GetStatus(ctx, r.Store)
		if err != nil {
			return nil, err
		}
		windows := status.ListWindows()
		if r.Time != 0 && !status.IsPending(r.Time) {
			for _, window := range slices.Backward(windows) {
				if window.EarliestTime <= r.Time && r.Time <= window.LatestTime {
					return &archive.Point{Chain: window.Chain, Time: r.Time}, nil
				}
			}
			if point, err := status.FindLostPoint(ctx, r.Store, r.Location, r.Time); point != nil || err != nil {
				return point, err
			}
			return nil, fmt.Errorf("the time is not among the cluster's restorable times, %v", windows)
		}
		if point := status.FindLatestPoint(status.ListSavedWindows(), at.Version); point != nil && r.Time == 0 {
			return point, nil
		}
		if !status.IsRunning() || time.Now().After(deadline) {
			return nil, fmt.Errorf("the backup lacks the latest writes, so choose --time among the cluster's restorable times, %v", windows)
		}
	}
	return nil, ctx.Err()
}

// findTable reads the table's descriptor and tags from the backup.
func (r OperatorRestore) findTable(ctx context.Context) (source restoreSource, err error) {
	source.point, err = r.waitForPoint(ctx)
	if err != nil {
		return source, err
	}
	source.time = source.point.Time.Time()
	view, err := archive.OpenView(ctx, r.Location, *source.point)
	if err != nil {
		return source, err
	}
	view.Scratch = r.Scratch
	source.table, err = backup.ReadSavedValue[catalog.Table](ctx, view, keys.TableDescriptor(r.SourceName))
	if err != nil {
		return source, err
	}
	if source.table == nil || source.table.IsCreating {
		return source, fmt.Errorf("no table named %q was active at %v; choose a time at which it was", r.SourceName, source.point.Time)
	}
	tags, err := backup.ReadSavedValue[map[string]string](ctx, view, keys.TableTags(source.table.ID))
	source.tags = backup.SelectReservedTags(tags)
	return source, err
}

// WaitUntilActive returns when the restore into target has ended, with the cause of its failure.
func (r OperatorRestore) WaitUntilActive(ctx context.Context, target *catalog.Table) error {
	for wait.Sleep(ctx, 5*backupPollInterval) {
		var table *catalog.Table
		var failure string
		err := kv.RunTransaction(ctx, r.Store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
			table, err = catalog.Read(ctx, transaction, target.Name)
			if errors.Is(err, catalog.ErrTableNotFound) {
				failure, err = backup.ReadRestoreFailure(ctx, transaction, target.Name)
			}
			return err
		})
		switch {
		case errors.Is(err, kv.ErrUnavailable), errors.Is(err, kv.ErrOverloaded):
		case err != nil:
			return err
		case table == nil || table.ID != target.ID:
			return errors.New(cmp.Or(failure, "the table was deleted before the restore had finished"))
		case !table.IsCreating:
			return nil
		}
	}
	return ctx.Err()
}
