package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// recoverWithCorrectClock forces a recovery after downtime, and waits for the snapshot of the chain that this starts.
func (s *system) recoverWithCorrectClock(downtime time.Duration) {
	chainCount := len(s.getStatus().Chains)
	s.Machines[0].Shutdown()
	s.Machines[0].SetClockOffset(0)
	time.Sleep(downtime)
	s.recoverStore(false)
	s.waitUntil("another chain has a snapshot", func() bool { return len(s.getStatus().Chains) > chainCount })
}

func TestSlowClockBeforeAForcedRecoveryCostsNoEarlierSecond(t *testing.T) {
	for _, isStepSaved := range []bool{true, false} {
		t.Run(fmt.Sprintf("isStepSaved=%t", isStepSaved), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				second, _ := s.saveItems(3, "a")
				time.Sleep(10 * time.Second)
				if !isStepSaved {
					s.killAPINode()
				}
				s.stepClockBack(24 * time.Hour)
				time.Sleep(20 * time.Second)
				if isStepSaved {
					s.killAPINode()
				}
				s.recoverWithCorrectClock(5 * time.Second)
				windows := s.getStatus().ListWindows()
				laminatest.LogExpectedFailure(t, !hasTime(windows, second), fmt.Sprintf("the windows %v lack %v, which the clock has passed once", windows, second))
			})
		})
	}
}

func TestSecondThatRecursLateInAnOutageBeforeAForcedRecoveryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.Machines[0].SetClockOffset(2 * time.Hour)
		time.Sleep(20 * time.Second)
		second := s.getStatus().Chain.LatestTime - 2
		s.Machines[0].SetClockOffset(0)
		s.waitForSecondChain()
		s.saveItems(3, "a")
		s.killAPINode()
		s.recoverWithCorrectClock(3 * time.Hour)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
	})
}
