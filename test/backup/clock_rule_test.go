package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

// Each second has one more item than the last. Every second at which the clock was right is either exact or refused, by every reader.
func TestNoClockFaultRestoresTheStateOfAnotherSecond(t *testing.T) {
	const secondsBefore, secondsPerOffset, secondsAfter = 70, 6, 80
	for _, testCase := range []struct {
		offsets         []time.Duration
		maxRefusedCount int
	}{
		{[]time.Duration{-62 * time.Second}, 8},
		{[]time.Duration{-70 * time.Second, -40 * time.Second}, 16},
		{[]time.Duration{-30 * time.Second}, 8},
		{[]time.Duration{30 * time.Second}, 62},
		{[]time.Duration{65 * time.Second}, 8},
	} {
		t.Run(fmt.Sprint(testCase.offsets), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, itemCounts, itemCount := startRecoverableSystem(t), map[archive.Second]int{}, 0
				writeItems := func(secondCount int, offset time.Duration) {
					time.Sleep(100 * time.Millisecond)
					s.Machines[0].SetClockOffset(offset)
					for i := range secondCount {
						itemCount++
						s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"}}}`, itemCount)
						// The store takes up to a second to follow a correction.
						if second := sleepToNextSecond(); offset == 0 && i > 0 {
							itemCounts[second] = itemCount
						}
					}
				}
				writeItems(secondsBefore, 0)
				for _, offset := range testCase.offsets {
					writeItems(secondsPerOffset, offset)
				}
				writeItems(secondsAfter, 0)
				time.Sleep(3 * time.Second)

				listed, reported, refusedCount := s.listWindows(), s.getStatus().ListWindows(), 0
				for second, expected := range itemCounts {
					plan, err := s.tryPlan(restore.Selection{Time: second})
					if hasTime(listed, second) != (err == nil) || hasTime(reported, second) != (err == nil) {
						t.Fatalf("the plan for %v has the error %v, but the list has %v, and the status %v", second, err, listed, reported)
					}
					if err != nil {
						refusedCount++
						s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "refused", second)
					} else if actual := s.countPlannedItems(plan); actual != expected {
						t.Errorf("the backup of %v has %d items, expected %d", second, actual, expected)
					}
				}
				if refusedCount > testCase.maxRefusedCount {
					t.Errorf("%d seconds are refused, expected at most %d; the windows are %v", refusedCount, testCase.maxRefusedCount, listed)
				}
			})
		})
	}
}

func (s *system) countPlannedItems(plan *restore.Plan) (itemCount int) {
	view, err := archive.OpenView(s.t.Context(), s.location, plan.Point)
	requireNoError(s.t, err)
	requireNoError(s.t, view.Scan(s.t.Context(), kv.Range{End: kv.MaxKey}, func(key, _ []byte) error {
		if keys.GetItemTableID(key) != 0 {
			itemCount++
		}
		return nil
	}))
	return itemCount
}

func TestPresentSecondIsRefusedWhileTheClockRepeatsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.Machines[0].SetClockOffset(20 * time.Second)
		time.Sleep(30 * time.Second)
		s.Machines[0].SetClockOffset(0)
		time.Sleep(2 * time.Second)
		s.putItems("accounts", 3, "a")
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", sleepToNextSecond())
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}

func TestNoTimeFromBeforeAClockCorrectionIsTheLatest(t *testing.T) {
	for _, offset := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				s.Machines[0].SetClockOffset(offset)
				time.Sleep(offset + 5*time.Second)
				futureSecond := archive.GetSecond(s.getStatus().Now) - 2
				s.Machines[0].SetClockOffset(0)
				time.Sleep(3 * time.Second)
				writeTime := archive.GetSecond(time.Now())
				s.putItems("accounts", 3, "a")
				time.Sleep(8 * time.Second)

				description := s.call("DescribeContinuousBackups", `{"TableName":"accounts"}`).get("ContinuousBackupsDescription.PointInTimeRecoveryDescription")
				if latest := archive.Second(description.get("LatestRestorableDateTime").value.(float64)); latest > writeTime {
					t.Errorf("LatestRestorableDateTime is %v, although no time has the writes of %v", latest, writeTime)
				}
				s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", futureSecond)
				if health := s.describeHealth(); !strings.Contains(health, "no restore can name the present time") {
					t.Errorf("the status is %s, expected a warning of the clock", health)
				}
				s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
				s.requireItems("copy", s.scanItems("accounts", ""))
				time.Sleep(offset + 30*time.Second)
				s.waitForHealth(noProblems)
			})
		})
	}
}

func TestSecondThatWasUnsavedAtAClockStepIsNotRestoredFromItsNextPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(3, "a")
		s.location.isDown.Store(true)
		time.Sleep(10 * time.Second)
		second := sleepToNextSecond()
		time.Sleep(2 * time.Second)
		s.stepClockBack(90 * time.Second)
		s.putItems("accounts", 5, "b")
		s.location.isDown.Store(false)
		time.Sleep(2 * time.Minute)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		if windows := s.listWindows(); hasTime(windows, second) || !hasTime(windows, second+10) {
			t.Errorf("the list has %v, expected %v and not %v", windows, second+10, second)
		}
	})
}

func TestOperatorRestoreRefusesTheLatestTimeInAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(3, "a")
		time.Sleep(3 * time.Second)
		s.location.isDown.Store(true)
		s.putItems("accounts", 5, "b")
		s.stepClockBack(time.Hour) // This ends the chain.
		request := control.OperatorRestore{Store: s.Admin, Feed: s.Admin.Feed, Location: s.location.Location, SourceName: "accounts", TargetName: "copy"}
		if _, err := request.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "the backup lacks the latest writes") {
			t.Fatalf("the restore without a time returned the error %v, expected a refusal", err)
		}
		request.Time = second
		if _, err := request.Start(t.Context()); err == nil {
			t.Fatalf("the restore to %v succeeded, although that is in the store's future", second)
		}
		s.Machines[0].SetClockOffset(0)
		time.Sleep(2 * time.Second)
		_, err := request.Start(t.Context())
		requireNoError(t, err)
		s.location.isDown.Store(false)
		s.requireItems("copy", items)
	})
}

func TestLostCheckpointLeavesARepeatedSecondRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		earlierSecond, items := s.saveItems(3, "a")
		time.Sleep(30 * time.Second)
		repeatedSecond := sleepToNextSecond() - 5
		s.stepClockBack(20 * time.Second)
		s.putItems("accounts", 5, "b")
		time.Sleep(time.Minute)
		s.killAPINode()
		s.removeFiles("checkpoints/")
		if _, err := s.tryPlan(restore.Selection{Time: repeatedSecond}); err == nil || !strings.Contains(err.Error(), "skipped or repeated") {
			t.Errorf("the plan for %v has the error %v, expected a refusal", repeatedSecond, err)
		}
		if actual := s.countPlannedItems(s.planRestore(restore.Selection{Time: earlierSecond})); actual != len(items) {
			t.Errorf("the backup of %v has %d items, expected %d", earlierSecond, actual, len(items))
		}
		requireNoError(t, archive.DeleteChain(t.Context(), s.location, *s.getStatus().Chain))
		if files := s.listFiles(""); len(files) > 0 {
			t.Errorf("the deleted chain has left %v", files)
		}
	})
}

func TestSecondThatRecursBeforeTheNextChainIsNotRestoredFromItsFirstPass(t *testing.T) {
	const step = 90 * time.Second
	for _, outage := range []time.Duration{20 * time.Second, wire.MaxHoldAge + time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(step + 30*time.Second)
				s.killAPINode()
				s.stepClockBack(step)
				stepSecond := archive.GetSecond(s.getStatus().Now)
				time.Sleep(outage)
				s.startAPINode()
				time.Sleep(30 * time.Second)
				status := s.getStatus()
				for _, windows := range [][]archive.Window{status.ListWindows(), s.listWindows()} {
					for second := stepSecond; second <= min(status.Chain.LatestTime, status.Chains[0].LatestTime); second++ {
						if hasTime(windows, second) {
							t.Fatalf("the windows %v include %v, which the clock has passed twice", windows, second)
						}
					}
					if !hasTime(windows, stepSecond-5) {
						t.Errorf("the windows %v lack %v, which the clock has passed once", windows, stepSecond-5)
					}
				}
			})
		})
	}
}

func TestClockStepThatIsCorrectedBeforeTheNextChainCostsOnlyTheDurationOfTheGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(100 * time.Second)
		second, items := s.saveItems(3, "a")
		s.location.isDown.Store(true)
		s.stepClockBack(90 * time.Second)
		time.Sleep(10 * time.Second)
		s.Machines[0].SetClockOffset(0)
		time.Sleep(2 * time.Second)
		s.location.isDown.Store(false)
		time.Sleep(20 * time.Second)
		if windows := s.listWindows(); hasTime(windows, second-85) || !hasTime(windows, second-60) {
			t.Errorf("the list has %v, expected %v and not %v", windows, second-60, second-85)
		}
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", items)
	})
}

func TestJumpForwardMakesNoRepeatedSecondRestorableBeforeItIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.stepClockBack(40 * time.Second)
		time.Sleep(5 * time.Second)
		second := s.repeatSecondInOutage()
		if windows := s.getStatus().ListWindows(); hasTime(windows, second) || !hasTime(windows, second-20) {
			t.Errorf("the status has %v, expected %v and not %v", windows, second-20, second)
		}
		s.location.isDown.Store(false)
		time.Sleep(time.Minute)
		if windows := s.getStatus().ListWindows(); hasTime(windows, second) || !hasTime(windows, second+10) {
			t.Errorf("the status has %v, expected %v and not %v", windows, second+10, second)
		}
		s.waitForHealth(noProblems)
	})
}

func TestSecondThatRecursBetweenTwoUnsavedClockStepsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		earlierSecond, items := s.saveItems(2, "b")
		time.Sleep(time.Minute)
		second := s.repeatSecondInOutage()
		s.requireRefusal("has yet to save", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireRefusal("has yet to save", "ExportTableToPointInTime", `{"TableArn":"%saccounts","S3Bucket":"exports","ExportTime":%d}`, tableARNPrefix, second)
		request := control.OperatorRestore{Store: s.Admin, Feed: s.Admin.Feed, Location: s.location.Location, SourceName: "accounts", Time: second, TargetName: "operator"}
		if _, err := request.Start(t.Context()); err == nil {
			t.Errorf("the operator's restore to %v succeeded, although the clock has passed it twice", second)
		}
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", earlierSecond)
		s.location.isDown.Store(false)
		time.Sleep(30 * time.Second)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("earlier", items)
	})
}

// repeatSecondInOutage takes the location down, and corrects a clock that is 40 s behind. It returns a second that the clock has passed meanwhile.
func (s *system) repeatSecondInOutage() archive.Second {
	s.location.isDown.Store(true)
	s.stepClockBack(40 * time.Second)
	s.putItems("accounts", 3, "a")
	second := archive.GetSecond(s.getStatus().Now) + 3
	time.Sleep(5 * time.Second)
	s.Machines[0].SetClockOffset(0)
	time.Sleep(2 * time.Second)
	return second
}

func TestClockStepBackHidesNoFailureOfTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.location.isDown.Store(true)
		s.stepClockBack(time.Hour)
		time.Sleep(50 * time.Second)
		if health := s.describeHealth(); !strings.Contains(health, "the backup has failed for") {
			t.Errorf("the status is %s, expected the failure", health)
		}
	})
}

func TestRepeatThatWasUnsavedAtAClockStepStaysRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.killAPINode()
		s.stepClockBack(40 * time.Second)
		second := archive.GetSecond(s.getStatus().Now) + 2
		time.Sleep(3 * time.Second)
		s.Machines[0].SetClockOffset(-time.Hour)
		time.Sleep(2 * time.Second)
		s.startAPINode()
		time.Sleep(time.Minute)
		if windows := s.listWindows(); hasTime(windows, second) || !hasTime(windows, second-10) {
			t.Errorf("the list has %v, expected %v and not %v", windows, second-10, second)
		}
	})
}
