package control

import (
	"cmp"
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// The codes that only the backup calls use.
const (
	codeRecoveryUnavailable apierror.Code = "PointInTimeRecoveryUnavailableException"
	codeBackupsUnavailable  apierror.Code = "ContinuousBackupsUnavailableException"
	codeInvalidRestoreTime  apierror.Code = "InvalidRestoreTimeException"
	codeInvalidExportTime   apierror.Code = "InvalidExportTimeException"
	codeTableAlreadyExists  apierror.Code = "TableAlreadyExistsException"
	codeTableInUse          apierror.Code = "TableInUseException"
	codeBackupNotFound      apierror.Code = "BackupNotFoundException"
	codeBackupInUse         apierror.Code = "BackupInUseException"
	codeExportNotFound      apierror.Code = "ExportNotFoundException"
	codeExportConflict      apierror.Code = "ExportConflictException"
)

// checkBackupsConfigured uses a code that no client retries.
func (c *Controller) checkBackupsConfigured() error {
	if c.config.Backups != nil {
		return nil
	}
	return apierror.Errorf(apierror.CodeValidation, "This node has no backup location. On the built-in store, start every API node with --backup-url. "+
		"On FoundationDB, use its own tools, fdbbackup and fdbrestore")
}

// readBackupSource is catalog.Read with the backup calls' errors.
func readBackupSource(ctx context.Context, transaction *kv.Transaction, tableName string) (*catalog.Table, error) {
	table, err := catalog.Read(ctx, transaction, tableName)
	if errors.Is(err, catalog.ErrTableNotFound) {
		err = apierror.Errorf(apierror.CodeTableNotFound, "Table not found: %s", tableName)
	}
	return table, err
}

func checkCreated(table *catalog.Table) error {
	if table.IsCreating {
		return apierror.Errorf(codeTableInUse, "Table is being created: %s", table.Name)
	}
	return nil
}

// UpdateContinuousBackups enables or disables point-in-time recovery for a table. If the
// continuous backup has to start, the call waits a few seconds for its first snapshot.
func (c *Controller) UpdateContinuousBackups(ctx context.Context, caller Caller, request *schema.UpdateContinuousBackupsRequest) (*schema.ContinuousBackupsResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	specification := request.PointInTimeRecoverySpecification
	isEnabled := *specification.PointInTimeRecoveryEnabled
	if err := c.checkBackupsConfigured(); err != nil && isEnabled {
		return nil, err
	}
	response, err := changeSchema(ctx, c, caller, "UpdateContinuousBackups", request, func(transaction *kv.Transaction) (*schema.ContinuousBackupsResponse, error) {
		table, err := readBackupSource(ctx, transaction, tableName)
		if err != nil {
			return nil, err
		}
		setting, err := backup.ReadSetting(ctx, transaction, table)
		if err != nil {
			return nil, err
		}
		if setting == nil {
			status, err := capture.ReadStatus(ctx, transaction)
			if err != nil {
				return nil, err
			}
			// The current second may have begun while a restore or an import was still filling the table.
			setting = &backup.Setting{TableName: tableName, TableID: table.ID, EnabledAt: archive.GetSecond(status.Now) + 1, PeriodDays: schema.MaxRecoveryPeriodDays}
			setting.EnabledVersion = transaction.At.Version
		}
		if specification.RecoveryPeriodInDays != nil {
			setting.PeriodDays = int(*specification.RecoveryPeriodInDays)
		}
		if !isEnabled {
			setting.Delete(transaction)
			return c.describeRecovery(nil, nil), nil
		}
		if err := checkCreated(table); err != nil {
			return nil, err
		}
		return c.describeRecovery(setting, nil), setting.Write(transaction)
	})
	if err != nil {
		return nil, err
	}
	if response.ContinuousBackupsDescription.ContinuousBackupsStatus == "" { // Release 0.2.0 recorded an empty response.
		response = c.describeRecovery(nil, nil)
		if isEnabled {
			response = c.describeRecovery(&backup.Setting{PeriodDays: int(*cmp.Or(specification.RecoveryPeriodInDays, new(int64(0))))}, nil)
		}
	}
	if !isEnabled {
		return response, nil
	}
	return c.recordFinalResponse(ctx, caller, request, c.addRestorableTimes(ctx, tableName, response)), nil
}

// addRestorableTimes waits for the times of the setting in enabled. It returns enabled if that setting has changed, or a read fails.
func (c *Controller) addRestorableTimes(ctx context.Context, tableName string, enabled *schema.ContinuousBackupsResponse) *schema.ContinuousBackupsResponse {
	response, periodDays := enabled, enabled.ContinuousBackupsDescription.PointInTimeRecoveryDescription.RecoveryPeriodInDays
	c.waitBriefly(ctx, func(ctx context.Context, transaction *kv.Transaction) (bool, error) {
		current, err := c.readRecovery(ctx, transaction, tableName)
		if err != nil {
			return false, err
		}
		recovery := current.ContinuousBackupsDescription.PointInTimeRecoveryDescription
		if recovery.RecoveryPeriodInDays == 0 || recovery.RecoveryPeriodInDays != cmp.Or(periodDays, recovery.RecoveryPeriodInDays) {
			return true, nil
		}
		response = current
		return recovery.LatestRestorableDateTime != 0, nil
	})
	return response
}

// recordFinalResponse returns the first response that it was given for the caller's Idempotency-Key, so that a replay has the same
// times. Only that key lets a client see two responses. The change has committed, so after a failure it returns response.
func (c *Controller) recordFinalResponse(ctx context.Context, caller Caller, request any, response *schema.ContinuousBackupsResponse) *schema.ContinuousBackupsResponse {
	if caller.Token.IdempotencyKey == "" {
		return response
	}
	caller.Token.IdempotencyKey += "\x00final" // No header has this byte.
	ctx, cancel := context.WithTimeout(ctx, commitReserve/2)
	defer cancel()
	recorded, _ := changeSchema(ctx, c, caller, "UpdateContinuousBackups", request, func(*kv.Transaction) (*schema.ContinuousBackupsResponse, error) { return response, nil })
	return cmp.Or(recorded, response)
}

// DescribeContinuousBackups gives the first and last times to which a table can be restored. A gap may lie between them.
func (c *Controller) DescribeContinuousBackups(ctx context.Context, caller Caller, request *schema.TableRequest) (*schema.ContinuousBackupsResponse, error) {
	tableName, err := caller.Account.ResolveTableName(request.TableName)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ContinuousBackupsResponse, error) {
		return c.readRecovery(ctx, transaction, tableName)
	})
}

func (c *Controller) readRecovery(ctx context.Context, transaction *kv.Transaction, tableName string) (*schema.ContinuousBackupsResponse, error) {
	table, err := readBackupSource(ctx, transaction, tableName)
	if err != nil {
		return nil, err
	}
	setting, err := backup.ReadSetting(ctx, transaction, table)
	if setting == nil {
		return c.describeRecovery(nil, nil), err
	}
	status, err := capture.ReadStatus(ctx, transaction)
	return c.describeRecovery(setting, setting.ListWindows(status)), err
}

// describeRecovery describes a table without point-in-time recovery if setting is nil.
func (c *Controller) describeRecovery(setting *backup.Setting, windows []archive.Window) *schema.ContinuousBackupsResponse {
	response := &schema.ContinuousBackupsResponse{}
	description := &response.ContinuousBackupsDescription
	recovery := &description.PointInTimeRecoveryDescription
	description.ContinuousBackupsStatus, recovery.PointInTimeRecoveryStatus = "DISABLED", "DISABLED"
	if c.config.Backups != nil {
		description.ContinuousBackupsStatus = "ENABLED"
	}
	if setting != nil {
		recovery.PointInTimeRecoveryStatus, recovery.RecoveryPeriodInDays = "ENABLED", setting.PeriodDays
	}
	if len(windows) > 0 {
		recovery.EarliestRestorableDateTime = schema.EpochSeconds(windows[0].EarliestTime)
		recovery.LatestRestorableDateTime = schema.EpochSeconds(windows[len(windows)-1].LatestTime)
	}
	return response
}

// explainMissingTable adds the cause to the error for a table that does not exist because its restore failed.
func explainMissingTable(ctx context.Context, transaction *kv.Transaction, tableName string, cause error) error {
	refusal, isRefusal := errors.AsType[*apierror.Error](cause)
	if !isRefusal || refusal.Code != apierror.CodeResourceNotFound {
		return cause
	}
	switch failure, err := backup.ReadRestoreFailure(ctx, transaction, tableName); {
	case err != nil:
		return err
	case failure == "":
		return cause
	default:
		return apierror.Errorf(refusal.Code, "%s. %s", refusal.Message, failure)
	}
}
