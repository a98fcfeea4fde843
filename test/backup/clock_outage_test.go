package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// restartStore returns the seconds that the store's clock has passed while its only node was down, if that clock is right.
func (s *system) restartStore(downtime time.Duration) archive.Interval {
	s.Machines[0].Shutdown()
	startTime := archive.GetSecond(time.Now())
	time.Sleep(downtime)
	s.Machines[0].Start()
	return archive.Interval{EarliestTime: startTime + 1, LatestTime: archive.GetSecond(time.Now())}
}

func TestSecondThatRecursWhileTheStoreIsDownIsNotRestoredFromItsFirstPass(t *testing.T) {
	for _, step := range []time.Duration{30 * time.Second, 70 * time.Second} {
		for _, downtime := range []time.Duration{3 * time.Second, 10 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(step, downtime), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := startRecoverableSystem(t)
					earlierSecond, items := s.saveItems(1, "a")
					time.Sleep(3 * time.Second)
					s.Machines[0].SetClockOffset(step)
					time.Sleep(step + 3*time.Second)
					s.Machines[0].SetClockOffset(0)
					time.Sleep(6 * time.Second)
					s.putItems("accounts", 5, "b")
					time.Sleep(3 * time.Second)
					outage := s.restartStore(downtime)
					time.Sleep(2 * step)

					reported := s.getStatus().ListWindows()
					for second := outage.EarliestTime; second <= outage.LatestTime; second++ {
						plan, err := s.tryPlan(restore.Selection{Time: second})
						if hasTime(reported, second) != (err == nil) || (err == nil && s.countPlannedItems(plan) != 5) {
							t.Fatalf("the plan for %v has the error %v, expected a refusal or 5 items; the status has %v", second, err, reported)
						}
					}
					s.requireItemCounts(map[archive.Second]int{earlierSecond: len(items), archive.GetSecond(time.Now()) - 3: 5})
				})
			})
		}
	}
}

func TestUnsavedClockStepAndOutageLeaveNoRepeatedSecondRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.location.isDown.Store(true)
		s.stepClockBack(40 * time.Second)
		second := archive.GetSecond(s.getStatus().Now) + 10
		s.restartStore(time.Minute)
		time.Sleep(10 * time.Second)
		s.requireRefusal("has yet to save", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.location.isDown.Store(false)
		time.Sleep(30 * time.Second)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
	})
}

func TestSlowClockThatIsCorrectedInARestartLeavesTheEarlierTimesRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(3, "a")
		s.saveItems(5, "b")
		s.stepClockBack(2 * time.Hour)
		time.Sleep(10 * time.Second)
		s.Machines[0].Shutdown()
		s.Machines[0].SetClockOffset(0)
		time.Sleep(10 * time.Second)
		s.Machines[0].Start()
		time.Sleep(20 * time.Second)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", items)
	})
}

func TestRestoreOfTheLatestStateResumesAfterAClockStep(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Second, 70 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(80 * time.Second)
				s.stepClockBack(step)
				s.putItems("accounts", 3, "a")
				time.Sleep(8 * time.Second)
				s.killAPINode()
				point := s.planRestore(restore.Selection{}).Point
				if _, err := s.tryPlan(restore.Selection{Time: point.Time}); err == nil {
					t.Fatalf("%v can be named, expected a repeated second", point.Time)
				}
				resumed := s.planRestore(restore.Selection{Time: point.Time, ChainID: point.Chain.ID})
				if itemCount := s.countPlannedItems(resumed); resumed.Point.Chain.ID != point.Chain.ID || itemCount != 3 {
					t.Errorf("the plan has %d items of the chain %s, expected 3 of %s", itemCount, resumed.Point.Chain.ID, point.Chain.ID)
				}
			})
		})
	}
}

func TestSmallClockStepInAGapLeavesNoRepeatedSecondRestorable(t *testing.T) {
	for _, step := range []time.Duration{0, 40 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				lastSecond, stepSeconds := s.getStatus().Chain.LatestTime, archive.Second(step/time.Second)
				s.Machines[0].SetClockOffset(-step)
				s.stopAPINodeBeyondHold()
				s.startAPINode()
				s.waitUntil("a second chain has a snapshot", func() bool { return len(s.getStatus().Chains) == 2 })
				for _, windows := range [][]archive.Window{s.getStatus().ListWindows(), s.listWindows()} {
					for second := lastSecond - stepSeconds + 1; second <= lastSecond; second++ {
						if hasTime(windows, second) {
							t.Fatalf("the windows %v include %v, which the clock has passed twice", windows, second)
						}
					}
					if second := lastSecond - stepSeconds*11/10; !hasTime(windows, second) {
						t.Errorf("the windows %v lack %v, which the clock has passed once", windows, second)
					}
				}
			})
		})
	}
}

func TestStartWithAFastClockLeavesALaterDowntimeRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		s.Machines[0].SetClockOffset(365 * 24 * time.Hour)
		time.Sleep(5 * time.Second)
		s.startAPINode()
		s.waitForHealth(noProblems)
		s.Machines[0].SetClockOffset(0)
		time.Sleep(15 * time.Second)
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		outage := s.restartStore(10 * time.Second)
		time.Sleep(20 * time.Second)
		s.requireItemCounts(map[archive.Second]int{outage.EarliestTime + 3: 3})
	})
}
