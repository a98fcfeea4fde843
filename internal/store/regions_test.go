package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The steps are those of docs/operate/regions.md.
func TestClusterGainsRegionsAndOutlivesItsFirst(t *testing.T) {
	runLoadedCluster(t, storetest.Options{NodeCount: 3}, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		waitForText := func(expected string) {
			t.Helper()
			for startTime := time.Now(); ; time.Sleep(time.Second) {
				var text strings.Builder
				status := cluster.GetStatus()
				for _, problem := range status.Details {
					text.WriteString(problem.Message)
				}
				if strings.Contains(text.String(), expected) {
					return
				} else if time.Since(startTime) > time.Minute {
					t.Fatalf("the status has %v, expected %q", status.Details, expected)
				}
			}
		}
		addRegion := func(region string) {
			cluster.AddMachineWithRoles(region+"/zone", cluster.Machines[0].Roles)
			writeKey(t, cluster.Admin, region)
		}
		first := slices.Clone(cluster.Machines)
		for index, machine := range first {
			machine.Shutdown()
			machine.Region = "first"
			machine.Start()
			if index == 0 {
				waitForText("node store-1 has no region")
			}
			waitUntilSettled(t, cluster)
		}
		addRegion("second")
		waitForText(`node store-3 cannot join, because the cluster does not span its region "second"`)
		addRegion("third")
		addRegion("second")
		addRegion("third")
		cluster.SetRegions(wire.RegionsRequest{Regions: storetest.NameRegions("first", "second", "third")})
		time.Sleep(5 * time.Second)
		waitUntilSettled(t, cluster)
		if status := cluster.GetStatus(); !isFullyHealthy(status) || !status.Regions[0].CanBeLost {
			t.Fatalf("the status has %v and the regions %v", status.Details, status.Regions)
		}

		crashMachines(first)
		for _, machine := range first {
			if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.Drain, machine.Name); err != nil {
				t.Fatal(err)
			}
		}
		waitForText("keeps its vote until a third region has a store node")
		addRegion("fourth")
		cluster.SetRegions(wire.RegionsRequest{Regions: storetest.NameRegions("second", "third", "fourth")})
		waitUntilSettled(t, cluster)
		for _, key := range keys {
			expectKey(t, cluster.Admin, key, true)
		}
	})
}

// The node's own answer names no other sequencer, and precedes those of the other regions.
func TestNodeAtANewAddressFindsVotersInOtherRegions(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	options := storetest.Options{NodeCount: 3, RegionCount: 3}
	runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, _ []string) {
		cluster.SetRoundTrips(storetest.RoundTrips{roundTrip, roundTrip, roundTrip})
		moved := cluster.Machines[1]
		moved.Shutdown()
		time.Sleep(5 * time.Second)
		moved.SetAddress(moved.Host + ":7001")
		moved.Start()
		waitUntilSettled(t, cluster)
	})
}
