package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestClusterGetsANewSourceAfterAForcedRecoveryIsUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 5, "a")
		s.waitForHealth(noProblems)
		time.Sleep(3 * time.Second)
		s.killAPINode()
		machine, oldSource := s.Machines[0], s.getStatus().Source
		machine.Shutdown()
		copied := machine.Disk.CloneAfterPowerLoss(nil)
		s.recoverStore(false)
		time.Sleep(20 * time.Second)
		if status := s.getStatus(); status.Source != oldSource || len(status.Chains) != 2 {
			t.Fatalf("after the recovery the chains are %+v, expected 2 of the source %s", status.Chains, oldSource)
		}

		s.killAPINode()
		machine.Crash()
		machine.Disk = copied
		machine.Start()
		s.Admin = s.Connect("second-admin", "")
		s.startAPINode()
		time.Sleep(20 * time.Second)
		s.putItems("accounts", 10, "b")
		time.Sleep(3 * time.Second)
		if _, err := s.tryPlan(restore.Selection{}); err == nil || !strings.Contains(err.Error(), "--source") {
			t.Errorf("choosing the latest time returned %v, expected a request for --source", err)
		}
		if reports := s.verifyBackup(restore.Selection{Source: s.getStatus().Source}); reports[0].ItemCount != 10 {
			t.Errorf("the cluster's source has %+v, expected 10 items", reports)
		}
	})
}
