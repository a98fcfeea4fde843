package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
)

const (
	clockTickInterval = 300 * time.Millisecond
	// clockAccuracy is the product's tolerance of 100 ms, plus the duration of a write.
	clockAccuracy    = 150 * time.Millisecond
	maxRoundDuration = 2500 * time.Millisecond
)

// clockRun writes one item in each tick, and models the state of each second from the store's clock at the ticks.
type clockRun struct {
	*system
	// tickTimes[i] is the store's time just before item i was written.
	tickTimes    []time.Time
	lastRealTime time.Time
	// A step forward hides an unsaved step back from the windows until its round is saved. A restore then relies on hasUnsavedPass.
	backStepTime, hidingStepTime time.Time
	// passes has, for each second, the ticks after which the clock ran through it without a step.
	passes map[archive.Second][]int
}

func startClockRun(t *testing.T) *clockRun {
	return &clockRun{system: startRecoverableSystem(t), passes: map[archive.Second][]int{}}
}

func (r *clockRun) recordPass(now time.Time) {
	lastIndex := len(r.tickTimes) - 1
	previous, second := archive.GetSecond(r.tickTimes[lastIndex]), archive.GetSecond(now)
	step := now.Sub(r.tickTimes[lastIndex]) - time.Since(r.lastRealTime)
	if step.Abs() < clockAccuracy {
		if previous < second {
			r.passes[second] = append(r.passes[second], lastIndex)
		}
		return
	}
	if r.tickTimes[lastIndex].Sub(previous.Time()) < clockAccuracy {
		// The store may have ordered no step between such a pass and the jump.
		r.passes[previous] = slices.DeleteFunc(r.passes[previous], func(tickIndex int) bool { return tickIndex == lastIndex-1 })
	}
	if step < 0 {
		r.backStepTime = time.Now()
	} else if time.Since(r.backStepTime) <= maxRoundDuration {
		r.hidingStepTime = time.Now()
	}
}

// runTicks checks after each tick that every restorable second is in the past, and was passed at most once.
func (r *clockRun) runTicks(duration time.Duration) {
	for range duration / clockTickInterval {
		status, tickIndex := r.getStatus(), len(r.tickTimes)
		if tickIndex > 0 {
			r.recordPass(status.Now)
		}
		r.tickTimes, r.lastRealTime = append(r.tickTimes, status.Now), time.Now()
		r.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"}}}`, tickIndex)

		windows := status.ListWindows()
		for _, window := range windows {
			if window.LatestTime.Time().Sub(status.Now) > clockAccuracy {
				r.t.Fatalf("at %v, the window %v includes a future second", status.Now, window)
			}
		}
		for second, passes := range r.passes {
			if len(passes) > 1 && hasTime(windows, second) && (time.Since(r.hidingStepTime) > maxRoundDuration || !r.hasUnsavedPass(status, second)) {
				r.t.Fatalf("at %v, the windows %v include %v, which the clock has passed after the ticks %v", status.Now, windows, second, passes)
			}
		}
		if tickIndex%10 == 0 {
			r.checkLatestTime()
		}
		time.Sleep(clockTickInterval)
	}
}

func (r *clockRun) hasUnsavedPass(status *capture.Status, second archive.Second) bool {
	hasPass, err := (&capture.PassFinder{Feed: r.Admin.Feed}).HasUnsavedPass(r.t.Context(), status, second)
	requireNoError(r.t, err)
	return hasPass
}

func (r *clockRun) checkLatestTime() {
	description := r.call("DescribeContinuousBackups", `{"TableName":"accounts"}`)
	latest, isSet := description.get("ContinuousBackupsDescription.PointInTimeRecoveryDescription.LatestRestorableDateTime").value.(float64)
	if !isSet {
		return
	}
	second, now := archive.Second(latest), r.tickTimes[len(r.tickTimes)-1]
	if second.Time().Sub(now) > clockAccuracy {
		r.t.Fatalf("at %v, LatestRestorableDateTime is %v", now, second)
	}
	r.checkItemCount(second, r.getStatus().ListWindows())
}

// checkItemCount requires that second, if it is in windows, has exactly the writes from before the clock first passed it.
func (r *clockRun) checkItemCount(second archive.Second, windows []archive.Window) {
	for _, window := range windows {
		if hasTime([]archive.Window{window}, second) && len(r.passes[second]) > 0 {
			tickIndex := r.passes[second][0]
			actual := r.countPlannedItems(&restore.Plan{Point: archive.Point{Chain: window.Chain, Time: second}})
			isLastWriteOptional := second.Time().Sub(r.tickTimes[tickIndex]) < clockAccuracy
			if actual != tickIndex+1 && (actual != tickIndex || !isLastWriteOptional) {
				r.t.Fatalf("the backup of %v has %d items, expected %d", second, actual, tickIndex+1)
			}
		}
	}
}

// checkAllSeconds compares the windows of the cluster and of the commands with the model.
func (r *clockRun) checkAllSeconds() {
	reported, listed := r.getStatus().ListWindows(), r.listWindows()
	for second := range r.passes {
		r.checkItemCount(second, reported)
		if hasTime(reported, second) && !hasTime(listed, second) {
			r.t.Errorf("%v is in the status %v, but not in the list %v", second, reported, listed)
		}
	}
}

func TestRandomClockStepsNeverRestoreAWrongState(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, random := startClockRun(t), rand.New(rand.NewPCG(seed, 0))
				r.runTicks(20 * time.Second)
				for range 6 {
					// The scales cover a repeat within a second, a pass, a skip and the end of a chain.
					scale := []time.Duration{0, time.Second, 4 * time.Second, 30 * time.Second, 90 * time.Second}[random.IntN(5)]
					r.Machines[0].SetClockOffset(scale * time.Duration(random.IntN(7)-3) / 3)
					r.runTicks(time.Duration(2+random.IntN(20)) * time.Second)
				}
				r.checkAllSeconds()

				// Each offset and its half-speed catch-up end within this time.
				r.Machines[0].SetClockOffset(0)
				r.runTicks(3 * time.Second)
				time.Sleep(3 * time.Minute)
				r.runTicks(6 * time.Second)
				r.checkAllSeconds()
				if windows, second := r.getStatus().ListWindows(), archive.GetSecond(time.Now())-3; !hasTime(windows, second) {
					t.Errorf("the windows %v lack the recent second %v", windows, second)
				}
				r.waitForHealth(noProblems)
			})
		})
	}
}

func TestSmallClockStepsCostOnlyTheirOwnSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, random := startClockRun(t), rand.New(rand.NewPCG(1, 0))
		var offset time.Duration
		var distantSeconds []archive.Second
		for range 80 {
			offset -= time.Duration(500+random.IntN(500)) * time.Millisecond
			r.Machines[0].SetClockOffset(offset)
			// The store follows within a second, and the log catches up within two more.
			r.runTicks(time.Duration(5000+random.IntN(1000)) * time.Millisecond)
			distantSeconds = append(distantSeconds, archive.GetSecond(r.tickTimes[len(r.tickTimes)-1]))
			r.runTicks(1500 * time.Millisecond)
		}
		r.runTicks(3 * time.Second)
		r.checkAllSeconds()
		windows := r.getStatus().ListWindows()
		for _, second := range distantSeconds {
			if !hasTime(windows, second) {
				t.Errorf("%v is not restorable, although no step was near it", second)
			}
		}
	})
}
