package simulation

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// machineFault starts a fault of one store node.
type machineFault func(*storetest.Machine) (repair func())

// listTransientFaults returns the faults that keep the synced data.
func (r *randomRun) listTransientFaults() []machineFault {
	applyToHost := func(fault func(host string) func()) machineFault {
		return func(machine *storetest.Machine) func() { return fault(machine.Name) }
	}
	return []machineFault{
		r.crashMachine, r.crashMachine, r.crashDuringSync, r.shutDownMachine, r.slowDownDisk, r.fillDisk,
		applyToHost(r.isolateHost), applyToHost(r.blockOneDirection), applyToHost(r.delayHost), applyToHost(r.resetConnections),
	}
}

// listDiskLosses returns the faults that destroy synced data.
func (r *randomRun) listDiskLosses() []machineFault {
	return []machineFault{r.wipeDisk, r.wipeDisk, r.rollBackDisk, r.rollBackDisk, r.corruptDisk}
}

// crashMachine either breaks the node's connections or leaves its peers to time out.
func (r *randomRun) crashMachine(machine *storetest.Machine) func() {
	isSilent := r.drawChance(50)
	r.logEvent("crash %s, silent=%t", machine.Name, isSilent)
	r.Network.SetIsolated(machine.Name, isSilent)
	machine.Crash()
	return r.newRepair("start "+machine.Name, func() {
		r.Network.SetIsolated(machine.Name, false)
		machine.Start()
	})
}

// crashDuringSync may crash the node a second time, during its recovery.
func (r *randomRun) crashDuringSync(machine *storetest.Machine) func() {
	for range 1 + r.random.IntN(2) {
		machine.Start()
		machine.CrashDuringSync(1+r.random.IntN(20), time.Second)
		r.logEvent("crashed %s during a sync", machine.Name)
	}
	return r.newRepair("start "+machine.Name, machine.Start)
}

func (r *randomRun) shutDownMachine(machine *storetest.Machine) func() {
	r.logEvent("shut down %s", machine.Name)
	machine.Shutdown()
	return r.newRepair("start "+machine.Name, machine.Start)
}

func (r *randomRun) slowDownDisk(machine *storetest.Machine) func() {
	latency := r.drawDuration(10*time.Millisecond, 2*time.Second)
	r.logEvent("set the sync latency of %s to %v", machine.Name, latency)
	machine.Disk.SetSyncLatency(latency)
	return r.newRepair("restore the sync latency of "+machine.Name, func() { machine.Disk.SetSyncLatency(r.options.SyncLatency) })
}

func (r *randomRun) fillDisk(machine *storetest.Machine) func() {
	r.logEvent("fill the disk of %s", machine.Name)
	machine.Disk.SetFreeBytes(100 + r.random.IntN(20_000))
	return r.newRepair("free the disk of "+machine.Name, func() { machine.Disk.SetFreeBytes(storetest.DefaultFreeBytes) })
}

func (r *randomRun) wipeDisk(machine *storetest.Machine) func() {
	repair := r.crashMachine(machine)
	r.logEvent("wipe the disk of %s", machine.Name)
	machine.WipeDisk()
	return repair
}

func (r *randomRun) rollBackDisk(machine *storetest.Machine) func() {
	repair := r.crashMachine(machine)
	image := drawElement(r, r.diskImages[machine])
	r.logEvent("roll back the disk of %s by %v", machine.Name, time.Since(image.time))
	machine.Disk = image.disk.CloneAfterPowerLoss(nil)
	return repair
}

func (r *randomRun) corruptDisk(machine *storetest.Machine) func() {
	repair := r.crashMachine(machine)
	for _, index := range r.random.Perm(len(machine.Roles))[:1+r.random.IntN(len(machine.Roles))] {
		r.logEvent("corrupt the %s files of %s", machine.Roles[index], machine.Name)
		machine.Disk.CorruptFiles(storetest.GetRoleDirectory(machine.Roles[index]), r.newRandom())
	}
	r.hasLatentCorruption = true
	return repair
}

// destroyMachine loses the node with its disk. The repair is an operator's: a new node and a drain.
func (r *randomRun) destroyMachine(machine *storetest.Machine) func() {
	r.crashMachine(machine)
	return func() { r.replaceMachine(machine) }
}

func (r *randomRun) cutAllPower() func() {
	r.logEvent("cut the power of all nodes")
	for _, machine := range r.members {
		machine.CutPower()
	}
	for _, node := range r.apiNodes {
		node.killProcess()
	}
	for _, machine := range r.members {
		machine.Crash()
	}
	return r.newRepair("restore the power", func() {
		for _, node := range r.apiNodes {
			node.startProcess()
		}
		for _, index := range r.random.Perm(len(r.members)) {
			r.members[index].Start()
			time.Sleep(r.drawDuration(time.Millisecond, 500*time.Millisecond))
		}
	})
}

func (r *randomRun) fillAllDisks() func() {
	var repairs []func()
	for _, machine := range r.members {
		repairs = append(repairs, r.fillDisk(machine))
	}
	return func() { r.runRepairs(repairs, 100*time.Millisecond) }
}

func (r *randomRun) injectAPIFault() func() {
	node := drawElement(r, r.apiNodes)
	if r.drawChance(50) {
		return drawElement(r, []func(string) func(){r.isolateHost, r.blockOneDirection, r.delayHost, r.resetConnections})(node.name)
	}
	r.logEvent("kill %s", node.name)
	node.killProcess()
	return r.newRepair("start "+node.name, node.startProcess)
}

func (r *randomRun) listHosts() []string {
	var hosts []string
	for _, machine := range r.members {
		hosts = append(hosts, machine.Name)
	}
	for _, node := range r.apiNodes {
		hosts = append(hosts, node.name)
	}
	return hosts
}

func (r *randomRun) isolateHost(host string) func() {
	r.logEvent("isolate %s", host)
	r.Network.SetIsolated(host, true)
	return r.newRepair("reconnect "+host, func() { r.Network.SetIsolated(host, false) })
}

func (r *randomRun) blockOneDirection(host string) func() {
	if r.drawChance(50) {
		return r.blockLinks(r.listHosts(), []string{host}, false)
	}
	return r.blockLinks([]string{host}, r.listHosts(), false)
}

// partitionNetwork separates two random groups of hosts. Other hosts reach both.
func (r *randomRun) partitionNetwork() func() {
	hosts := r.listHosts()
	r.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if r.drawChance(30) {
		hosts = hosts[:2+r.random.IntN(len(hosts)-1)]
	}
	boundary := 1 + r.random.IntN(len(hosts)-1)
	return r.blockLinks(hosts[:boundary], hosts[boundary:], r.drawChance(70))
}

// partitionLeader leaves one API node in contact with only the leader, which the others depose.
func (r *randomRun) partitionLeader() func() {
	minority := []string{r.drawMachine(100).Name, drawElement(r, r.apiNodes).name}
	majority := slices.DeleteFunc(r.listHosts(), func(host string) bool { return slices.Contains(minority, host) })
	return r.blockLinks(minority, majority, true)
}

func (r *randomRun) blockLinks(sources, destinations []string, isSymmetric bool) func() {
	r.logEvent("block %v to %v, symmetric=%t", sources, destinations, isSymmetric)
	changeLinks := func(change func(source, destination string)) {
		for _, source := range sources {
			for _, destination := range destinations {
				if change(source, destination); isSymmetric {
					change(destination, source)
				}
			}
		}
	}
	changeLinks(r.Network.Block)
	return func() {
		r.logEvent("unblock %v to %v", sources, destinations)
		changeLinks(r.Network.Unblock)
	}
}

func (r *randomRun) delayHost(host string) func() {
	delay := r.drawDuration(5*time.Millisecond, 2*time.Second)
	r.logEvent("delay %s by %v", host, delay)
	r.Network.SetDelay(host, delay)
	return r.newRepair("end the delay of "+host, func() { r.Network.SetDelay(host, 0) })
}

func (r *randomRun) resetConnections(host string) func() {
	r.logEvent("reset the connections of %s repeatedly", host)
	for range 1 + r.random.IntN(20) {
		r.Network.ResetConnections(host)
		time.Sleep(r.drawDuration(time.Millisecond, 100*time.Millisecond))
	}
	return func() {}
}

func (r *randomRun) newRepair(description string, repair func()) func() {
	return func() {
		r.logEvent("%s", description)
		repair()
	}
}
