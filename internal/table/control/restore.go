package control

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/google/uuid"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// RestoreTableToPointInTime creates a table, which is CREATING until it has the items
// that the source had at the start of the requested second. The source may have been deleted.
func (c *Controller) RestoreTableToPointInTime(ctx context.Context, caller Caller, request *schema.RestoreTableToPointInTimeRequest) (*schema.TableChangeResponse, error) {
	sourceName, err := request.ResolveTable(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	if err := c.checkBackupsConfigured(); err != nil {
		return nil, err
	}
	c.waitForRestorable(ctx, sourceName, request.RestoreDateTime)
	return c.startRestore(ctx, caller, "RestoreTableToPointInTime", request, &request.RestoreTarget, func(transaction *kv.Transaction) (restoreSource, error) {
		table, point, err := findRecoveryPoint(ctx, transaction, sourceName, request.RestoreDateTime, codeInvalidRestoreTime)
		if err != nil {
			return restoreSource{}, err
		}
		return restoreSource{table: table, point: point, time: point.Time.Time()}, nil
	})
}

// RestoreTableFromBackup creates a table, which is CREATING until it has the items of an on-demand or system backup.
func (c *Controller) RestoreTableFromBackup(ctx context.Context, caller Caller, request *schema.RestoreTableFromBackupRequest) (*schema.TableChangeResponse, error) {
	if err := c.checkBackupsConfigured(); err != nil {
		return nil, err
	}
	readSaved := func(transaction *kv.Transaction) (*backup.Operation, error) {
		return readBackup(ctx, transaction, caller.Account, request.BackupArn)
	}
	callTime := archive.OpenEnd
	// An error is left to startRestore, which first looks for the result of an earlier attempt.
	if saved, err := readSchema(ctx, c, readSaved); err == nil && saved.IsSystemBackup() && !saved.HasLastState(callTime) {
		callTime = cmp.Or(c.waitForRestorable(ctx, saved.Source.Name, nil), callTime)
	}
	return c.startRestore(ctx, caller, "RestoreTableFromBackup", request, &request.RestoreTarget, func(transaction *kv.Transaction) (restoreSource, error) {
		saved, err := readSaved(transaction)
		if err == nil {
			err = checkAvailable(saved, request.BackupArn)
		}
		if err == nil && saved.IsSystemBackup() && !saved.HasLastState(callTime) {
			err = apierror.Errorf(codeBackupInUse, "Backup is being created: %s", request.BackupArn)
		}
		if err != nil {
			return restoreSource{}, err
		}
		return getBackupSource(saved), nil
	})
}

// restoreSource is the state of a table that a restore copies.
type restoreSource struct {
	table *catalog.Table
	time  time.Time
	// point is nil if the state is in the files of the backup with backupID.
	point    *archive.Point
	backupID string
	// completeBefore is that backup's Operation.CompleteBefore. With a point it is 0, and the restore's first job finds it.
	completeBefore kv.Version
}

func getBackupSource(saved *backup.Operation) restoreSource {
	source := restoreSource{table: saved.Source, time: saved.GetBackupTime(), backupID: saved.ID, completeBefore: saved.CompleteBefore}
	if saved.IsSystemBackup() {
		source.point = saved.Point
	}
	return source
}

func (c *Controller) startRestore(ctx context.Context, caller Caller, operationName string, request any, target *schema.RestoreTarget,
	findSource func(*kv.Transaction) (restoreSource, error),
) (*schema.TableChangeResponse, error) {
	targetName, err := target.GetTargetName()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeSchema(ctx, c, caller, operationName, request, func(transaction *kv.Transaction) (*schema.TableChangeResponse, error) {
		source, err := findSource(transaction)
		if err != nil {
			return nil, err
		}
		table, err := createRestoreTarget(ctx, transaction, target, source)
		if err != nil {
			return nil, err
		}
		return &schema.TableChangeResponse{TableDescription: caller.Account.DescribeTable(table, nil)}, nil
	})
	if err == nil {
		c.config.Backups.RequestPoll()
		c.presplitTable(ctx, targetName)
	}
	return response, err
}

// createRestoreTarget stores a CREATING table, and the operation that fills it.
func createRestoreTarget(ctx context.Context, transaction *kv.Transaction, target *schema.RestoreTarget, source restoreSource) (*catalog.Table, error) {
	operation := backup.NewOperation(transaction, backup.KindRestore, source.table)
	table, err := target.BuildTable(operation.Source, operation.StartTime)
	if err != nil {
		return nil, err
	}
	if existing, err := transaction.Get(ctx, keys.TableDescriptor(table.Name)); err != nil {
		return nil, err
	} else if existing[0] != nil {
		return nil, apierror.Errorf(codeTableAlreadyExists, "Table already exists: %s", table.Name)
	}
	ids, err := catalog.NewIDAllocator(ctx, transaction)
	if err != nil {
		return nil, err
	}
	table.ID, table.UUID, table.IsCreating = ids.AllocateID(), uuid.NewString(), true
	for _, index := range table.Indexes {
		index.ID = ids.AllocateID()
	}
	operation.TargetName, operation.TargetID, operation.Point = table.Name, table.ID, source.point
	if source.point == nil {
		operation.BackupID = source.backupID
	}
	if err := errors.Join(operation.Start(transaction), load.Start(transaction, table)); err != nil {
		return nil, err
	}
	ancestors := source.table.ListAncestorsOfCopy(source.completeBefore)
	table.RestoredFrom = &catalog.RestoreSource{TableName: source.table.Name, BackupID: source.backupID, Time: source.time, Ancestors: ancestors}
	return table, catalog.Write(transaction, table)
}
