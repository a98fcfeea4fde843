package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// clockRun writes one new item after another, and requires that the cluster time never decreases.
type clockRun struct {
	*system
	// The cluster time of the commit of item i is after startTimes[i], and at most endTimes[i].
	startTimes, endTimes []time.Time
	lastTime             time.Time
}

func (r *clockRun) readTime() time.Time {
	r.t.Helper()
	at, err := r.Admin.GetReadVersion(r.t.Context())
	requireNoError(r.t, err)
	if at.WallTime.Before(r.lastTime) {
		r.t.Fatalf("the cluster time has decreased from %v to %v", r.lastTime, at.WallTime)
	}
	r.lastTime = at.WallTime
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

// checkSeconds requires that the cluster and the location report the same windows, one
// for each of chainCount chains, and that the seconds around each write have their exact state.
func (r *clockRun) checkSeconds(chainCount int) {
	r.t.Helper()
	time.Sleep(15 * time.Second)
	r.killAPINode()
	reported, listed := r.getStatus().ListWindows(), r.listWindows()
	if len(reported) != chainCount || len(listed) != chainCount {
		r.t.Fatalf("the status has the windows %v and the list %v, expected %d without exclusions", reported, listed, chainCount)
	}
	var seconds []archive.Second
	for _, writeTime := range r.startTimes {
		seconds = append(seconds, archive.GetSecond(writeTime), archive.GetSecond(writeTime)+1)
	}
	slices.Sort(seconds)
	checkedCount := 0
	for _, second := range slices.Compact(seconds) {
		plan, err := r.tryPlan(restore.Selection{Time: second})
		if hasTime(reported, second) != (err == nil) {
			r.t.Fatalf("the plan for %v has the error %v, but the status has %v", second, err, reported)
		} else if err != nil {
			continue
		}
		minCount, _ := slices.BinarySearchFunc(r.endTimes, second.Time(), time.Time.Compare)
		maxCount, _ := slices.BinarySearchFunc(r.startTimes, second.Time(), time.Time.Compare)
		if actual := r.countPlannedItems(plan); actual < minCount || actual > maxCount {
			r.t.Fatalf("the backup of %v has %d items, expected %d to %d", second, actual, minCount, maxCount)
		}
		checkedCount++
	}
	if checkedCount == 0 {
		r.t.Fatalf("the windows %v have no second of a write", reported)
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

func TestRandomClockStepsAndDowntimesCostNoSecond(t *testing.T) {
	for seed := range uint64(4) {
		runClockTest(t, fmt.Sprint(seed), 1, func(r *clockRun) {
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
