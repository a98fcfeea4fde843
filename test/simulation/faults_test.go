package simulation

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// machineFault starts a fault of one store node.
type machineFault func(*storetest.Machine) (repair func())

// listTransientFaults returns the faults that keep the synced data.
func (r *randomRun) listTransientFaults() []machineFault {
	applyToHost := func(fault func(host string) func()) machineFault {
		return func(machine *storetest.Machine) func() { return fault(machine.Host) }
	}
	faults := []machineFault{
		r.crashMachine, r.crashMachine, r.crashDuringSync, r.shutDownMachine, r.slowDownDisk, r.fillDisk, r.injectIOErrors,
		applyToHost(r.pauseHost), applyToHost(r.holdConnections),
		applyToHost(r.isolateHost), applyToHost(r.blockOneDirection), applyToHost(r.delayHost), applyToHost(r.resetConnections),
	}
	if r.hasSlowMachines {
		faults = append(faults, r.slowDownMachine)
	}
	return faults
}

// listDiskLosses returns the faults that destroy synced data.
func (r *randomRun) listDiskLosses() []machineFault {
	return []machineFault{r.wipeDisk, r.wipeDisk, r.rollBackDisk, r.rollBackDisk, r.corruptDisk, r.unmountDisk, r.mountDiskLate}
}

// crashMachine either breaks the node's connections or leaves its peers to time out.
func (r *randomRun) crashMachine(machine *storetest.Machine) func() {
	isSilent := r.drawChance(50)
	r.logEvent("crash %s, silent=%t", machine.Name, isSilent)
	r.Network.SetIsolated(machine.Host, isSilent)
	machine.Crash()
	return r.newRepair("start "+machine.Name, func() {
		r.Network.SetIsolated(machine.Host, false)
		r.startMachine(machine)
	})
}

// crashDuringSync may crash the node a second time, during its recovery.
func (r *randomRun) crashDuringSync(machine *storetest.Machine) func() {
	for range 1 + r.random.IntN(2) {
		r.startMachine(machine)
		machine.CrashDuringSync(1+r.random.IntN(20), time.Second)
		r.logEvent("crashed %s during a sync", machine.Name)
	}
	return r.newRepair("start "+machine.Name, func() { r.startMachine(machine) })
}

func (r *randomRun) shutDownMachine(machine *storetest.Machine) func() {
	r.logEvent("shut down %s", machine.Name)
	machine.Shutdown()
	return r.newRepair("start "+machine.Name, func() { r.startMachine(machine) })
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

// injectIOErrors fails some kinds of operation on the files of one role or of all.
// The node may restart meanwhile, on the same page cache.
func (r *randomRun) injectIOErrors(machine *storetest.Machine) func() {
	operations := []storetest.Operation{storetest.OperationRead, storetest.OperationWrite, storetest.OperationSync}
	if r.drawChance(75) {
		operations = []storetest.Operation{drawElement(r, operations)}
	}
	prefix, percent, random := "/", drawElement(r, []int{100, 100, 30, 3}), r.newRandom()
	if r.drawChance(60) {
		prefix = storetest.GetRoleDirectory(drawElement(r, machine.Roles))
	}
	r.logEvent("fail %d%% of %v under %s on %s", percent, operations, prefix, machine.Name)
	machine.Disk.InjectErrors(func(operation storetest.Operation, name string) bool {
		return slices.Contains(operations, operation) && strings.HasPrefix(name, prefix) && random.IntN(100) < percent
	})
	if machine.IsRunning() && r.drawChance(30) {
		time.Sleep(r.drawDuration(time.Millisecond, time.Second))
		machine.Shutdown()
		r.logEvent("restart %s: error %v", machine.Name, machine.TryStart())
	}
	return r.newRepair("end the I/O errors of "+machine.Name, func() {
		machine.Disk.InjectErrors(nil)
		r.startMachine(machine)
	})
}

// startMachine also restarts a node that has exited, as a supervisor does. If
// injected I/O errors prevent the start, it ends them.
func (r *randomRun) startMachine(machine *storetest.Machine) {
	if machine.HasExited() {
		r.logEvent("%s has exited", machine.Name)
		machine.Shutdown()
	}
	if err := machine.TryStart(); err != nil {
		if !errors.Is(err, syscall.EIO) {
			r.t.Fatalf("starting %s: %v", machine.Name, err)
		}
		machine.Disk.InjectErrors(nil)
		machine.Start()
	}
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
			r.startMachine(r.members[index])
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
		return drawElement(r, []func(string) func(){
			r.isolateHost, r.blockOneDirection, r.delayHost, r.resetConnections, r.pauseHost, r.holdConnections,
		})(node.name)
	}
	return r.killAPINode(node)
}

func (r *randomRun) killAPINode(node *apiNode) func() {
	r.logEvent("kill %s", node.name)
	node.killProcess()
	return r.newRepair("start "+node.name, node.startProcess)
}

func (r *randomRun) listHosts() []string { return nodeSet{r.members, r.apiNodes}.listHosts() }

// pauseHost stops all input and output of host, and buffers what others send it.
func (r *randomRun) pauseHost(host string) func() {
	r.logEvent("pause %s", host)
	r.Network.SetPaused(host, true)
	resumed := make(chan struct{})
	for _, node := range r.apiNodes {
		if node.name == host {
			node.resumed.CompareAndSwap(nil, &resumed)
		}
	}
	return r.newRepair("resume "+host, func() {
		r.Network.SetPaused(host, false)
		for _, node := range r.apiNodes {
			node.resumed.CompareAndSwap(&resumed, nil)
		}
		close(resumed)
	})
}

func (r *randomRun) holdConnections(host string) func() {
	r.logEvent("hold the messages on the open connections of %s", host)
	return r.newRepair("deliver the held messages of "+host, r.Network.HoldConnections(host))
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
	minority := []string{r.drawMachine(100).Host, drawElement(r, r.apiNodes).name}
	majority := slices.DeleteFunc(r.listHosts(), func(host string) bool { return slices.Contains(minority, host) })
	return r.blockLinks(minority, majority, true)
}

func (r *randomRun) blockLinks(sources, destinations []string, isSymmetric bool) func() {
	r.logEvent("block %v to %v, symmetric=%t", sources, destinations, isSymmetric)
	changeLinks := func(change func(source, destination string)) {
		for _, source := range sources {
			for _, destination := range destinations {
				change(source, destination)
				if isSymmetric {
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
