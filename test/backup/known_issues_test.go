package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSingleNodeWritesNoBackupBeforeItsVolumeIsFirstMounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		mount.isUnmounted.Store(true)
		s.startAPINode()
		time.Sleep(time.Minute)
		fileCount := len(readFiles(t, mount.local, ""))
		laminatest.LogExpectedFailure(t, fileCount > 0, fmt.Sprintf("%d files are under the mount point, expected none", fileCount))
	})
}

func TestClockStepsAboveTheLimitCostOnlyTheirOwnSeconds(t *testing.T) {
	const stepCount = 4100
	chain := archive.Chain{LatestTime: 60 * stepCount}
	for index := range archive.Second(stepCount) {
		chain.AddRepeat(60*index, 0)
	}
	windowCount := len(archive.ExcludeAmbiguousTimes([]archive.Window{{Chain: chain, LatestTime: chain.LatestTime}}, nil))
	laminatest.LogExpectedFailure(t, windowCount < stepCount, fmt.Sprintf("%d of %d intervals after a step are restorable", windowCount, stepCount))
}

func TestSecondThatRecursLateInAnOutageIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.Machines[0].SetClockOffset(2 * time.Hour)
		time.Sleep(10 * time.Second)
		second := archive.GetSecond(s.getStatus().Now) - 4
		s.Machines[0].SetClockOffset(0)
		time.Sleep(10 * time.Second)
		s.killAPINode()
		s.restartStore(2 * time.Hour)
		s.startAPINode()
		time.Sleep(30 * time.Second)
		windows := s.getStatus().ListWindows()
		laminatest.LogExpectedFailure(t, hasTime(windows, second), fmt.Sprintf("the windows %v include %v, which the clock has passed twice", windows, second))
	})
}

func TestSlowChainOfAnEarlierReleaseTakesNoSecondFromOneWithADowntime(t *testing.T) {
	// The versions of the first chain account for 1,000 of its 5,000 seconds. The second one began 1,000 s behind.
	first := archive.Chain{ID: "0000000000000000-00000000", FirstTime: 1000, LatestTime: 6000, Version: wire.VersionsIn(1000 * time.Second)}
	second := archive.Chain{ID: "00000000ffffffff-00000000", FirstTime: 5000, LatestTime: 7000}
	windows := archive.ExcludeAmbiguousTimes([]archive.Window{{Chain: second, EarliestTime: 5000, LatestTime: 7000}}, []archive.Chain{first, second})
	laminatest.LogExpectedFailure(t, hasTime(windows, 5500), fmt.Sprintf("the windows %v of the second chain include a second of the first", windows))
}

func TestOfflineRestoreRefusesASecondAboveTheLostClustersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		second := sleepToNextSecond() - 3
		s.stepClockBack(40 * time.Second)
		s.putItems("accounts", 3, "a")
		time.Sleep(10 * time.Second)
		s.killAPINode()
		if itemCount := s.countPlannedItems(s.planRestore(restore.Selection{})); itemCount != 3 {
			t.Fatalf("the latest state has %d items, expected 3", itemCount)
		}
		plan, err := s.tryPlan(restore.Selection{Time: second})
		isIncomplete := err == nil && s.countPlannedItems(plan) != 3
		laminatest.LogExpectedFailure(t, isIncomplete, fmt.Sprintf("the backup of %v lacks writes that the store dated before it, expected a refusal", second))
	})
}

func TestSecondOfAnOutageThatTheClockStepsBackIntoIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(10 * time.Second)
		second := s.restartStore(100*time.Second).EarliestTime + 30
		time.Sleep(20 * time.Second)
		s.putItems("accounts", 3, "a")
		time.Sleep(5 * time.Second)
		s.stepClockBack(120 * time.Second)
		time.Sleep(50 * time.Second)
		windows := s.getStatus().ListWindows()
		laminatest.LogExpectedFailure(t, hasTime(windows, second), fmt.Sprintf("the windows %v include %v, which first passed during the outage", windows, second))
	})
}
