package control

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// CreateBackup starts an on-demand backup, which has every write that was acknowledged before
// the call. The call waits a few seconds for that state to be fixed, so that the backup has
// no later write either, unless the continuous backup still needs its first snapshot.
func (c *Controller) CreateBackup(ctx context.Context, caller Caller, request *schema.CreateBackupRequest) (*schema.CreateBackupResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err == nil {
		err = c.checkBackupsConfigured()
	}
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := changeSchema(ctx, c, caller, "CreateBackup", request, func(transaction *kv.Transaction) (*schema.CreateBackupResponse, error) {
		table, err := readBackupSource(ctx, transaction, tableName)
		if err == nil {
			err = checkSourceCreated(table)
		}
		if err != nil {
			return nil, err
		}
		operation := backup.NewOperation(transaction, backup.KindBackup, table)
		operation.BackupName = *request.BackupName
		return &schema.CreateBackupResponse{BackupDetails: summarizeBackup(caller.Account, operation).BackupDetails}, operation.Start(transaction)
	})
	if err != nil {
		return nil, err
	}
	c.config.Backups.RequestPoll()
	c.waitBriefly(ctx, func(transaction *kv.Transaction) (bool, error) {
		operation, err := readBackup(ctx, transaction, caller.Account, response.BackupDetails.BackupArn)
		return err == nil && operation.Point != nil, err
	})
	return response, nil
}

// readBackup checks the ARN's table name too, since the caller's rights were checked against it.
func readBackup(ctx context.Context, transaction *kv.Transaction, account schema.Account, arn string) (*backup.Operation, error) {
	tableName, id, err := account.ParseBackupARN(arn)
	if err != nil {
		return nil, err
	}
	operation, err := backup.ReadOperation(ctx, transaction, backup.KindBackup, id)
	if err == nil && (operation == nil || operation.IsDeleted || operation.Source.Name != tableName) {
		return nil, apierror.Errorf(codeBackupNotFound, "Backup not found: %s", arn)
	}
	return operation, err
}

// checkAvailable refuses a backup that cannot be restored. DynamoDB has no status for one that failed.
func checkAvailable(operation *backup.Operation, arn string) error {
	switch {
	case operation.Failure != "":
		return apierror.Errorf(codeBackupNotFound, "Backup %s has failed: %s", arn, operation.Failure)
	case !operation.IsDone():
		return apierror.Errorf(codeBackupInUse, "Backup is being created: %s", arn)
	default:
		return nil
	}
}

func summarizeBackup(account schema.Account, operation *backup.Operation) schema.BackupSummary {
	source, status := operation.Source, "CREATING"
	if operation.IsDeleted || operation.Failure != "" {
		status = "DELETED"
	} else if operation.IsDone() {
		status = "AVAILABLE"
	}
	return schema.BackupSummary{
		BackupTable: schema.BackupTable{TableName: source.Name, TableArn: account.FormatTableARN(source.Name), TableID: source.UUID},
		BackupDetails: schema.BackupDetails{
			BackupArn: account.FormatBackupARN(source.Name, operation.ID), BackupName: operation.BackupName, BackupStatus: status, BackupType: "USER",
			BackupSizeBytes: operation.SizeBytes, BackupCreationDateTime: schema.NewEpochSeconds(operation.StartTime),
		},
	}
}

func describeBackup(account schema.Account, operation *backup.Operation) *schema.BackupResponse {
	response, summary, table := &schema.BackupResponse{}, summarizeBackup(account, operation), account.DescribeTable(operation.Source, nil)
	response.BackupDescription.BackupDetails = summary.BackupDetails
	source, features := &response.BackupDescription.SourceTableDetails, &response.BackupDescription.SourceTableFeatureDetails
	source.BackupTable, source.KeySchema, source.TableCreationDateTime = summary.BackupTable, table.KeySchema, table.CreationDateTime
	source.ItemCount, source.TableSizeBytes, source.CapacityDescription = operation.ItemCount, operation.SizeBytes, table.CapacityDescription
	if source.BillingMode = "PROVISIONED"; operation.Source.PayPerRequest {
		source.BillingMode = "PAY_PER_REQUEST"
	}
	features.LocalSecondaryIndexes, features.GlobalSecondaryIndexes = table.LocalSecondaryIndexes, table.GlobalSecondaryIndexes
	features.StreamDescription, features.DescribeTimeToLiveResponse = table.StreamSpecification, schema.DescribeTimeToLive(operation.Source.TimeToLive)
	return response
}

// DescribeBackup describes an on-demand backup, or returns the cause of its failure as an error.
func (c *Controller) DescribeBackup(ctx context.Context, caller Caller, request *schema.BackupRequest) (*schema.BackupResponse, error) {
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.BackupResponse, error) {
		operation, err := readBackup(ctx, transaction, caller.Account, request.BackupArn)
		if err == nil && operation.Failure != "" {
			err = checkAvailable(operation, request.BackupArn)
		}
		if err != nil {
			return nil, err
		}
		return describeBackup(caller.Account, operation), nil
	})
}

// DeleteBackup deletes an on-demand backup, and cancels it if it is still being created.
func (c *Controller) DeleteBackup(ctx context.Context, caller Caller, request *schema.BackupRequest) (*schema.BackupResponse, error) {
	return changeSchema(ctx, c, caller, "DeleteBackup", request, func(transaction *kv.Transaction) (*schema.BackupResponse, error) {
		operation, err := readBackup(ctx, transaction, caller.Account, request.BackupArn)
		if err != nil {
			return nil, err
		}
		if isInUse, err := backup.IsBeingRestored(ctx, transaction, operation.ID); err != nil {
			return nil, err
		} else if isInUse {
			return nil, apierror.Errorf(codeBackupInUse, "Backup is being used to restore a table: %s", request.BackupArn)
		}
		err = operation.StartDeletion(transaction)
		return describeBackup(caller.Account, operation), err
	})
}

// listOperations returns the page at position of the operations that isIncluded admits.
func listOperations(ctx context.Context, c *Controller, kind backup.Kind, position schema.ListPosition, isIncluded func(*backup.Operation) bool) (page []*backup.Operation, hasMore bool, err error) {
	const rowsPerRead = 200
	for {
		listed, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*[]*backup.Operation, error) {
			operations, err := backup.ListOperations(ctx, transaction, kind, position.ExclusiveStartID, rowsPerRead)
			return &operations, err
		})
		if err != nil {
			return nil, false, err
		}
		for _, operation := range *listed {
			if position.ExclusiveStartID = operation.ID; !isIncluded(operation) || (position.TableName != "" && position.TableName != operation.Source.Name) {
				continue
			}
			if len(page) == position.Limit {
				return page, true, nil
			}
			page = append(page, operation)
		}
		if len(*listed) < rowsPerRead {
			return page, false, nil
		}
	}
}

// ListBackups returns one page of on-demand backups, oldest first.
func (c *Controller) ListBackups(ctx context.Context, caller Caller, request *schema.ListBackupsRequest) (*schema.ListBackupsResponse, error) {
	position, err := request.Validate(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	page, hasMore, err := listOperations(ctx, c, backup.KindBackup, position, func(operation *backup.Operation) bool {
		return !operation.IsDeleted && request.Includes(summarizeBackup(caller.Account, operation).BackupDetails)
	})
	response := &schema.ListBackupsResponse{BackupSummaries: []schema.BackupSummary{}}
	for _, operation := range page {
		response.BackupSummaries = append(response.BackupSummaries, summarizeBackup(caller.Account, operation))
	}
	if hasMore {
		response.LastEvaluatedBackupArn = response.BackupSummaries[len(page)-1].BackupArn
	}
	return response, err
}
