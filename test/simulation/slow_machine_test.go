package simulation

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
)

// slowDownMachine stops the node for 30 to 90% of each period.
func (r *randomRun) slowDownMachine(machine *storetest.Machine) func() {
	period := r.drawDuration(20*time.Millisecond, 300*time.Millisecond)
	stopDuration := period * time.Duration(30+r.random.IntN(61)) / 100
	r.logEvent("stop %s for %v of each %v", machine.Name, stopDuration, period)
	return r.newRepair("restore the speed of "+machine.Name, machine.StartStopCycle(stopDuration, period))
}

func TestTransferFromASlowMachineKeepsThePromises(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &randomRun{random: rand.New(rand.NewPCG(1, 2))}
		r.system = startSystem(t, storetest.Options{NodeCount: 3}, 2, table.Config{})
		r.startWorkload(1, 0)
		r.waitUntilHealthy()
		leader := r.FindLeader()
		end := leader.StartStopCycle(80*time.Millisecond, 100*time.Millisecond)
		r.waitUntil("another voter leads", 10*time.Second, func() bool { return r.FindLeader() != leader })
		r.waitForCommits("commits continue beside the slow machine")
		end()
		r.checkResults()
	})
}
