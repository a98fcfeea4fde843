package simulation

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const (
	// A simulated second costs about 2 ms of CPU per running node, and a call
	// 0.5 ms. So the load is light in the middle of a long round, and most
	// rounds of large clusters are short.
	lightCallInterval = 3 * time.Second
	fullLoadDuration  = 2 * time.Second
	maxSmallNodeCount = 3
)

// nodeSet holds the targets of one long fault.
type nodeSet struct {
	machines []*storetest.Machine
	apiNodes []*apiNode
}

// drawLongDuration returns the length of a run's long round. Each band outlasts
// more of the timers in docs/design/timers.md.
func (r *randomRun) drawLongDuration(nodeCount int) time.Duration {
	draw := r.random.IntN(100)
	if nodeCount > maxSmallNodeCount {
		draw = min(draw, r.random.IntN(100))
	}
	switch {
	case draw < 65: // leases, verdicts, rebuilds
		return r.drawDuration(10*time.Second, 5*time.Minute)
	case draw < 90: // the token window, request times, shard iterators
		return r.drawDuration(10*time.Minute, 25*time.Minute)
	}
	return r.drawDuration(token.BucketSpan+2*time.Minute, time.Hour) // token records
}

// injectLongFaults applies faults that keep the synced data to any nodes, for duration.
func (r *randomRun) injectLongFaults(duration time.Duration) {
	r.logEvent("start a long round of %v", duration)
	r.saveDiskImages()
	r.operations.Wait() // their timeouts are shorter than the round
	if r.drawChance(15) {
		r.stopAllStorage(duration)
		return
	}
	repairs := []func(){r.holdRequests(duration)}
	isAffected := map[string]bool{}
	for range 1 + r.random.IntN(2) {
		targets, kind := r.drawNodeSet(), r.random.IntN(100)
		isMixed := r.drawChance(25)
		addFault := func(host string, faults []func() func()) {
			if isMixed {
				kind = r.random.IntN(100)
			}
			if !isAffected[host] {
				isAffected[host] = true
				repairs = append(repairs, faults[kind%len(faults)]())
			}
		}
		for _, machine := range targets.machines {
			addFault(machine.Host, append(r.listLongHostFaults(machine.Host),
				func() func() { return r.crashMachine(machine) }, func() func() { return r.crashMachine(machine) },
				func() func() { return r.shutDownMachine(machine) }, func() func() { return r.injectIOErrors(machine) }))
		}
		for _, node := range targets.apiNodes {
			addFault(node.name, append(r.listLongHostFaults(node.name), func() func() { return r.killAPINode(node) }))
		}
		time.Sleep(r.drawDuration(time.Millisecond, 5*time.Second))
	}
	if r.drawChance(15) {
		repairs = append(repairs, r.partitionNetwork())
	}
	// Some faults may end at half time, so that their nodes run without the others.
	r.random.Shuffle(len(repairs), func(i, j int) { repairs[i], repairs[j] = repairs[j], repairs[i] })
	earlyCount := drawElement(r, []int{0, 0, r.random.IntN(len(repairs))})
	r.sleepUnderLightLoad(duration, func() {
		r.runRepairs(repairs[:earlyCount], time.Second)
		r.disturbCopySource(isAffected)
	})
	r.runRepairs(repairs[earlyCount:], drawElement(r, []time.Duration{10 * time.Millisecond, 3 * time.Second}))
}

// disturbCopySource applies a short fault to a node that keeps changes for an absent one.
func (r *randomRun) disturbCopySource(isAffected map[string]bool) {
	topology := r.Admin.Locator.GetTopology()
	for _, machine := range r.members {
		node := topology.FindNodeByName(machine.Name)
		isSource := node != nil && slices.ContainsFunc(topology.Ranges, func(keyRange wire.KeyRange) bool {
			return keyRange.HasMember(node.ID) && slices.ContainsFunc(keyRange.Replicas, func(id wire.NodeID) bool { return topology.FindNode(id).IsDown })
		})
		if isSource && !isAffected[machine.Host] {
			repair := drawElement(r, r.listTransientFaults())(machine)
			time.Sleep(r.drawDuration(10*time.Millisecond, 30*time.Second))
			repair()
			return
		}
	}
}

func (r *randomRun) listLongHostFaults(host string) []func() func() {
	var faults []func() func()
	for _, fault := range []func(string) func(){r.pauseHost, r.pauseHost, r.pauseHost, r.isolateHost, r.blockOneDirection, r.holdConnections} {
		faults = append(faults, func() func() { return fault(host) })
	}
	return faults
}

func (r *randomRun) drawNodeSet() nodeSet {
	machines, apiNodes := slices.Clone(r.members), slices.Clone(r.apiNodes)
	switch r.random.IntN(8) {
	case 0:
		return nodeSet{machines, apiNodes}
	case 1:
		return nodeSet{machines: machines}
	case 2:
		return nodeSet{apiNodes: apiNodes}
	case 3:
		return nodeSet{apiNodes: []*apiNode{drawElement(r, apiNodes)}}
	case 4:
		return nodeSet{machines: []*storetest.Machine{r.drawMachine(60)}}
	case 5:
		zone := r.drawMachine(40).Zone
		return nodeSet{
			slices.DeleteFunc(machines, func(machine *storetest.Machine) bool { return machine.Zone != zone }),
			slices.DeleteFunc(apiNodes, func(node *apiNode) bool { return node.zone != zone }),
		}
	}
	return nodeSet{
		slices.DeleteFunc(machines, func(*storetest.Machine) bool { return r.drawChance(50) }),
		slices.DeleteFunc(apiNodes, func(*apiNode) bool { return r.drawChance(60) }),
	}
}

// stopAllStorage stops every storage node, and returns them together. All copies
// are then current, so the cluster must survive a lost disk at once.
func (r *randomRun) stopAllStorage(duration time.Duration) {
	var repairs []func()
	faults := []machineFault{r.crashMachine, r.crashMachine, func(machine *storetest.Machine) func() { return r.pauseHost(machine.Host) }}
	if r.canUnmountAllStorage() {
		faults = append(faults, r.unmountDisk, r.unmountDisk)
	} else if r.exceedsTolerance && (r.mayLoseDisk() || len(r.members) == 1) && r.drawChance(40) {
		r.unmountAllStorage(duration)
		return
	}
	fault := drawElement(r, faults)
	for _, machine := range r.members {
		if machine.HasRole(wire.RoleStorage) {
			repairs = append(repairs, fault(machine))
		}
	}
	r.sleepUnderLightLoad(duration, func() {})
	r.runRepairs(repairs, 10*time.Millisecond)
	if r.options.NodeCount > 1 && !r.hasLatentCorruption {
		time.Sleep(r.drawDuration(100*time.Millisecond, 5*time.Second))
		r.wipeDisk(r.drawMachine(0))()
	}
}

// canUnmountAllStorage reports whether nothing would come to depend on the temporary
// disks, whose removal at once would exceed the tolerated faults. An empty node is of use if
// it has another role, has no replica to wait for, or can replay the log from its start.
func (r *randomRun) canUnmountAllStorage() bool {
	status := r.GetStatus()
	return status.TrimVersion > r.options.FirstVersion+wire.VersionsIn(time.Minute) && !slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool {
		return node.HasRole(wire.RoleStorage) && (len(node.Roles) > 1 || node.ReplicaCount == 0)
	})
}

// sleepUnderLightLoad calls atHalfTime halfway. The load is full at both ends.
func (r *randomRun) sleepUnderLightLoad(duration time.Duration, atHalfTime func()) {
	const rampDuration = 2*lightCallInterval + fullLoadDuration
	time.Sleep(fullLoadDuration)
	r.workload.SetCallInterval(lightCallInterval)
	time.Sleep(duration/2 - fullLoadDuration)
	atHalfTime()
	time.Sleep(duration/2 - rampDuration)
	r.workload.SetCallInterval(r.callInterval)
	time.Sleep(rampDuration)
}

// holdRequests acts as a stalled proxy for some of the next moment's requests. It
// delivers each at a random time within duration, or at the repair.
func (r *randomRun) holdRequests(duration time.Duration) func() {
	released, random := make(chan struct{}), r.newRandom()
	delays := make(chan time.Duration, 1+random.IntN(3*clientCount))
	for len(delays) < cap(delays) {
		delays <- time.Duration(random.Int64N(2 * int64(duration)))
	}
	r.logEvent("hold the next %d writes", len(delays))
	r.requestHold.Store(&requestHold{delays, released})
	time.Sleep(r.drawDuration(10*time.Millisecond, 2*time.Second))
	return r.newRepair("deliver the held writes", func() {
		r.requestHold.Store(nil)
		close(released)
	})
}
