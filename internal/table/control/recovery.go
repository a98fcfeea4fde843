package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/wait"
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

const (
	// A call waits for the backup for at most maxBackupWait, and half of its remaining time.
	maxBackupWait      = 5 * time.Second
	backupPollInterval = 50 * time.Millisecond
)

// checkBackupsConfigured uses a code that no client retries.
func (c *Controller) checkBackupsConfigured() error {
	if c.config.Backups != nil {
		return nil
	}
	return apierror.Errorf(apierror.CodeValidation, "This node has no backup location. On the built-in store, start every API node with --backup-url. "+
		"On FoundationDB, use its own tools, fdbbackup and fdbrestore")
}

// waitBriefly returns when isReady is true, fails, or has taken too long. The caller then reports the state that it finds.
func (c *Controller) waitBriefly(ctx context.Context, isReady func(*kv.Transaction) (bool, error)) {
	timeout := maxBackupWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		result, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*bool, error) {
			result, err := isReady(transaction)
			return &result, err
		})
		if err != nil || *result || !wait.Sleep(ctx, backupPollInterval) {
			return
		}
	}
}

// waitForRestorable lets the backup reach requested, unless that is in the future. With
// a nil requested it waits for every write that was acknowledged before the call.
// It returns the second that it has waited for, or 0 if the store did not answer.
func (c *Controller) waitForRestorable(ctx context.Context, tableName string, requested *schema.EpochSeconds) (awaited archive.Second) {
	c.waitBriefly(ctx, func(transaction *kv.Transaction) (bool, error) {
		status, err := capture.ReadStatus(ctx, transaction)
		if err != nil {
			return true, err
		}
		if awaited == 0 {
			awaited = archive.GetSecond(status.GetLogTime()) + 1
		}
		settings, err := backup.ListSettings(ctx, transaction, tableName)
		if err != nil || len(settings) == 0 || (requested != nil && archive.GetSecond(requested.GetTime()) > awaited) {
			return true, err
		}
		if requested != nil {
			awaited = archive.GetSecond(requested.GetTime())
		}
		hasReached := len(status.Chains) > 0 && status.Chains[len(status.Chains)-1].LatestTime >= awaited
		return hasReached || (settings[len(settings)-1].DeletedAt != 0 && !status.IsRunning()), nil
	})
	return awaited
}

// readBackupSource is catalog.Read with the backup calls' errors.
func readBackupSource(ctx context.Context, transaction *kv.Transaction, tableName string) (*catalog.Table, error) {
	table, err := catalog.Read(ctx, transaction, tableName)
	if errors.Is(err, catalog.ErrTableNotFound) {
		err = apierror.Errorf(apierror.CodeTableNotFound, "Table not found: %s", tableName)
	}
	return table, err
}

func checkSourceCreated(table *catalog.Table) error {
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
			// The current second may have begun while a restore or an import was still filling the table.
			setting = &backup.Setting{TableName: tableName, TableID: table.ID, EnabledAt: archive.GetSecond(transaction.At.WallTime) + 1, PeriodDays: schema.MaxRecoveryPeriodDays}
		}
		if specification.RecoveryPeriodInDays != nil {
			setting.PeriodDays = int(*specification.RecoveryPeriodInDays)
		}
		if !isEnabled {
			setting.Delete(transaction)
			return c.describeRecovery(nil, nil), nil
		}
		if err := checkSourceCreated(table); err != nil {
			return nil, err
		}
		return c.describeRecovery(setting, nil), setting.Write(transaction)
	})
	if err != nil {
		return nil, err
	}
	// The change has committed, so a read that fails only leaves out the restorable times.
	c.waitBriefly(ctx, func(transaction *kv.Transaction) (bool, error) {
		current, err := c.readRecovery(ctx, transaction, tableName)
		if err != nil {
			return false, err
		}
		response = current
		recovery := current.ContinuousBackupsDescription.PointInTimeRecoveryDescription
		return recovery.RecoveryPeriodInDays == 0 || recovery.LatestRestorableDateTime != 0, nil
	})
	return response, nil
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

// findRecoveryPoint returns the table that had tableName at the requested time, with its
// present or last settings, and the state to read. A nil requested means the latest time
// of the table that has the name, or else of the last one that had it.
func findRecoveryPoint(ctx context.Context, transaction *kv.Transaction, tableName string, requested *schema.EpochSeconds, invalidTime apierror.Code) (*catalog.Table, *archive.Point, error) {
	settings, err := backup.ListSettings(ctx, transaction, tableName)
	if err != nil {
		return nil, nil, err
	}
	live, err := catalog.Read(ctx, transaction, tableName)
	switch {
	case live == nil && (len(settings) == 0 || !errors.Is(err, catalog.ErrTableNotFound)):
		_, err = readBackupSource(ctx, transaction, tableName)
		return nil, nil, err
	case len(settings) == 0, requested == nil && live != nil && settings[len(settings)-1].TableID != live.ID:
		return nil, nil, apierror.Errorf(codeRecoveryUnavailable, "Point in time recovery is not enabled for table '%s'", tableName)
	case requested == nil && settings[len(settings)-1].IsSuperseded:
		return nil, nil, apierror.Errorf(codeRecoveryUnavailable, "Point in time recovery is not available for the last table named '%s'. A time selects an earlier table with that name", tableName)
	case requested == nil:
		settings = settings[len(settings)-1:]
	}
	status, err := capture.ReadStatus(ctx, transaction)
	if err != nil {
		return nil, nil, err
	}
	var intervals []string
	for _, setting := range slices.Backward(settings) {
		source := setting.Deleted
		if source == nil {
			source = live
		}
		for _, window := range slices.Backward(setting.ListWindows(status)) {
			if requested == nil {
				return source, setting.FindLatestPoint(status), nil
			}
			if second := archive.GetSecond(requested.GetTime()); window.EarliestTime <= second && second <= window.LatestTime {
				return source, &archive.Point{Chain: window.Chain, Time: second}, nil
			}
			intervals = append(intervals, fmt.Sprintf("%v to %v", window.EarliestTime, window.LatestTime))
		}
	}
	if len(intervals) == 0 {
		return nil, nil, apierror.Errorf(codeRecoveryUnavailable, "Table '%s' has no restorable time yet: the backup has no complete snapshot of it. See `lamina status`", tableName)
	}
	return nil, nil, apierror.Errorf(invalidTime, "Table '%s' is not restorable to %v. Its restorable times are %.1000s",
		tableName, archive.GetSecond(requested.GetTime()), strings.Join(intervals, ", and "))
}

// prepareDeletion keeps the backups of a table usable after transaction has deleted it.
func prepareDeletion(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) error {
	switch isAwaited, err := backup.IsAwaitingBackup(ctx, transaction, table.ID); {
	case err != nil:
		return err
	case isAwaited:
		return apierror.Errorf(apierror.CodeResourceInUse, "Attempt to change a resource which is still in use: Table is being backed up: %s", table.Name)
	default:
		return backup.RecordDeletion(ctx, transaction, table)
	}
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
