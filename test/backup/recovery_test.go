package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestRecoveryChangeSucceedsIfTheStoreStopsAfterItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.location.isDown.Store(true) // The call is still waiting for the first snapshot at the crash.
		time.AfterFunc(time.Second, s.Machines[0].Crash)
		s.requireEqual(s.setRecovery("accounts", true), `{"PointInTimeRecoveryStatus":"ENABLED","RecoveryPeriodInDays":35}`)
	})
}

func TestLatestTimeIsNeverThatOfAnEarlierTableWithTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(3, "a")
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "accounts")
		s.call("DeleteTable", `{"TableName":"accounts"}`) // This only cancels the restore.
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "accounts")
		s.requireItems("accounts", items)

		s.putItems("accounts", 5, "b")
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.requireRefusal("PointInTimeRecoveryUnavailableException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.requireRefusal("PointInTimeRecoveryUnavailableException", "ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "first", second)
		s.requireItems("first", items)
	})
}

func TestRecoveryChangeReplaysItsFirstResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		responses := map[string]string{}
		for _, key := range []string{"enable", "enable", "disable", "enable", "enable again", "disable", "enable"} {
			s.idempotencyKey = key
			response := s.setRecovery("accounts", key != "disable")
			if responses[key] == "" {
				responses[key] = response.String()
			}
			s.requireEqual(response, responses[key])
			if hasTimes := response.get("LatestRestorableDateTime").value != nil; hasTimes != (key != "disable") {
				t.Errorf("the response for the key %q is %s", key, response)
			}
			time.Sleep(3 * time.Second)
		}
	})
}
