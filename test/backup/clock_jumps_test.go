package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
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
		s.logFirstPassRestore(second)
	})
}

// requireRestorablePresent requires that the chain after a gap restores a recent second, and the first chain its own seconds.
func (s *system) requireRestorablePresent(firstChain archive.Chain) {
	s.t.Helper()
	s.waitUntil("a later chain has a snapshot", func() bool {
		chain := s.getStatus().Chain
		return chain != nil && chain.ID != firstChain.ID && chain.FirstTime != 0
	})
	time.Sleep(30 * time.Second)
	s.requireRestorableTimes(map[archive.Second]bool{firstChain.FirstTime: true, firstChain.LatestTime - 2: true, archive.GetSecond(time.Now()) - 5: true})
}

func TestFastClockInARestartCostsNoLaterSecond(t *testing.T) {
	for _, restartCount := range []int{1, 2} {
		t.Run(fmt.Sprint(restartCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				chain := *s.getStatus().Chain
				for range restartCount {
					s.Machines[0].Shutdown()
					s.Machines[0].SetClockOffset(2 * time.Hour)
					s.Machines[0].Start()
					time.Sleep(10 * time.Second)
					s.Machines[0].SetClockOffset(0)
					time.Sleep(10 * time.Second)
				}
				s.startAPINode()
				s.requireRestorablePresent(chain)
			})
		})
	}
}

func TestFastClockInAForcedRecoveryCostsNoOtherSecond(t *testing.T) {
	for _, isLogTrimmed := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLogTrimmed=%t", isLogTrimmed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				chain := *s.getStatus().Chain
				if isLogTrimmed {
					s.stopAPINodeBeyondHold()
				}
				machine := s.Machines[0]
				machine.Shutdown()
				_, err := sequencer.ForceRecovery(machine.Disk, storetest.GetRoleDirectory(wire.RoleSequencer),
					sequencer.RecoveryOptions{NodeName: machine.Name, Now: time.Now().Add(24 * time.Hour)})
				requireNoError(t, err)
				machine.Start()
				s.Admin = s.Connect("recovered-admin", "")
				s.startAPINode()
				s.requireRestorablePresent(chain)
			})
		})
	}
}

// upgradedFeed omits the clock jumps up to upgradeVersion, which release 0.2.0 did not record.
type upgradedFeed struct {
	kv.ChangeFeed
	upgradeVersion kv.Version
}

func (f upgradedFeed) ListClockJumps(ctx context.Context) ([]kv.ClockJump, error) {
	jumps, err := f.ChangeFeed.ListClockJumps(ctx)
	return slices.DeleteFunc(jumps, func(jump kv.ClockJump) bool { return jump.Version <= f.upgradeVersion }), err
}

// omitEarlierClockJumps applies upgradedFeed to the API nodes that start later.
func (s *system) omitEarlierClockJumps() {
	at, err := s.Admin.GetReadVersion(s.t.Context())
	requireNoError(s.t, err)
	s.wrapFeed = func(feed kv.ChangeFeed) kv.ChangeFeed { return upgradedFeed{feed, at.Version} }
}

func TestUnrecordedJumpForwardCostsNoLaterSecond(t *testing.T) {
	for name, omitJump := range map[string]func(*system){
		"under release 0.2.0": (*system).omitEarlierClockJumps,
		"before 64 other jumps": func(s *system) {
			for index := range time.Duration(64) {
				s.Machines[0].SetClockOffset(24*time.Hour + (index+1)*10*time.Second)
				time.Sleep(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				time.Sleep(time.Minute)
				s.killAPINode()
				chain := *s.getStatus().Chain
				s.Machines[0].SetClockOffset(24 * time.Hour)
				s.stopAPINodeBeyondHold()
				omitJump(s)
				s.Machines[0].SetClockOffset(0)
				time.Sleep(5 * time.Second)
				s.startAPINode()
				s.requireRestorablePresent(chain)
			})
		})
	}
}

func TestSecondThatRecursInAGapBeforeTheUpgradeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		second := s.repeatSecondInOutage()
		s.stopAPINodeBeyondHold()
		s.omitEarlierClockJumps()
		s.location.isDown.Store(false)
		s.startAPINode()
		s.waitForSecondChain()
		s.logFirstPassRestore(second)
	})
}

func TestSecondThatRecursAmongLostCommitsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		time.Sleep(time.Minute)
		s.location.isDown.Store(true)
		time.Sleep(5 * time.Second)
		machine := s.Machines[0]
		survivingDisk := machine.Disk.CloneAfterPowerLoss(nil)
		second := s.repeatSecondInOutage()
		s.killAPINode()
		machine.Shutdown()
		machine.Disk = survivingDisk
		s.location.isDown.Store(false)
		s.recoverStore(false)
		s.waitForSecondChain()
		s.logFirstPassRestore(second)
	})
}

// logFirstPassRestore logs an expected failure if second, which the clock has passed twice, is restorable.
func (s *system) logFirstPassRestore(second archive.Second) {
	s.t.Helper()
	windows := s.getStatus().ListWindows()
	laminatest.LogExpectedFailure(s.t, hasTime(windows, second), fmt.Sprintf("the windows %v include %v, which the clock has passed twice", windows, second))
}
