package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func (s *system) createBackup() (arn document) {
	return s.call("CreateBackup", `{"TableName":"accounts","BackupName":"backup"}`).get("BackupDetails.BackupArn")
}

func (s *system) waitForBackup(arn document) {
	s.waitForValue("BackupDescription.BackupDetails.BackupStatus", "AVAILABLE", "DescribeBackup", `{"BackupArn":%q}`, arn)
}

// recordFiles returns a function that requires the present files of location to be unchanged.
func recordFiles(t *testing.T, location blob.Location) (requireUnchanged func()) {
	contents := readFiles(t, location, "")
	return func() {
		t.Helper()
		for name, expected := range contents {
			if actual, err := blob.Read(t.Context(), location, name, 0, 0); err != nil || string(actual) != expected {
				t.Errorf("another cluster has deleted or changed %s (read error %v)", name, err)
			}
		}
	}
}

// startRestoredSystem stops the API node of s, and returns a restore of selection that shares its locations.
func (s *system) startRestoredSystem(selection restore.Selection) *system {
	s.killAPINode()
	return s.startSystemFromPlan(s.planRestore(selection))
}

// startSystemFromPlan is startRestoredSystem for a plan that may have been made while s was running.
func (s *system) startSystemFromPlan(plan *restore.Plan) *system {
	s.killAPINode()
	target := startStore(s.t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})
	_, err := plan.Restore(s.t.Context(), target.Admin, ignoreProgress)
	requireNoError(s.t, err)
	target.location, target.exports = s.location, s.exports
	target.startAPINode()
	return target
}

// requireOwnBackupDeletable checks that DeleteBackup still removes the files that s has written.
func (s *system) requireOwnBackupDeletable() {
	arn := s.createBackup()
	s.waitForBackup(arn)
	_, id, _ := strings.Cut(arn.String(), "/backup/")
	if len(s.listFiles("tables/"+id)) == 0 {
		s.t.Fatalf("backup %s has no files", id)
	}
	s.call("DeleteBackup", `{"BackupArn":%q}`, arn)
	s.waitUntil("the files are deleted", func() bool { return len(s.listFiles("tables/"+id))+len(s.listFiles("manifests/"+id)) == 0 })
}

func TestRestoredClusterKeepsTheBackupFilesOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.putItems("accounts", 10, "a")
		arn := source.createBackup()
		source.waitForBackup(arn)
		time.Sleep(3 * time.Second)
		source.killAPINode()
		requireUnchanged := recordFiles(t, source.location)

		target := source.startRestoredSystem(restore.Selection{})
		target.call("RestoreTableFromBackup", restoreBackup, arn, "copy")
		target.requireItems("copy", target.scanItems("accounts", ""))
		target.requireRefusal(inheritedRefusal, "DeleteBackup", `{"BackupArn":%q}`, arn)
		target.call("DescribeBackup", `{"BackupArn":%q}`, arn)
		target.requireOwnBackupDeletable()
		time.Sleep(15 * time.Second)
		requireUnchanged()
	})
}

func TestRestoredClusterKeepsTheOutputOfInheritedOperations(t *testing.T) {
	// At the first second the backup has no Point yet. At the later one it has.
	for name, offset := range map[string]archive.Second{"waiting": 0, "copying": 3} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := startSystem(t, backup.Options{})
				source.createTable("accounts")
				source.putItems("accounts", 10, "a")
				source.setRecovery("accounts", true)
				source.location.readDelay.Store(int64(time.Second / 2))
				exportARN := source.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`).get("ExportDescription.ExportArn")
				second := sleepToNextSecond() + 1 + offset
				arn := source.createBackup()
				source.waitForBackup(arn)
				source.waitForValue("ExportDescription.ExportStatus", "COMPLETED", "DescribeExport", `{"ExportArn":%q}`, exportARN)
				source.location.readDelay.Store(0)
				time.Sleep(5 * time.Second)
				source.killAPINode()
				requireBackupUnchanged, requireExportUnchanged := recordFiles(t, source.location), recordFiles(t, source.exports)

				target := source.startRestoredSystem(restore.Selection{Time: second})
				time.Sleep(30 * time.Second)
				target.call("RestoreTableFromBackup", restoreBackup, arn, "copy")
				target.requireItems("copy", target.scanItems("accounts", ""))
				target.requireRefusal(inheritedRefusal, "DeleteBackup", `{"BackupArn":%q}`, arn)
				time.Sleep(5 * time.Second)
				requireBackupUnchanged()
				requireExportUnchanged()
			})
		})
	}
}

// A relocated copy has every row of the original, and differs only in its cluster id.
func TestRelocatedCopyKeepsTheBackupFilesOfTheOriginal(t *testing.T) {
	for name, isOnDemand := range map[string]bool{"running chain": false, "closed chain": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSystem(t, backup.Options{ClusterID: "original", IsOnDemand: isOnDemand})
				s.createTable("accounts")
				s.putItems("accounts", 10, "a")
				arn := s.createBackup()
				s.waitForBackup(arn)
				time.Sleep(3 * time.Second)
				s.killAPINode()
				requireUnchanged := recordFiles(t, s.location)

				s.options.ClusterID, s.options.Retention = "copy", time.Minute
				s.startAPINode()
				s.putItems("accounts", 5, "b")
				s.requireRefusal(inheritedRefusal, "DeleteBackup", `{"BackupArn":%q}`, arn)
				s.requireOwnBackupDeletable()
				time.Sleep(3 * time.Minute)
				requireUnchanged()
			})
		})
	}
}

func TestRestoredClusterListsOnlyTheBackupsInItsLocationAsAvailable(t *testing.T) {
	for expected, isShared := range map[string]bool{"AVAILABLE": true, "DELETED": false} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := startSystem(t, backup.Options{})
				source.createTable("accounts")
				source.waitForBackup(source.createBackup())
				time.Sleep(3 * time.Second)
				source.killAPINode()
				plan := source.planRestore(restore.Selection{})
				target := startStore(t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})
				_, err := plan.Restore(t.Context(), target.Admin, ignoreProgress)
				requireNoError(t, err)
				if isShared {
					target.location = source.location
				}
				target.startAPINode()
				target.requireEqual(target.call("ListBackups", `{}`).get("BackupSummaries.0.BackupStatus"), expected)
			})
		})
	}
}

// This follows the documented steps. The first copy lacks the seconds until the restart, and the second adds them.
func TestBackupThatMovesToANewURLReportsItsMissingSecondsUntilTheyAreCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(2, "a")
		time.Sleep(3 * time.Second)
		oldLocation, newLocation := s.location, &faultyLocation{Location: blob.NewDirectory(vfs.NewMem(), "/moved")}
		readFiles(t, oldLocation, "").writeTo(t, newLocation)
		second, items := s.saveItems(4, "b")
		time.Sleep(3 * time.Second)
		s.killAPINode()
		s.location = newLocation
		s.startAPINode()

		s.waitForHealth(onlyPastLoss)
		if hasTime(s.listWindows(), second) {
			t.Errorf("the list has %v, whose files were not copied", second)
		}
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.requireItems("latest", items)

		readFiles(t, oldLocation, "").writeTo(t, newLocation)
		s.waitForHealth(noProblems)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", items)
	})
}
