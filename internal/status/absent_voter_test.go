package status

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestOutageNamesAVoterWhoseAddressAnotherNodeHas(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		lost, restarted := c.Machines[2], c.Machines[1]
		lost.Crash()
		restarted.Crash()
		replacement := c.CreateMachine(lost.Zone, lost.Roles)
		replacement.Address, c.Seeds = lost.Address, c.Seeds[:3]
		for _, machine := range []*storetest.Machine{restarted, replacement} {
			machine.Start()
			NewReporter(machine.Name, machine.GetLocation(), "v1.2.3").Serve(machine.GetServer())
		}
		time.Sleep(5 * time.Second)
		requireText(c.t, c.collect(), "no node answers under the name of a voter (store-2)", "Start a store node under each of these names")
	})
}
