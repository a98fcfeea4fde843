package control

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// CreateBackup starts an on-demand backup, which has every write that was acknowledged before
// the call, and none that is sent after it has returned.
func (c *Controller) CreateBackup(ctx context.Context, caller Caller, request *schema.CreateBackupRequest) (*schema.CreateBackupResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err == nil {
		err = c.checkBackupsConfigured()
	}
	if err != nil {
		return nil, convertSchemaError(err)
	}
	finder := &backupFinder{tableName: tableName}
	finder.requestCapture(ctx, c.config.Store)
	return changeFromSource(ctx, c, caller, "CreateBackup", request, finder.findSource, func(transaction *kv.Transaction, source restoreSource) (*schema.CreateBackupResponse, error) {
		if err := backup.ClearCaptureRequest(ctx, transaction, source.table.ID, finder.callVersion); err != nil {
			return nil, err
		}
		operation := backup.NewOperation(transaction, backup.KindBackup, source.table)
		operation.SetStartTime(finder.callTime)
		operation.BackupName, operation.Point, operation.Tags = *request.BackupName, source.point, source.tags
		return &schema.CreateBackupResponse{BackupDetails: summarizeBackup(caller.Account, operation).BackupDetails}, operation.Start(transaction)
	})
}

// backupFinder selects the state of an on-demand backup.
type backupFinder struct {
	tableName string
	// tableID is that of the table that was active under tableName at callVersion, or 0.
	tableID     uint32
	callVersion kv.Version
	callTime    time.Time
}

// requestCapture fixes callVersion, and starts the continuous backup if it runs only on demand.
func (f *backupFinder) requestCapture(ctx context.Context, store kv.Store) {
	// After a failure, findSource either refuses the table or returns a retryable error.
	_ = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(ctx, transaction, f.tableName)
		if err != nil || table.IsCreating {
			return err
		}
		f.tableID, f.callVersion, f.callTime = table.ID, transaction.At.Version, transaction.At.WallTime
		return backup.RequestCapture(transaction, table.ID)
	})
}

// findSource is a sourceFinder.
func (f *backupFinder) findSource(ctx context.Context, transaction *kv.Transaction, attempt *firstAttempt) (restoreSource, error) {
	table, err := readBackupSource(ctx, transaction, f.tableName)
	if err == nil {
		err = checkCreated(table)
	}
	if err != nil {
		return restoreSource{}, err
	}
	status, err := capture.ReadStatus(ctx, transaction)
	if err != nil {
		return restoreSource{}, err
	}
	if status.IsInGap() {
		return restoreSource{}, apierror.Errorf(codeBackupsUnavailable, "The continuous backup has a gap until its new snapshot is complete. See `lamina status`")
	}
	if table.ID != f.tableID {
		return restoreSource{}, errBackupBehind
	}
	version, err := attempt.readVersion(ctx, transaction, table.ID, f.callVersion)
	if err != nil {
		return restoreSource{}, err
	}
	point := status.FindLatestPoint(status.ListSavedWindows(), version)
	if point == nil {
		return restoreSource{}, errBackupBehind
	}
	tags, err := backup.ReadReservedTags(ctx, transaction, table.ID)
	return restoreSource{table: table, tags: tags, point: point}, err
}

// readBackup checks the ARN's table name too, since the caller's rights were checked against it.
func readBackup(ctx context.Context, transaction *kv.Transaction, account schema.Account, arn string) (*backup.Operation, error) {
	tableName, id, err := account.ParseBackupARN(arn)
	if err != nil {
		return nil, err
	}
	operation, err := backup.ReadOperation(ctx, transaction, backup.KindBackup, id)
	if err == nil && operation == nil {
		var systemBackups []*backup.Operation
		systemBackups, err = backup.ListSystemBackups(ctx, transaction, tableName)
		if index := slices.IndexFunc(systemBackups, func(saved *backup.Operation) bool { return saved.ID == id }); index >= 0 {
			operation = systemBackups[index]
		}
	}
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
	case operation.Damage != "":
		return apierror.Errorf(codeBackupNotFound, "Backup %s cannot be restored: %s", arn, operation.Damage)
	case !operation.IsDone():
		return apierror.Errorf(codeBackupInUse, "Backup is being created: %s", arn)
	default:
		return nil
	}
}

func summarizeBackup(account schema.Account, operation *backup.Operation) schema.BackupSummary {
	source, status := operation.Source, "CREATING"
	if operation.IsDeleted || operation.Failure != "" || operation.Damage != "" {
		status = "DELETED"
	} else if operation.IsDone() {
		status = "AVAILABLE"
	}
	summary := schema.BackupSummary{
		BackupTable: schema.BackupTable{TableName: source.Name, TableArn: account.FormatTableARN(source.Name), TableID: source.UUID},
		BackupDetails: schema.BackupDetails{
			BackupArn: account.FormatBackupARN(source.Name, operation.ID), BackupName: operation.BackupName, BackupStatus: status, BackupType: "USER",
			BackupSizeBytes: operation.SizeBytes, BackupCreationDateTime: schema.NewEpochSeconds(operation.GetBackupTime()),
		},
	}
	if operation.IsSystemBackup() {
		summary.BackupType, summary.BackupExpiryDateTime = "SYSTEM", schema.NewEpochSeconds(operation.ExpiryTime)
	}
	return summary
}

func describeBackup(account schema.Account, operation *backup.Operation) *schema.BackupResponse {
	response, summary, table := &schema.BackupResponse{}, summarizeBackup(account, operation), account.DescribeTable(operation.Source, nil)
	response.BackupDescription.BackupDetails = summary.BackupDetails
	source, features := &response.BackupDescription.SourceTableDetails, &response.BackupDescription.SourceTableFeatureDetails
	source.BackupTable, source.KeySchema, source.TableCreationDateTime = summary.BackupTable, table.KeySchema, table.CreationDateTime
	source.ItemCount, source.TableSizeBytes, source.CapacityDescription = operation.ItemCount, operation.SizeBytes, table.CapacityDescription
	source.BillingMode = "PROVISIONED"
	if operation.Source.PayPerRequest {
		source.BillingMode = "PAY_PER_REQUEST"
	}
	features.LocalSecondaryIndexes, features.GlobalSecondaryIndexes = table.LocalSecondaryIndexes, table.GlobalSecondaryIndexes
	features.StreamDescription, features.DescribeTimeToLiveResponse = table.StreamSpecification, schema.DescribeTimeToLive(operation.Source.TimeToLive)
	return response
}

// waitForFirstAudit gives a restored or copied cluster the time to find out whether its location has the backups that it has inherited.
func (c *Controller) waitForFirstAudit(ctx context.Context) {
	if c.config.Backups == nil {
		return
	}
	c.waitBriefly(ctx, func(ctx context.Context, transaction *kv.Transaction) (bool, error) {
		oldest, err := backup.ListOperations(ctx, transaction, backup.KindBackup, "", 1)
		if len(oldest) == 0 || oldest[0].Point == nil {
			return true, err
		}
		status, err := capture.ReadStatus(ctx, transaction)
		return status.IsAudited || status.IsOwnChain(oldest[0].Point.Chain), err
	})
}

// DescribeBackup describes an on-demand backup, or returns the cause of its failure as an error.
func (c *Controller) DescribeBackup(ctx context.Context, caller Caller, request *schema.BackupRequest) (*schema.BackupResponse, error) {
	c.waitForFirstAudit(ctx)
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.BackupResponse, error) {
		operation, err := readBackup(ctx, transaction, caller.Account, request.BackupArn)
		if err == nil && (operation.Failure != "" || operation.Damage != "") {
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
		if operation.IsSystemBackup() {
			return nil, apierror.Errorf(apierror.CodeValidation, "System backup %s cannot be deleted. It expires at %s", request.BackupArn, operation.ExpiryTime.Format(time.RFC3339))
		}
		if isInUse, err := backup.IsBeingRestored(ctx, transaction, operation.ID); err != nil {
			return nil, err
		} else if isInUse {
			return nil, apierror.Errorf(codeBackupInUse, "Backup is being used to restore a table: %s", request.BackupArn)
		}
		if isInherited, err := backup.IsInherited(ctx, transaction, operation); err != nil {
			return nil, err
		} else if isInherited {
			return nil, apierror.Errorf(codeBackupInUse, "Backup %s belongs to the cluster that this one was restored or copied from. "+
				"Once that cluster is gone for good, an operator can run `lamina backup adopt`", request.BackupArn)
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
			position.ExclusiveStartID = operation.ID
			if !isIncluded(operation) || (position.TableName != "" && position.TableName != operation.Source.Name) {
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

// ListBackups returns one page of on-demand and system backups, oldest first.
func (c *Controller) ListBackups(ctx context.Context, caller Caller, request *schema.ListBackupsRequest) (*schema.ListBackupsResponse, error) {
	position, err := request.Validate(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	c.waitForFirstAudit(ctx)
	isIncluded := func(operation *backup.Operation) bool {
		return !operation.IsDeleted && request.Includes(summarizeBackup(caller.Account, operation).BackupDetails)
	}
	systemBackups, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*[]*backup.Operation, error) {
		listed, err := backup.ListSystemBackups(ctx, transaction, position.TableName)
		return &listed, err
	})
	if err != nil {
		return nil, err
	}
	page, hasMore, err := listOperations(ctx, c, backup.KindBackup, position, isIncluded)
	for _, saved := range *systemBackups {
		if saved.ID > position.ExclusiveStartID && isIncluded(saved) {
			page = append(page, saved)
		}
	}
	slices.SortFunc(page, func(a, b *backup.Operation) int { return strings.Compare(a.ID, b.ID) })
	page, hasMore = page[:min(len(page), position.Limit)], hasMore || len(page) > position.Limit
	response := &schema.ListBackupsResponse{BackupSummaries: []schema.BackupSummary{}}
	for _, operation := range page {
		response.BackupSummaries = append(response.BackupSummaries, summarizeBackup(caller.Account, operation))
	}
	if hasMore {
		response.LastEvaluatedBackupArn = response.BackupSummaries[len(page)-1].BackupArn
	}
	return response, err
}
