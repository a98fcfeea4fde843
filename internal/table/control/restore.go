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
	"github.com/beacon-ledger/lamina/internal/metadata"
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
	finder := &recoveryFinder{tableName: sourceName, requested: request.RestoreDateTime, invalidTime: codeInvalidRestoreTime}
	return c.startRestore(ctx, caller, "RestoreTableToPointInTime", request, &request.RestoreTarget, finder.findSource)
}

// RestoreTableFromBackup creates a table, which is CREATING until it has the items of an on-demand or system backup.
func (c *Controller) RestoreTableFromBackup(ctx context.Context, caller Caller, request *schema.RestoreTableFromBackupRequest) (*schema.TableChangeResponse, error) {
	if err := c.checkBackupsConfigured(); err != nil {
		return nil, err
	}
	return c.startRestore(ctx, caller, "RestoreTableFromBackup", request, &request.RestoreTarget, func(ctx context.Context, transaction *kv.Transaction, _ *firstAttempt) (restoreSource, error) {
		saved, err := readBackup(ctx, transaction, caller.Account, request.BackupArn)
		if err == nil {
			err = checkAvailable(saved, request.BackupArn)
		}
		if err == nil && saved.IsIncomplete {
			err = errBackupBehind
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
	// tags is nil for the table's present ones.
	tags backup.ReservedTags
	time time.Time
	// point is nil if the state is in the files of the backup with backupID.
	point    *archive.Point
	backupID string
	// keptWrites is that backup's Operation.KeptWrites. With a point it is zero, and the restore's first job finds it.
	keptWrites catalog.KeptWrites
	// isForeign is that backup's Operation.IsForeign.
	isForeign bool
	// isTimeRequested is Operation.IsTimeRequested.
	isTimeRequested bool
	// adopterID is Operation.AdopterID.
	adopterID string
}

func getBackupSource(saved *backup.Operation) restoreSource {
	source := restoreSource{table: saved.Source, tags: saved.Tags, time: saved.GetBackupTime(), backupID: saved.ID, keptWrites: saved.KeptWrites, isForeign: saved.IsForeign}
	if saved.IsSystemBackup() {
		source.point = saved.Point
	}
	return source
}

func (c *Controller) startRestore(ctx context.Context, caller Caller, operationName string, request any, target *schema.RestoreTarget,
	findSource sourceFinder,
) (*schema.TableChangeResponse, error) {
	targetName, err := target.GetTargetName()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeFromSource(ctx, c, caller, operationName, request, findSource, func(transaction *kv.Transaction, source restoreSource) (*schema.TableChangeResponse, error) {
		table, err := createRestoreTarget(ctx, transaction, target, source)
		if err != nil {
			return nil, err
		}
		return &schema.TableChangeResponse{TableDescription: caller.Account.DescribeTable(table, nil)}, nil
	})
	if err == nil {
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
	if existing, err := catalog.Read(ctx, transaction, table.Name); err == nil {
		alreadyExists := apierror.Errorf(codeTableAlreadyExists, "Table already exists: %s", table.Name)
		return nil, cmp.Or[error](checkCreated(existing), alreadyExists)
	} else if !errors.Is(err, catalog.ErrTableNotFound) {
		return nil, err
	}
	ids, err := catalog.NewIDAllocator(ctx, transaction)
	if err != nil {
		return nil, err
	}
	table.ID, table.UUID, table.IsCreating = ids.AllocateID(), uuid.NewString(), true
	for _, index := range table.Indexes {
		index.ID = ids.AllocateID()
	}
	if err := copyReservedTags(ctx, transaction, source, table.ID); err != nil {
		return nil, err
	}
	operation.TargetName, operation.TargetID, operation.Point = table.Name, table.ID, source.point
	operation.IsTimeRequested, operation.AdopterID = source.isTimeRequested, source.adopterID
	if source.point == nil {
		operation.BackupID = source.backupID
	}
	if err := errors.Join(operation.Start(transaction), load.Start(transaction, table)); err != nil {
		return nil, err
	}
	table.RestoredFrom = &catalog.RestoreSource{TableName: source.table.Name, BackupID: source.backupID, Time: source.time}
	if !source.isForeign {
		table.RestoredFrom.Ancestors = source.table.ListAncestorsOfCopy(source.keptWrites)
	}
	return table, catalog.Write(transaction, table)
}

func copyReservedTags(ctx context.Context, transaction *kv.Transaction, source restoreSource, targetID uint32) (err error) {
	tags := source.tags
	if tags == nil && !source.isForeign {
		tags, err = backup.ReadReservedTags(ctx, transaction, source.table.ID)
	}
	if err != nil || len(tags) == 0 {
		return err
	}
	return metadata.WriteValue(transaction, keys.TableTags(targetID), tags)
}
