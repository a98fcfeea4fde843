package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/history"
)

// outageTimeout is how long the operator lets an outage last before mounting another volume.
const outageTimeout = 15 * time.Second

var beyondToleranceSeedCount = flag.Uint64("beyond-tolerance-seed-count", 2, "the count of seeds that TestLossOfAnOversizedZone and TestAllVolumesUnmounted run")

// Three of the five log nodes are in the lost zone, so writes stop until the repair.
func TestLossOfAnOversizedZone(t *testing.T) {
	runBeyondTolerance(t, []storetest.Options{{NodeCount: 3}}, func(r *randomRun) {
		first := r.drawMachine(40)
		for range 2 {
			r.members = append(r.members, r.AddMachineWithRoles(first.Zone, first.Roles))
		}
		r.splitRanges()
		for range 2 {
			r.runRound(func() {
				r.saveDiskImages()
				r.failMachines(r.listZoneMembers(first.Zone), false)
			})
		}
	})
}

func TestAllVolumesUnmounted(t *testing.T) {
	layouts := []storetest.Options{{NodeCount: 3}, {NodeCount: 7, StorageNodeCount: 4}, {NodeCount: 5}, {NodeCount: 6, StorageNodeCount: 3}, {NodeCount: 1}}
	runBeyondTolerance(t, layouts, func(r *randomRun) {
		r.sleepUnderLightLoad(r.drawDuration(time.Second, time.Minute), func() {})
		r.runRound(func() {
			r.operations.Wait() // their timeouts are shorter than the round
			r.unmountAllStorage(r.drawDuration(10*time.Second, time.Minute))
		})
	})
}

// runBeyondTolerance runs runRounds under the history workload, on one of layouts for each seed.
func runBeyondTolerance(t *testing.T, layouts []storetest.Options, runRounds func(*randomRun)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*beyondToleranceSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &randomRun{random: rand.New(rand.NewPCG(seed, 5)), diskImages: map[*storetest.Machine][]diskImage{}}
				options := layouts[seed%uint64(len(layouts))]
				options.Seed, options.SyncLatency = seed, r.drawDuration(200*time.Microsecond, 10*time.Millisecond)
				options.Policy = placement.Policy{RebuildDelay: r.drawDuration(2*time.Second, 20*time.Second), MaxRangeBytes: drawElement(r, []int64{64 << 10, 0})}
				r.system = startSystem(t, options, 2, table.Config{})
				t.Cleanup(r.operations.Wait)
				r.startWorkload(seed, 0)
				runRounds(r)
				r.checkResults()
			})
		})
	}
}

// unmountAllStorage restarts every storage node on an empty directory, for duration. The cluster may
// rebuild itself on those, so the volumes return in reverse order, each after the cluster has settled.
func (r *randomRun) unmountAllStorage(duration time.Duration) {
	var repairs []func()
	maxInterval := drawElement(r, []time.Duration{time.Millisecond, time.Second, 20 * time.Second})
	for _, index := range r.random.Perm(len(r.members)) {
		if machine := r.members[index]; machine.HasRole(wire.RoleStorage) {
			repairs = append(repairs, r.unmountDisk(machine))
			time.Sleep(r.drawDuration(maxInterval/200, maxInterval))
		}
	}
	r.sleepUnderLightLoad(duration, func() {})
	r.workload.SetCallInterval(lightCallInterval / 10)
	for _, repair := range slices.Backward(repairs) {
		r.waitUntilHealthyOrUnavailable()
		repair()
	}
	r.workload.SetCallInterval(r.callInterval)
	r.waitUntilHealthyOrUnavailable()
	if r.isBatchOnTemporaryDisks() {
		r.finishWithoutFinalReads()
	}
}

// isBatchOnTemporaryDisks reports whether a range is unavailable because a node lacks a batch that is
// not trimmed, after enough log nodes to hold all its copies have left their temporary disks.
func (r *randomRun) isBatchOnTemporaryDisks() bool {
	logNodes := slices.DeleteFunc(slices.Clone(r.members), func(machine *storetest.Machine) bool {
		return !machine.HasRole(wire.RoleLog) || !machine.HasRole(wire.RoleStorage)
	})
	status, err := r.fetchStatus()
	return err == nil && status.UnavailableRangeCount > 0 && len(logNodes) >= r.Admin.Locator.GetTopology().GetMinBatchCopies() &&
		slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.NeedsReset })
}

// finishWithoutFinalReads ends a run that has lost all log copies of a batch, which no unattended repair undoes.
func (r *randomRun) finishWithoutFinalReads() {
	ctx, cancel := context.WithTimeout(r.t.Context(), resumeTimeout)
	defer cancel()
	recorded, err := r.workload.Finish(ctx)
	report := history.Check(recorded)
	report[history.Recovery] = history.Result{}
	if err := report.Err(); err != nil {
		r.t.Fatalf("%v\n%s", err, saveHistory(recorded))
	}
	r.t.Skipf("all log copies of a batch are on the temporary disks, so only replays and errors were checked; the final reads returned error %v", err)
}

// waitUntilHealthyOrUnavailable returns once the cluster is healthy, or has had no leader or an unavailable range for outageTimeout.
func (r *randomRun) waitUntilHealthyOrUnavailable() {
	availableTime, unhealthyTime := time.Now(), time.Now()
	r.waitUntil("the cluster is healthy or stays unavailable", recoveryTimeout, func() bool {
		status, err := r.fetchStatus()
		if err == nil && status.FailureTolerance >= 0 {
			availableTime = time.Now()
		}
		if err != nil || !status.IsHealthy || slices.ContainsFunc(r.members, func(machine *storetest.Machine) bool { return !machine.IsReady() }) {
			unhealthyTime = time.Now()
		}
		return time.Since(unhealthyTime) > 3*wire.ReportInterval || time.Since(availableTime) > outageTimeout
	})
}
