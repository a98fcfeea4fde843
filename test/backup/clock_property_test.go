package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// clockRun writes one new item after another, and requires that the cluster time never decreases.
type clockRun struct {
	*system
	// The cluster time of the commit of item i is after startTimes[i], and at most endTimes[i].
	startTimes, endTimes []time.Time
	lastTime             time.Time
	// disputed has the seconds between the store's clock and a cluster time that was ahead of it.
	disputed []archive.Window
	// repeated has the seconds that the clock was about to reach meanwhile.
	repeated []archive.Second
	// hasOnlyDisputedSeconds allows checkSeconds to compare the state of no second.
	hasOnlyDisputedSeconds bool
}

func (r *clockRun) readTime() time.Time {
	r.t.Helper()
	at, err := r.Admin.GetReadVersion(r.t.Context())
	requireNoError(r.t, err)
	if at.WallTime.Before(r.lastTime) {
		r.t.Fatalf("the cluster time has decreased from %v to %v", r.lastTime, at.WallTime)
	}
	r.lastTime = at.WallTime
	if offset := at.Lead.OverClock; offset > kv.MaxClockOffset {
		clockSecond := archive.GetSecond(at.WallTime.Add(-offset))
		// The offset may have begun just after the previous call, and last until just before the next.
		r.disputed = append(r.disputed, archive.Window{EarliestTime: clockSecond - 1, LatestTime: archive.GetSecond(at.WallTime) + archive.MaxRoundSeconds + 1})
		r.repeated = append(r.repeated, clockSecond+1)
	}
	return at.WallTime
}

// writeItems writes for about duration. The client's clock is the cluster time.
func (r *clockRun) writeItems(duration time.Duration) {
	const interval = 700 * time.Millisecond
	for range duration / interval {
		r.startTimes = append(r.startTimes, r.readTime())
		r.clientClockOffset = time.Until(r.lastTime)
		r.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"}}}`, len(r.startTimes))
		r.endTimes = append(r.endTimes, r.readTime())
		time.Sleep(interval)
	}
}

// checkSeconds requires one saved window for each of chainCount chains. Of the seconds around each write, the cluster
// and the location must both refuse the repeated ones, may refuse the disputed ones, and restore the exact state of the others.
func (r *clockRun) checkSeconds(chainCount int) {
	r.t.Helper()
	for range 15 {
		time.Sleep(time.Second)
		r.readTime()
	}
	r.killAPINode()
	saved, reported, listed := r.getStatus().ListSavedWindows(), r.getStatus().ListWindows(), r.listWindows()
	if len(saved) != chainCount {
		r.t.Fatalf("the status has the saved windows %v, expected %d", saved, chainCount)
	}
	var seconds []archive.Second
	for _, writeTime := range r.startTimes {
		seconds = append(seconds, archive.GetSecond(writeTime), archive.GetSecond(writeTime)+1)
	}
	slices.Sort(seconds)
	checkedCount := 0
	for _, second := range slices.Compact(seconds) {
		plan, err := r.tryPlan(restore.Selection{Time: second})
		switch {
		case hasTime(reported, second) != (err == nil) || hasTime(listed, second) != (err == nil):
			r.t.Fatalf("the plan for %v has the error %v, but the status has %v and the list %v", second, err, reported, listed)
		case err == nil && slices.Contains(r.repeated, second):
			r.t.Fatalf("%v is restorable, although the clock and the cluster time passed it at different moments", second)
		case err != nil && hasTime(saved, second) && !hasTime(r.disputed, second):
			r.t.Fatalf("the plan for %v has the error %v, expected none outside %v", second, err, r.disputed)
		case err != nil:
			continue
		}
		minCount, _ := slices.BinarySearchFunc(r.endTimes, second.Time(), time.Time.Compare)
		maxCount, _ := slices.BinarySearchFunc(r.startTimes, second.Time(), time.Time.Compare)
		if actual := r.countPlannedItems(plan); actual < minCount || actual > maxCount {
			r.t.Fatalf("the backup of %v has %d items, expected %d to %d", second, actual, minCount, maxCount)
		}
		checkedCount++
	}
	if checkedCount == 0 && !r.hasOnlyDisputedSeconds {
		r.t.Fatalf("the windows %v have no second of a write", reported)
	}
	if actual := r.countPlannedItems(r.planRestore(restore.Selection{Source: saved[chainCount-1].Chain.Source})); actual != len(r.startTimes) {
		r.t.Fatalf("the latest state has %d items, expected %d", actual, len(r.startTimes))
	}
}

// forceRecovery recovers the store after downtime, during which its clock is corrected.
func (r *clockRun) forceRecovery(downtime time.Duration) {
	r.killAPINode()
	r.Machines[0].Shutdown()
	r.Machines[0].SetClockOffset(0)
	time.Sleep(downtime)
	r.recoverStore(false)
	r.waitForSecondChain()
}

func runClockTest(t *testing.T, name string, chainCount int, injectFaults func(*clockRun)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := &clockRun{system: startRecoverableSystem(t)}
			r.writeItems(5 * time.Second)
			injectFaults(r)
			r.writeItems(5 * time.Second)
			r.checkSeconds(chainCount)
		})
	})
}

func TestRandomClockStepsAndDowntimesCostOnlyDisputedSeconds(t *testing.T) {
	for seed := range uint64(4) {
		runClockTest(t, fmt.Sprint(seed), 1, func(r *clockRun) {
			r.hasOnlyDisputedSeconds = seed == 2
			random := rand.New(rand.NewPCG(seed, 0))
			for range 8 {
				scale := []time.Duration{0, time.Second, 4 * time.Second, 90 * time.Second, time.Hour}[random.IntN(5)]
				r.Machines[0].SetClockOffset(scale * time.Duration(random.IntN(7)-3) / 3)
				if random.IntN(3) == 0 {
					r.restartStore(time.Duration(random.IntN(20)) * time.Second)
				}
				r.writeItems(time.Duration(2+random.IntN(5)) * time.Second)
			}
		})
	}
}

// In release 0.3.0, each of these restored a wrong state, or refused seconds that no step was near.
func TestBackwardClockStepsRepeatNoSecond(t *testing.T) {
	runClockTest(t, "the cluster is lost before its clock has caught up", 1, func(r *clockRun) {
		r.writeItems(time.Minute) // The step does not reach the first 20 s.
		r.setClockOffset(-40 * time.Second)
	})
	runClockTest(t, "the clock steps back into an outage", 1, func(r *clockRun) {
		r.restartStore(100 * time.Second)
		r.writeItems(5 * time.Second)
		r.setClockOffset(-110 * time.Second)
		r.writeItems(20 * time.Second)
	})
	runClockTest(t, "a long outage follows the correction", 1, func(r *clockRun) {
		r.setClockOffset(2 * time.Hour)
		r.writeItems(5 * time.Second)
		r.setClockOffset(0)
		r.writeItems(5 * time.Second)
		r.killAPINode()
		r.restartStore(2 * time.Hour)
		r.startAPINode()
	})
	runClockTest(t, "the clock steps back repeatedly", 1, func(r *clockRun) {
		for stepCount := range time.Duration(20) {
			r.Machines[0].SetClockOffset(-stepCount * 700 * time.Millisecond)
			r.writeItems(1400 * time.Millisecond)
		}
	})
	runClockTest(t, "many steps follow in a gap", 2, func(r *clockRun) {
		time.Sleep(3 * time.Second)
		r.killAPINode()
		for stepCount := range time.Duration(70) {
			r.setClockOffset(-40 * time.Second * (1 - stepCount%2))
		}
		time.Sleep(wire.MaxHoldAge)
		r.startAPINode()
		r.waitForSecondChain()
	})
	runClockTest(t, "a slow clock precedes a forced recovery", 2, func(r *clockRun) {
		r.setClockOffset(-24 * time.Hour)
		r.writeItems(5 * time.Second)
		r.forceRecovery(5 * time.Second)
	})
	runClockTest(t, "the time is ahead at a forced recovery", 2, func(r *clockRun) {
		r.setClockOffset(2 * time.Hour)
		r.writeItems(5 * time.Second)
		r.setClockOffset(0)
		r.forceRecovery(5 * time.Second)
	})
	runClockTest(t, "the step is among lost commits", 2, func(r *clockRun) {
		time.Sleep(3 * time.Second)
		r.location.isDown.Store(true)
		survivingDisk := r.Machines[0].Disk.CloneAfterPowerLoss(nil)
		r.setClockOffset(-40 * time.Second)
		time.Sleep(5 * time.Second)
		r.readTime()
		r.killAPINode()
		r.Machines[0].Shutdown()
		r.Machines[0].Disk = survivingDisk
		r.Machines[0].SetClockOffset(0)
		r.location.isDown.Store(false)
		r.recoverStore(false)
		r.waitForSecondChain()
	})
}
