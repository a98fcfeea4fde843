package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

func TestBackupStopsWhenItsOnlyTableIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 10, "a")
		items, second := s.scanItems("accounts", ""), sleepToNextSecond()
		time.Sleep(10 * time.Second)
		s.discardKeyClasses(keys.LastID())
		s.createTable("accounts")
		s.setRecovery("accounts", false)
		time.Sleep(5 * time.Minute)
		if s.getStatus().Chain != nil {
			t.Error("the backup still runs, although no table has recovery")
		}
		s.requireEqual(s.call("ListBackups", `{"BackupType":"SYSTEM"}`).get("BackupSummaries"), "[]")

		// The times before the loss remain for the recovery period.
		s.requireRefusal("lamina backup restore-table", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		request := control.OperatorRestore{Store: s.Admin, Location: s.location, SourceName: "accounts", Time: second, TargetName: "copy"}
		_, err := request.Start(t.Context())
		requireNoError(t, err)
		s.requireItems("copy", items)
	})
}
