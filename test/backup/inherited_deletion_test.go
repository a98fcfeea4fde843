package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDeleteBackupRemovesTheFilesOfAnInheritedBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.putItems("accounts", 4, "a")
		arn := source.createBackup()
		source.waitForBackup(arn)
		time.Sleep(3 * time.Second)

		target := source.startRestoredSystem(restore.Selection{})
		target.call("DeleteBackup", `{"BackupArn":%q}`, arn)
		time.Sleep(15 * time.Second)
		laminatest.LogExpectedFailure(t, len(target.listBackups().TableBackups) > 0, "DeleteBackup succeeded, but the location still has the backup")
	})
}
