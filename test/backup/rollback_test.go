package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// stopAPINodeBeyondHold returns once the store has dropped the log that the running chain needs.
func (s *system) stopAPINodeBeyondHold() {
	s.killAPINode()
	time.Sleep(wire.MaxHoldAge + time.Minute)
}

func TestRolledBackClusterGetsANewSourceIfItsAPINodesStartLate(t *testing.T) {
	for name, hasLaterChain := range map[string]bool{"one chain": false, "a later chain": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSystem(t, backup.Options{})
				s.createTable("accounts")
				s.putItems("accounts", 5, "a")
				s.waitForHealth(noProblems)
				time.Sleep(3 * time.Second)
				s.killAPINode()
				machine, oldSource := s.Machines[0], s.getStatus().Source
				copied := machine.Disk.CloneAfterPowerLoss(nil)
				if hasLaterChain {
					time.Sleep(time.Minute) // That chain's id then follows the id of the chain after the rollback.
					s.stopAPINodeBeyondHold()
				}
				s.startAPINode()
				s.putItems("accounts", 10, "b")
				time.Sleep(20 * time.Second)
				if source := s.getStatus().Source; source != oldSource {
					t.Fatalf("the source changed from %s to %s without a rollback", oldSource, source)
				}

				s.killAPINode()
				machine.Crash()
				machine.Disk = copied
				machine.Start()
				s.Admin = s.Connect("second-admin", "")
				s.stopAPINodeBeyondHold()
				s.startAPINode()
				time.Sleep(20 * time.Second)

				if _, err := s.tryPlan(restore.Selection{}); err == nil || !strings.Contains(err.Error(), "--source") {
					t.Errorf("choosing the latest time returned %v, expected a request for --source", err)
				}
				for source, expected := range map[string]int{oldSource: 10, s.getStatus().Source: 5} {
					if reports := s.verifyBackup(restore.Selection{Source: source}); int(reports[0].ItemCount) != expected {
						t.Errorf("source %s has %+v, expected %d items", source, reports, expected)
					}
				}
			})
		})
	}
}
