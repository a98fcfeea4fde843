package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// InspectBackup returns the manifest of an on-demand backup, or archive.ErrDamaged if it cannot be restored.
func InspectBackup(ctx context.Context, inspector *archive.Inspector, id string) (Manifest, error) {
	manifest, err := ReadManifest(ctx, inspector.Location, id)
	if err != nil {
		return manifest, err
	}
	return manifest, inspector.InspectFiles(ctx, getBackupPrefix(id), manifest.Files)
}

// listCompleteBackups returns the on-demand backups that were made successfully, oldest first.
func listCompleteBackups(ctx context.Context, store kv.Store) ([]Operation, error) {
	backups, err := jobs.ListResults[Operation](ctx, store, keys.BackupOperation(byte(KindBackup), ""))
	return slices.DeleteFunc(backups, func(saved Operation) bool { return !saved.IsDone() || saved.Failure != "" }), err
}

// auditBackups is capture.Config.AuditTableBackups. It updates each backup's Damage.
func (r *Runner) auditBackups(ctx context.Context, status *capture.Status, inspector *archive.Inspector) (summary string, err error) {
	backups, err := listCompleteBackups(ctx, r.config.Store)
	lostCount := 0
	for i := 0; i < len(backups) && err == nil; i++ {
		saved, damage := &backups[i], ""
		_, err = InspectBackup(ctx, inspector, saved.ID)
		if errors.Is(err, archive.ErrDamaged) {
			damage, lostCount, err = fmt.Sprintf("%.*s", maxFailureLength, err), lostCount+1, nil
			summary = fmt.Sprintf("%d of %d on-demand backups cannot be restored, such as %s of table %s: %s", lostCount, len(backups), saved.BackupName, saved.Source.Name, damage)
		}
		if damage != "" && saved.Damage == "" {
			err = r.capture.CheckLocation(ctx, status, manifestPrefix+saved.ID)
		}
		if err == nil && damage != saved.Damage {
			err = r.saveDamage(ctx, saved.ID, damage)
		}
	}
	return summary, err
}

func (r *Runner) saveDamage(ctx context.Context, id, damage string) error {
	return jobs.RunTransaction(ctx, r.config.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		saved, err := ReadOperation(ctx, transaction, KindBackup, id)
		if saved == nil {
			return err
		}
		saved.Damage = damage
		return saved.write(transaction)
	})
}
