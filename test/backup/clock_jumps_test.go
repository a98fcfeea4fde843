package backup

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func (s *system) waitForSecondChain() {
	s.waitUntil("a second chain has a snapshot", func() bool { return len(s.getStatus().Chains) == 2 })
}

// requireRestorableTimes checks the windows of the cluster and of the location.
func (s *system) requireRestorableTimes(expected map[archive.Second]bool) {
	s.t.Helper()
	for _, windows := range [][]archive.Window{s.getStatus().ListWindows(), s.listWindows()} {
		for second, isExpected := range expected {
			if actual := hasTime(windows, second); actual != isExpected {
				s.t.Errorf("the windows %v include %v: %t, expected %t", windows, second, actual, isExpected)
			}
		}
	}
}

func TestJumpForwardInAGapHidesNoRepeatedSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		second := s.repeatSecondInOutage()
		lastSecond := s.getStatus().Chain.LatestTime
		s.stopAPINodeBeyondHold()
		s.startAPINode()
		// The log no longer has the steps, and the location is down, so no chain can record them.
		s.requireRefusal("has yet to save", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.location.isDown.Store(false)
		s.waitForSecondChain()
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireRestorableTimes(map[archive.Second]bool{second - 8: true, second: false, second + 8: true, lastSecond: true})
	})
}

func TestDowntimeInAGapHidesNoRepeatedSecond(t *testing.T) {
	for name, test := range map[string]struct {
		step              time.Duration
		isRestartedAtOnce bool
	}{
		"no step":                        {0, false},
		"the seconds recur before it":    {40 * time.Second, false},
		"the seconds recur while in it":  {40 * time.Second, true},
		"a short step precedes the stop": {8 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				lastSecond := s.getStatus().Chain.LatestTime
				if test.step > 0 {
					s.stepClockBack(test.step)
				}
				if !test.isRestartedAtOnce {
					s.stopAPINodeBeyondHold()
				}
				s.restartStore(2 * time.Minute)
				s.stopAPINodeBeyondHold()
				s.startAPINode()
				s.waitForSecondChain()
				s.requireRestorableTimes(map[archive.Second]bool{
					lastSecond - archive.Second(test.step/time.Second) - 2: true,
					lastSecond - 2: test.step == 0,
					lastSecond:     test.step == 0,
				})
			})
		})
	}
}

func TestWrongClockInAGapCostsNoSecondThatItDidNotPass(t *testing.T) {
	for _, offset := range []time.Duration{-365 * 24 * time.Hour, 365 * 24 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				chain := s.getStatus().Chain
				s.Machines[0].SetClockOffset(offset)
				time.Sleep(10 * time.Second)
				s.Machines[0].SetClockOffset(0)
				s.stopAPINodeBeyondHold()
				s.startAPINode()
				s.waitForSecondChain()
				time.Sleep(10 * time.Second)
				s.requireRestorableTimes(map[archive.Second]bool{chain.FirstTime: true, chain.LatestTime: true, archive.GetSecond(time.Now()) - 5: true})
			})
		})
	}
}

func TestStatusReportsAGapForUnsavedRepeatedSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		second := s.repeatSecondInOutage()
		status := s.getStatus()
		requireNoError(t, status.ReadUnsavedPasses(t.Context(), s.Admin.Feed))
		windows := status.ListWindows()
		if len(windows) != 2 || hasTime(windows, second) || !hasTime(windows, second-8) || !hasTime(windows, second+8) {
			t.Fatalf("the windows are %v, expected two, with a gap of a few seconds around %v", windows, second)
		}
		expected := fmt.Sprintf("%v to %v", windows[0].LatestTime, windows[1].EarliestTime)
		if health := s.describeHealth(); !strings.Contains(health, expected) {
			t.Errorf("the status is %s, expected the gap %s", health, expected)
		}
	})
}

func TestForcedRecoveryHidesNoRepeatedSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.killAPINode()
		lastSecond := s.getStatus().Chain.LatestTime
		s.stepClockBack(40 * time.Second)
		s.restartStore(time.Minute)
		time.Sleep(5 * time.Second)
		s.stopAPINodeBeyondHold()
		s.Machines[0].Shutdown()
		s.Machines[0].SetClockOffset(0)
		s.recoverStore(false)
		s.waitForSecondChain()
		s.requireRestorableTimes(map[archive.Second]bool{lastSecond - 42: true, lastSecond - 20: false})
	})
}

func TestSecondThatRecursBeforeManyClockJumpsInAGapIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		second := s.repeatSecondInOutage()
		s.killAPINode()
		for index := range time.Duration(64) {
			s.Machines[0].SetClockOffset((index + 1) * 10 * time.Second)
			time.Sleep(2 * time.Second)
		}
		s.stopAPINodeBeyondHold()
		s.location.isDown.Store(false)
		s.startAPINode()
		s.waitForSecondChain()
		windows := s.getStatus().ListWindows()
		laminatest.LogExpectedFailure(t, hasTime(windows, second), fmt.Sprintf("the windows %v include %v, which the clock has passed twice", windows, second))
	})
}
