package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestOutageAfterAForcedRecoveryNamesTheMissingVoters(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		startMachine := func(machine *storetest.Machine) {
			machine.Start()
			NewReporter(machine.Name, machine.GetLocation(), "v1.2.3").Serve(machine.GetServer())
			time.Sleep(5 * time.Second)
		}
		for _, node := range c.apiNodes {
			node.stop()
		}
		time.Sleep(wire.FlushInterval + time.Second) // no batch is left only on the two disks that are erased
		for _, machine := range c.Machines {
			machine.Crash()
		}
		survivor := c.Machines[0]
		_, err := sequencer.ForceRecovery(survivor.Disk, storetest.GetRoleDirectory(wire.RoleSequencer), sequencer.RecoveryOptions{NodeName: survivor.Name, Now: time.Now().Add(time.Second)})
		laminatest.RequireNoError(c.t, err)
		c.Machines[1].WipeDisk()
		c.Machines[2].WipeDisk()

		startMachine(survivor)
		report := c.collect()
		requireText(c.t, report, "after a forced recovery the store waits for its former voters", "store-1", "store-2", "an empty directory")
		if text := report.BuildView().String(); strings.Contains(text, "loses nothing") || strings.Contains(text, "lamina init") {
			c.t.Errorf("the status suggests the lost disks or a new cluster:\n%s", text)
		}
		startMachine(c.Machines[1])
		requireText(c.t, c.collect(), "waits for its former voters (store-2)")
		startMachine(c.Machines[2])
		laminatest.WaitUntil(c.t, "a healthy store", func() error {
			if report := c.collect(); !report.IsHealthy {
				return fmt.Errorf("%s", report.BuildView())
			}
			return nil
		})

		for _, machine := range c.Machines {
			machine.Crash()
		}
		startMachine(survivor)
		requireText(c.t, c.collect(), "2 of 3 store nodes do not answer", "on their existing directories; that loses nothing")
	})
}
