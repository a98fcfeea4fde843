package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const (
	backupRequest = `{"TableName":"accounts","BackupName":"backup"}`
	backupBehind  = "has yet to save the writes before this call"
)

func (s *system) requireBackupItems(arn document, expected []string) {
	s.t.Helper()
	s.waitForBackup(arn)
	s.call("RestoreTableFromBackup", restoreBackup, arn, "from-backup")
	s.requireItems("from-backup", expected)
}

func TestCreateBackupIsRefusedDuringAnOutage(t *testing.T) {
	for name, isOnDemand := range map[string]bool{"running chain": false, "no chain": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, outage := startSystem(t, backup.Options{IsOnDemand: isOnDemand}), 30*time.Second
				s.createTable("accounts")
				if !isOnDemand {
					s.waitForHealth(noProblems)
					outage += wire.MaxHoldAge
				}
				s.location.isDown.Store(true)
				s.requireRefusal("ServiceUnavailable", "CreateBackup", backupRequest)
				s.putItems("accounts", 5, "later")
				time.Sleep(outage)
				s.location.isDown.Store(false)
				if isOnDemand {
					s.waitForHealth(noProblems)
					time.Sleep(9 * time.Minute)
					s.waitForHealth("there is no continuous backup")
				} else {
					s.waitForHealth("has a gap since")
					s.requireRefusal("ContinuousBackupsUnavailableException", "CreateBackup", backupRequest)
				}
				s.requireEqual(s.call("ListBackups", `{}`), `{"BackupSummaries":[]}`)
				s.call("DeleteTable", `{"TableName":"accounts"}`)
			})
		})
	}
}

func TestBackupHasNoLaterWriteAfterASlowFirstSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		items := s.scanItems("accounts", "")
		s.location.readDelay.Store(int64(4 * time.Second))
		time.AfterFunc(20*time.Second, func() { s.location.readDelay.Store(0) })
		response, body := s.send("CreateBackup", backupRequest)
		for attemptCount := 1; attemptCount < 10 && response.Status == http.StatusServiceUnavailable; attemptCount++ {
			response, body = s.send("CreateBackup", backupRequest)
		}
		s.putItems("accounts", 5, "later")
		s.requireBackupItems(body.get("BackupDetails.BackupArn"), items)
	})
}

func TestLatestTimeIsRefusedWhileTheBackupIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(3, "a")
		s.location.isDown.Store(true)
		_, items := s.saveItems(5, "b")
		s.requireRefusal(backupBehind, "RestoreTableToPointInTime", restoreToLatest, "accounts", "live")
		s.requireRefusal(backupBehind, "ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.requireRefusal(backupBehind, "RestoreTableToPointInTime", restoreToLatest, "accounts", "deleted")
		s.location.isDown.Store(false)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.requireItems("copy", items)
	})
}

func TestTableDeletedInAGapHasNoLatestTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(3, "a")
		s.location.isDown.Store(true)
		s.saveItems(5, "b")
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		time.Sleep(wire.MaxHoldAge + time.Minute)
		s.location.isDown.Store(false)
		time.Sleep(15 * time.Second)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", items)
	})
}

func TestCopiesHaveEveryWriteAfterAClockCorrection(t *testing.T) {
	for _, step := range []time.Duration{3 * time.Second, 30 * time.Second, 5 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				s.saveItems(3, "a")
				s.Machines[0].SetClockOffset(step)
				time.Sleep(4 * time.Second)
				s.Machines[0].SetClockOffset(0)
				time.Sleep(min(step/3, 12*time.Second))
				s.putItems("accounts", 5, "b")
				items, arn := s.scanItems("accounts", ""), s.createBackup()
				s.putItems("accounts", 6, "c")
				s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "live")
				s.requireItems("live", s.scanItems("accounts", ""))
				s.requireBackupItems(arn, items)

				s.putItems("accounts", 7, "d")
				items = s.scanItems("accounts", "")
				s.call("DeleteTable", `{"TableName":"accounts"}`)
				s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "deleted")
				s.requireItems("deleted", items)
			})
		})
	}
}

func TestRestoredClusterNeverFillsAnInheritedBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		source.putItems("accounts", 3, "a")
		source.location.readDelay.Store(int64(time.Second / 4))
		arn := source.createBackup()
		second := archive.GetSecond(time.Now()) + 1
		source.waitForBackup(arn)
		source.location.readDelay.Store(0)
		time.Sleep(2 * time.Second)
		source.removeFiles("manifests/") // As if the source had been lost before it wrote them.
		source.removeFiles("tables/")
		id := source.getStatus().Source
		targets := []*system{source.startRestoredSystem(restore.Selection{Time: second - 1, Source: id}), source.startRestoredSystem(restore.Selection{Time: second, Source: id})}
		time.Sleep(15 * time.Second)
		for _, target := range targets {
			target.requireRefusal("BackupNotFoundException", "DescribeBackup", `{"BackupArn":%q}`, arn)
		}
	})
}

func TestRetrySucceedsWhileTheBackupStaysBehind(t *testing.T) {
	for operation, request := range map[string]string{
		"CreateBackup":              backupRequest,
		"RestoreTableToPointInTime": fmt.Sprintf(restoreToLatest, "accounts", "copy"),
	} {
		t.Run(operation, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				s.saveItems(3, "a")
				s.location.readDelay.Store(int64(6 * time.Second)) // Each round reads the checkpoint.
				time.Sleep(15 * time.Second)
				s.putItems("accounts", 5, "b")
				items := s.scanItems("accounts", "")

				s.idempotencyKey = "key"
				s.requireRefusal(backupBehind, operation, "%s", request)
				response, body := s.send(operation, "%s", request)
				for attemptCount := 2; attemptCount < 20 && response.Status == http.StatusServiceUnavailable; attemptCount++ {
					response, body = s.send(operation, "%s", request)
				}
				if response.Status != http.StatusOK {
					t.Fatalf("the last attempt returned %s", response.Body)
				}
				s.idempotencyKey = "another key"
				s.requireRefusal(backupBehind, operation, "%s", strings.Replace(request, "copy", "other", 1))

				s.idempotencyKey = ""
				s.putItems("accounts", 6, "later")
				s.location.readDelay.Store(0)
				if operation == "CreateBackup" {
					s.requireBackupItems(body.get("BackupDetails.BackupArn"), items)
				} else {
					s.requireItems("copy", items)
				}
			})
		})
	}
}
