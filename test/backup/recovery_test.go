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
