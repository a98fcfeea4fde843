package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func (s *system) getStatus() *capture.Status {
	status, err := capture.GetStatus(s.t.Context(), s.Admin)
	requireNoError(s.t, err)
	return status
}

func TestSharedLocationAlwaysNeedsASource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := startSystem(t, backup.Options{})
		other.createTable("accounts")
		otherARN := other.createBackup()
		other.waitForBackup(otherARN)
		other.killAPINode()
		otherWindow := other.listWindows()[0]

		s := startStore(t, 1, 0, backup.Options{})
		s.location = other.location
		s.startAPINode()
		s.waitForHealth(noProblems)
		if _, err := s.tryPlan(restore.Selection{Time: otherWindow.LatestTime}); err == nil || !strings.Contains(err.Error(), "--source") {
			t.Errorf("a time that only the other cluster has gave the error %v, expected a request for --source", err)
		}
		target := s.startRestoredSystem(restore.Selection{Source: s.getStatus().Source})
		target.requireEqual(target.call("ListBackups", `{}`), `{"BackupSummaries":[]}`)
	})
}

func TestOneNodesOptionsDiscardNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.waitForHealth(noProblems)
		firstTime := s.listWindows()[0].EarliestTime
		s.killAPINode()
		s.options = backup.Options{Retention: time.Minute, IsOnDemand: true}
		s.startAPINode()
		time.Sleep(3 * time.Minute)
		if status, windows := s.getStatus(), s.listWindows(); status.Horizon > firstTime || status.Chain == nil || len(windows) != 1 {
			t.Errorf("the horizon is %v, the chain %v and the windows %v; expected a running chain from %v", status.Horizon, status.Chain, windows, firstTime)
		}
	})
}

func TestRestoredClusterListsTheBackupsThatTheLocationHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		deletedARN := source.createBackup()
		source.waitForBackup(deletedARN)
		second := sleepToNextSecond()
		source.call("DeleteBackup", `{"BackupArn":%q}`, deletedARN)
		source.putItems("accounts", 10, "later")
		laterARN, laterItems := source.createBackup(), source.scanItems("accounts", "")
		source.waitForBackup(laterARN)

		target := source.startRestoredSystem(restore.Selection{Time: second})
		target.waitForHealth("1 of 2 on-demand backups cannot be restored")
		target.requireRefusal("does not exist", "DescribeBackup", `{"BackupArn":%q}`, deletedARN)
		target.call("RestoreTableFromBackup", restoreBackup, laterARN, "copy")
		target.requireItems("copy", laterItems)
	})
}

func TestDeletedTableHasASystemBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.setRecovery("entries", false)
		userARN := s.createBackup()
		s.putItems("accounts", 10, "last")
		items, deletionTime := s.scanItems("accounts", ""), archive.GetSecond(time.Now())
		for _, name := range ledgerTables {
			s.call("DeleteTable", `{"TableName":%q}`, name)
		}
		summaries := s.call("ListBackups", `{"BackupType":"SYSTEM"}`).get("BackupSummaries")
		s.requireEqual(summaries.get("0.BackupName"), "accounts$DeletedTableBackup")
		s.requireEqual(summaries.get("0.BackupExpiryDateTime"), fmt.Sprint(int64(deletionTime)+35*24*3600))
		s.requireEqual(summaries.get("1"), "null")
		arn := summaries.get("0.BackupArn")
		for _, name := range []string{"at-once", "later"} {
			s.requireEqual(s.call("RestoreTableFromBackup", restoreBackup, arn, name).get("TableDescription.RestoreSummary.SourceBackupArn"), arn.String())
			s.requireItems(name, items)
			time.Sleep(15 * time.Second)
		}
		s.requireEqual(s.call("DescribeBackup", `{"BackupArn":%q}`, arn).get("BackupDescription.BackupDetails.BackupType"), "SYSTEM")
		s.requireRefusal("cannot be deleted", "DeleteBackup", `{"BackupArn":%q}`, arn)
		s.requireEqual(s.call("ListBackups", `{}`).get("BackupSummaries.1"), "null")
		s.requireEqual(s.call("ListBackups", `{"BackupType":"ALL","Limit":1}`).get("LastEvaluatedBackupArn"), userARN.String())
		s.requireEqual(s.call("ListBackups", `{"BackupType":"ALL","ExclusiveStartBackupArn":%q}`, userARN).get("BackupSummaries.0.BackupArn"), arn.String())
	})
}
