package simulation

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// firstScrubDuration is the time from a node's start until it has read all its rows.
const firstScrubDuration = 90 * time.Second

// damageDuringMoves flips single bits and breaks sectors on running nodes, while ranges move.
func (r *randomRun) damageDuringMoves() {
	if !r.mayLoseDisk() {
		return
	}
	targets := []*storetest.Machine{r.drawMachine(20)}
	if r.options.NodeCount >= 5 && r.drawChance(50) {
		targets = append(targets, r.drawMachine(0))
	}
	for range 1 + r.random.IntN(4) {
		drawElement(r, []func(){r.splitRanges, r.splitRanges, r.splitRanges, r.addMachine})()
		for range 1 + r.random.IntN(5) {
			time.Sleep(r.drawDuration(time.Millisecond, 2*time.Second))
			r.damageFile(drawElement(r, targets))
		}
	}
	time.Sleep(r.drawDuration(100*time.Millisecond, 5*time.Second))
	for _, machine := range targets {
		r.deleteUnreadableLogs(machine)
	}
	if r.drawChance(30) {
		r.hasLatentCorruption = true
		return
	}
	// A start reads both logs and schedules a scrub. After that, the status must account for all damage.
	for _, machine := range targets {
		r.shutDownMachine(machine)()
	}
	r.waitUntilHealthy()
	r.sleepUnderLightLoad(firstScrubDuration, func() {})
}

// deleteUnreadableLogs acts as the operator. A node does not start on a log that it cannot
// read, and does not erase it either, since the error may be transient.
func (r *randomRun) deleteUnreadableLogs(machine *storetest.Machine) {
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleLog} {
		directory := storetest.GetRoleDirectory(role)
		if !machine.Disk.HasBadSector(directory) {
			continue
		}
		start := r.shutDownMachine(machine)
		r.logEvent("delete %s on %s: error %v", directory, machine.Name, machine.Disk.RemoveAll(directory))
		start()
	}
}

func (r *randomRun) damageFile(machine *storetest.Machine) {
	role := drawElement(r, machine.Roles)
	if r.drawChance(60) && machine.HasRole(wire.RoleStorage) {
		role = wire.RoleStorage
	}
	description, damage := "flip a bit", machine.Disk.FlipBit
	if r.drawChance(40) {
		description, damage = "break the sector", machine.Disk.BreakSector
	}
	name, offset := damage(storetest.GetRoleDirectory(role), r.newRandom())
	r.logEvent("%s at offset %d of %q on %s", description, offset, name, machine.Name)
}

// followTolerance fails as many nodes as the status tolerates, disks included, as soon as it does so.
func (r *randomRun) followTolerance() {
	if !r.mayLoseDisk() {
		return
	}
	r.saveDiskImages()
	var repairs []func()
	repairAll := func() {
		r.runRepairs(repairs, 10*time.Millisecond)
		repairs = nil
	}
	failedProcessIDs := map[uint64]bool{}
	for range 2 + r.random.IntN(4) {
		status := r.waitForTolerance(failedProcessIDs, r.drawDuration(time.Millisecond, time.Minute), repairAll)
		r.logEvent("the status tolerates %d failures, with the problems %q", status.FailureTolerance, status.Problems)
		nodes := slices.DeleteFunc(status.Nodes, func(node wire.NodeStatus) bool { return !r.findMember(node.Name).IsRunning() })
		for _, index := range r.newRandom().Perm(len(nodes))[:status.FailureTolerance] {
			failedProcessIDs[nodes[index].ProcessID] = true
			fault := drawElement(r, []machineFault{r.wipeDisk, r.wipeDisk, r.rollBackDisk, r.crashMachine})
			repairs = append(repairs, fault(r.findMember(nodes[index].Name)))
		}
		if r.drawChance(50) {
			r.waitForCommits("commits resume during tolerated faults")
		}
	}
	repairAll()
}

// waitForTolerance returns the first status that tolerates a failure and knows that the
// processes with failedProcessIDs have ended. It calls repairAll from repairDelay on.
func (r *randomRun) waitForTolerance(failedProcessIDs map[uint64]bool, repairDelay time.Duration, repairAll func()) (status wire.ClusterStatus) {
	repairTime := time.Now().Add(repairDelay)
	r.pollUntil("the status tolerates a failure", repairDelay+recoveryTimeout, pollInterval/10, func() bool {
		if time.Now().After(repairTime) {
			repairAll()
		}
		var err error
		status, err = r.fetchStatus()
		return err == nil && status.FailureTolerance > 0 && len(status.Nodes) == len(r.members) &&
			!slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return failedProcessIDs[node.ProcessID] && node.IsReporting })
	})
	return status
}

func (r *randomRun) findMember(name string) *storetest.Machine {
	return r.members[slices.IndexFunc(r.members, func(machine *storetest.Machine) bool { return machine.Name == name })]
}
