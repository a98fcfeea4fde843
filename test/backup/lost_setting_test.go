package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestBackupStopsWhenItsOnlyTableIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		time.Sleep(10 * time.Second)
		s.discardKeyClasses(keys.LastID())
		s.createTable("accounts")
		s.setRecovery("accounts", false)
		time.Sleep(5 * time.Minute)
		laminatest.LogExpectedFailure(t, s.getStatus().Chain != nil, "the backup still runs, although no table has recovery")
	})
}
