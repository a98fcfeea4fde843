package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const inheritedRefusal = "lamina backup adopt"

func (s *system) adoptBackups(expectedCount int) {
	inherited, err := backup.ListInherited(s.t.Context(), s.Admin)
	if err != nil || len(inherited) != expectedCount {
		s.t.Fatalf("%d backups are inherited, with error %v; expected %d", len(inherited), err, expectedCount)
	}
	for _, saved := range inherited {
		requireNoError(s.t, backup.TakeOwnership(s.t.Context(), s.Admin, saved.ID))
	}
}

// restoreWithInheritedBackups returns a cluster whose source made one backup before the restored second, and one after it.
func restoreWithInheritedBackups(t *testing.T) (target *system, arns []document) {
	source := startSystem(t, backup.Options{})
	source.createTable("accounts")
	source.putItems("accounts", 4, "a")
	arns = append(arns, source.createBackup())
	source.waitForBackup(arns[0])
	second := sleepToNextSecond()
	arns = append(arns, source.createBackup())
	source.waitForBackup(arns[1])
	target = source.startRestoredSystem(restore.Selection{Time: second})
	target.waitForHealth(noProblems)
	return target, arns
}

func TestDeleteBackupRemovesTheFilesOfAnInheritedBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, arns := restoreWithInheritedBackups(t)
		for _, arn := range arns {
			target.requireRefusal(inheritedRefusal, "DeleteBackup", `{"BackupArn":%q}`, arn)
		}
		target.adoptBackups(len(arns))
		target.adoptBackups(0)
		for _, arn := range arns {
			target.call("DeleteBackup", `{"BackupArn":%q}`, arn)
		}
		target.waitUntil("the files are deleted", func() bool {
			return len(target.listFiles("tables/"))+len(target.listFiles("manifests/")) == 0
		})
	})
}

func TestRehearsedRestoreDeletesNoBackupThatItsSourceHasAdopted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		production, arns := restoreWithInheritedBackups(t)
		production.adoptBackups(len(arns))
		time.Sleep(3 * time.Second)
		rehearsal := production.startRestoredSystem(restore.Selection{Source: production.getStatus().Source})
		rehearsal.waitForHealth(noProblems)
		rehearsal.requireRefusal(inheritedRefusal, "DeleteBackup", `{"BackupArn":%q}`, arns[0])
	})
}
