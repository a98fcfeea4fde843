package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// changeMembership is a round in which an operator replaces, returns or moves a node.
func (r *randomRun) changeMembership() {
	changes := []func(*storetest.Machine){r.rejoinAfterDrain}
	if r.options.NodeCount > 1 {
		changes = append(changes, r.rejoinAfterDrain, r.reuseAddress, r.changeAddress)
	}
	drawElement(r, changes)(r.drawMachine(40))
}

func (r *randomRun) addMachine() {
	r.members = append(r.members, r.AddMachine())
	r.logEvent("add %s", r.members[len(r.members)-1].Name)
}

// replaceMachine adds a node with the zone and roles of machine, and starts to drain machine.
func (r *randomRun) replaceMachine(machine *storetest.Machine) {
	r.drainInFavorOf(machine, r.AddMachineWithRoles(machine.Zone, machine.Roles))
}

func (r *randomRun) drainInFavorOf(machine, replacement *storetest.Machine) {
	r.logEvent("replace %s by %s at %s", machine.Name, replacement.Name, replacement.Address)
	r.members[slices.Index(r.members, machine)] = replacement
	r.operations.Go(func() {
		ctx, cancel := context.WithTimeout(r.t.Context(), recoveryTimeout)
		defer cancel()
		for !r.isRegistered(replacement) && wait.Sleep(ctx, pollInterval) {
			continue
		}
		// waitUntilHealthy fails unless the node leaves.
		_, err := locator.CallLeader(ctx, r.Admin.Locator, wire.Drain, machine.Name)
		r.logEvent("drain %s: error %v", machine.Name, err)
	})
}

func (r *randomRun) isRegistered(machine *storetest.Machine) bool {
	topology := r.Admin.Locator.GetTopology()
	return topology != nil && topology.FindNodeByName(machine.Name) != nil
}

// rejoinAfterDrain starts a removed node on its old directory, whose rows are
// outdated, and gives placement new ranges to move to it.
func (r *randomRun) rejoinAfterDrain(machine *storetest.Machine) {
	if r.options.NodeCount > 1 && r.drawChance(70) {
		r.logEvent("crash %s", machine.Name)
		machine.Crash()
	}
	r.replaceMachine(machine)
	r.waitUntilHealthy()
	r.operations.Wait() // a late attempt of the drain would name the new node
	machine.Crash()
	time.Sleep(r.drawDuration(10*time.Millisecond, 15*time.Second))
	r.logEvent("start the removed %s on its old directory", machine.Name)
	r.members = append(r.members, machine)
	machine.Start()
	r.splitRanges()
	if r.drawChance(50) {
		// A drain in its zone moves old ranges to the node too.
		r.waitUntilHealthy()
		other := r.members[slices.IndexFunc(r.members, func(other *storetest.Machine) bool {
			return other.Zone == machine.Zone && slices.Equal(other.Roles, machine.Roles)
		})]
		r.members = r.members[:len(r.members)-1]
		r.drainInFavorOf(other, machine)
	}
}

// reuseAddress replaces a lost machine by one with a new name and the same address.
func (r *randomRun) reuseAddress(machine *storetest.Machine) {
	if r.hasLatentCorruption {
		return
	}
	r.logEvent("destroy %s", machine.Name)
	machine.Crash()
	time.Sleep(r.drawDuration(10*time.Millisecond, 10*time.Second))
	replacement := r.CreateMachine(machine.Zone, machine.Roles)
	replacement.Host, replacement.Address = machine.Host, machine.Address
	replacement.Start()
	r.drainInFavorOf(machine, replacement)
}

// changeAddress restarts a node with its directory at a new address.
func (r *randomRun) changeAddress(machine *storetest.Machine) {
	machine.Shutdown()
	time.Sleep(r.drawDuration(10*time.Millisecond, 10*time.Second))
	machine.SetAddress(fmt.Sprintf("%s:%d", machine.Host, 7001+len(r.Seeds)))
	r.Seeds = append(r.Seeds, machine.Address)
	delete(r.diskImages, machine) // It has the old address.
	r.logEvent("start %s at %s", machine.Name, machine.Address)
	machine.Start()
}
