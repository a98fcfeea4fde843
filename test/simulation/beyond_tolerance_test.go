package simulation

import (
	"errors"
	"flag"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// outageTimeout is how long the operator lets an outage last before mounting another volume.
const outageTimeout = 15 * time.Second

var beyondToleranceSeedCount = flag.Uint64("beyond-tolerance-seed-count", 2, "the count of seeds that TestLossOfAnOversizedZone and TestAllVolumesUnmounted run")

// Three of the five log nodes are in the lost zone, so writes stop until the repair.
func TestLossOfAnOversizedZone(t *testing.T) {
	runSeedsOnLayouts(t, *beyondToleranceSeedCount, []storetest.Options{{NodeCount: 3}}, func(r *randomRun) {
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
	runSeedsOnLayouts(t, *beyondToleranceSeedCount, layouts, func(r *randomRun) {
		r.sleepUnderLightLoad(r.drawDuration(time.Second, time.Minute), func() {})
		r.runRound(func() {
			r.operations.Wait() // their timeouts are shorter than the round
			r.unmountAllStorage(r.drawDuration(10*time.Second, time.Minute))
		})
	})
}

// unmountAllStorage restarts every storage node on an empty directory, for duration. The cluster may
// rebuild itself on those, so the volumes return in reverse order, each after the cluster has settled.
func (r *randomRun) unmountAllStorage(duration time.Duration) {
	var repairs []func()
	temporaryDisks := map[*storetest.Machine]*storetest.Disk{}
	maxInterval := drawElement(r, []time.Duration{time.Millisecond, time.Second, 20 * time.Second})
	for _, index := range r.random.Perm(len(r.members)) {
		if machine := r.members[index]; machine.HasRole(wire.RoleStorage) {
			mountVolume := r.unmountDisk(machine)
			repairs = append(repairs, func() {
				machine.Crash()
				temporaryDisks[machine] = machine.Disk
				mountVolume()
			})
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
	if r.isWaitingForBatch() { // all its copies may be on the temporary disks
		for _, machine := range r.members {
			if disk := temporaryDisks[machine]; disk != nil && machine.HasRole(wire.RoleLog) {
				r.copyLogSegments(machine, disk)
			}
		}
	}
}

// isWaitingForBatch reports whether a range is unavailable while a node lacks a batch that is not trimmed.
func (r *randomRun) isWaitingForBatch() bool {
	status, err := r.fetchStatus()
	return err == nil && status.UnavailableRangeCount > 0 && slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.NeedsReset })
}

// copyLogSegments restarts machine with the commit log of temporaryDisk added to its own. Each segment is self-contained.
func (r *randomRun) copyLogSegments(machine *storetest.Machine, temporaryDisk *storetest.Disk) {
	start := r.shutDownMachine(machine)
	directory := storetest.GetRoleDirectory(wire.RoleLog)
	names, err := temporaryDisk.List(directory)
	for _, name := range names {
		if name := path.Join(directory, name); path.Ext(name) == ".segment" {
			err = errors.Join(err, vfs.CopyAcrossFS(temporaryDisk, name, machine.Disk, name))
		}
	}
	if err != nil {
		r.t.Fatalf("copying the log segments of %s: %v", machine.Name, err)
	}
	r.logEvent("copied the log segments of the temporary disk of %s", machine.Name)
	start()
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
