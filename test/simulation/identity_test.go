package simulation

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// unmountDisk restarts a node on an empty directory. The repair restarts it on its real disk.
func (r *randomRun) unmountDisk(machine *storetest.Machine) func() {
	volume := r.restartWithoutVolume(machine)
	return r.newRepair("restart "+machine.Name+" on its disk", func() {
		machine.Crash()
		machine.Disk = volume
		machine.Start()
	})
}

// mountDiskLate is unmountDisk, but the repair mounts the disk under the running node.
func (r *randomRun) mountDiskLate(machine *storetest.Machine) func() {
	volume := r.restartWithoutVolume(machine)
	return r.newRepair("mount the disk under "+machine.Name, func() {
		machine.Disk.Mount(volume)
		time.Sleep(r.drawDuration(time.Millisecond, time.Second))
		r.shutDownMachine(machine)()
	})
}

// restartWithoutVolume ends the volume's transient faults, whose repairs would not reach it.
func (r *randomRun) restartWithoutVolume(machine *storetest.Machine) (volume *storetest.Disk) {
	r.logEvent("restart %s without its disk", machine.Name)
	machine.Crash()
	volume = machine.Disk
	volume.InjectErrors(nil)
	volume.SetFreeBytes(storetest.DefaultFreeBytes)
	volume.SetSyncLatency(r.options.SyncLatency)
	machine.WipeDisk()
	machine.Start()
	return volume
}

// startClones runs copies of some nodes with their unchanged configuration, while other faults occur.
func (r *randomRun) startClones() {
	for _, index := range r.random.Perm(len(r.members))[:1+r.random.IntN(min(len(r.members), 3))] {
		duration := r.drawDuration(time.Second, 20*time.Second)
		r.logEvent("run a clone of %s for %v", r.members[index].Name, duration)
		stop := r.members[index].StartClone(false)
		r.operations.Go(func() {
			wait.Sleep(r.t.Context(), duration)
			stop()
		})
	}
}

// startReachableClone runs a copy of a node at another address. It takes over the name if the original fails for long enough.
func (r *randomRun) startReachableClone() {
	if !r.mayLoseDisk() {
		return
	}
	machine := r.drawMachine(40)
	r.logEvent("start a clone of %s at its own address", machine.Name)
	repairs := []func(){r.newRepair("stop the clone of "+machine.Name, machine.StartClone(true))}
	time.Sleep(r.drawDuration(10*time.Millisecond, 3*time.Second))
	if r.drawChance(25) {
		repairs = append(repairs, r.cutAllPower())
	} else {
		repairs = append(repairs, drawElement(r, r.listTransientFaults())(machine))
	}
	time.Sleep(r.drawDuration(time.Second, 10*time.Second))
	r.runRepairs(repairs, 10*time.Second)
	time.Sleep(r.drawDuration(10*time.Millisecond, 3*time.Second))
	r.shutDownMachine(machine)() // it may have exited
}

// reuseAddressOfPausedNode replaces a node by one with a new name and the same address. The first then resumes.
func (r *randomRun) reuseAddressOfPausedNode() {
	if !r.mayLoseDisk() {
		return
	}
	machine := r.drawMachine(40)
	resume := r.pauseHost(machine.Host)
	time.Sleep(r.drawDuration(10*time.Millisecond, 10*time.Second))
	replacement := r.CreateMachine(machine.Zone, machine.Roles)
	replacement.Address = machine.Address
	r.logEvent("start %s at the address of %s", replacement.Name, machine.Name)
	replacement.Start()
	r.splitRanges()
	time.Sleep(r.drawDuration(time.Second, 20*time.Second))
	resume()
	time.Sleep(r.drawDuration(100*time.Millisecond, 10*time.Second))
	r.drainInFavorOf(machine, replacement)
}
