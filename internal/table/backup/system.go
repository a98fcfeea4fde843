package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ListSystemBackups returns a finished KindBackup, which is not stored, for each deleted table whose
// last state is restorable. They are those of tableName, or of all tables if it is empty, oldest first.
func ListSystemBackups(ctx context.Context, transaction *kv.Transaction, tableName string) ([]*Operation, error) {
	settings, settingError := ListSettings(ctx, transaction, tableName)
	status, statusError := capture.ReadStatus(ctx, transaction)
	if err := errors.Join(settingError, statusError); err != nil {
		return nil, err
	}
	var backups []*Operation
	for _, setting := range settings {
		if setting.Deleted == nil {
			continue
		}
		point, isComplete := setting.FindLastPoint(status, transaction.At.Version)
		// The running chain may have yet to reach the deletion.
		if point == nil || (!isComplete && !status.IsLatest(*point)) {
			continue
		}
		backups = append(backups, &Operation{
			Kind: KindBackup, ID: formatOperationID(setting.DeletedAt.Time(), setting.TableID), BackupName: setting.TableName + "$DeletedTableBackup",
			StartTime: setting.DeletedAt.Time(), ExpiryTime: setting.DeletedAt.Time().Add(setting.getPeriod()),
			Source: setting.Deleted, Tags: setting.DeletedTags, Point: point, Phase: phaseDone, IsIncomplete: !isComplete,
		})
	}
	slices.SortFunc(backups, func(a, b *Operation) int { return strings.Compare(a.ID, b.ID) })
	return backups, nil
}

// IsSystemBackup reports whether o is from ListSystemBackups.
func (o *Operation) IsSystemBackup() bool { return !o.ExpiryTime.IsZero() }
