package control

import (
	"context"

	"github.com/google/uuid"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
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
	return c.startRestore(ctx, caller, "RestoreTableToPointInTime", request, &request.RestoreTarget, func(transaction *kv.Transaction) (*backup.Operation, *catalog.RestoreSource, error) {
		source, point, err := findRecoveryPoint(ctx, transaction, sourceName, request.RestoreDateTime, codeInvalidRestoreTime)
		if err != nil {
			return nil, nil, err
		}
		operation := backup.NewOperation(transaction, backup.KindRestore, source)
		operation.Point = point
		return operation, &catalog.RestoreSource{TableName: sourceName, Time: point.Time.Time()}, nil
	})
}

// RestoreTableFromBackup creates a table, which is CREATING until it has the items of an on-demand backup.
func (c *Controller) RestoreTableFromBackup(ctx context.Context, caller Caller, request *schema.RestoreTableFromBackupRequest) (*schema.TableChangeResponse, error) {
	if err := c.checkBackupsConfigured(); err != nil {
		return nil, err
	}
	return c.startRestore(ctx, caller, "RestoreTableFromBackup", request, &request.RestoreTarget, func(transaction *kv.Transaction) (*backup.Operation, *catalog.RestoreSource, error) {
		saved, err := readBackup(ctx, transaction, caller.Account, request.BackupArn)
		if err == nil {
			err = checkAvailable(saved, request.BackupArn)
		}
		if err != nil {
			return nil, nil, err
		}
		operation := backup.NewOperation(transaction, backup.KindRestore, saved.Source)
		operation.BackupID = saved.ID
		return operation, &catalog.RestoreSource{TableName: saved.Source.Name, BackupID: saved.ID, Time: saved.Point.Time.Time()}, nil
	})
}

func (c *Controller) startRestore(ctx context.Context, caller Caller, operationName string, request any, target *schema.RestoreTarget,
	findSource func(*kv.Transaction) (*backup.Operation, *catalog.RestoreSource, error),
) (*schema.TableChangeResponse, error) {
	targetName, err := target.GetTargetName()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeSchema(ctx, c, caller, operationName, request, func(transaction *kv.Transaction) (*schema.TableChangeResponse, error) {
		operation, restoredFrom, err := findSource(transaction)
		if err != nil {
			return nil, err
		}
		table, err := target.BuildTable(operation.Source, operation.StartTime)
		if err != nil {
			return nil, err
		}
		if existing, err := transaction.Get(ctx, keys.TableDescriptor(targetName)); err != nil {
			return nil, err
		} else if existing[0] != nil {
			return nil, apierror.Errorf(codeTableAlreadyExists, "Table already exists: %s", targetName)
		}
		ids, err := catalog.NewIDAllocator(ctx, transaction)
		if err != nil {
			return nil, err
		}
		table.ID, table.UUID, table.IsCreating, table.RestoredFrom = ids.AllocateID(), uuid.NewString(), true, restoredFrom
		for _, index := range table.Indexes {
			index.ID = ids.AllocateID()
		}
		operation.TargetName, operation.TargetID = targetName, table.ID
		if err := operation.Start(transaction); err != nil {
			return nil, err
		}
		return &schema.TableChangeResponse{TableDescription: caller.Account.DescribeTable(table, nil)}, catalog.Write(transaction, table)
	})
	if err == nil {
		c.config.Backups.RequestPoll()
		c.presplitTable(ctx, targetName)
	}
	return response, err
}
