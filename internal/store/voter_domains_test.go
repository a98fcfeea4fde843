package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// electionTimeout exceeds any election and cold start.
const electionTimeout = 15 * time.Second

var longRoundTrips = storetest.RoundTrips{60 * time.Millisecond, 60 * time.Millisecond, 60 * time.Millisecond}

func listMachinesIn(cluster *storetest.Cluster, domain string) []*storetest.Machine {
	return slices.DeleteFunc(slices.Clone(cluster.Machines), func(machine *storetest.Machine) bool {
		return machine.Zone != domain && machine.Region != domain
	})
}

func setMachinesIsolated(cluster *storetest.Cluster, machines []*storetest.Machine, isIsolated bool) {
	for _, machine := range machines {
		cluster.Network.SetIsolated(machine.Host, isIsolated)
	}
}

// destroyMachines also drops their messages in flight.
func destroyMachines(cluster *storetest.Cluster, machines []*storetest.Machine) {
	setMachinesIsolated(cluster, machines, true)
	crashMachines(machines)
}

// findMajorityZone returns the zone that has three of five voters, or "".
func findMajorityZone(status wire.ClusterStatus) string {
	voterCounts := map[string]int{}
	for _, node := range status.Nodes {
		if node.IsVoter {
			voterCounts[node.Zone]++
			if voterCounts[node.Zone] == 3 {
				return node.Zone
			}
		}
	}
	return ""
}

// isolateZoneUntilReplaced cuts off a zone of nine nodes until its voters are replaced.
func isolateZoneUntilReplaced(t *testing.T, cluster *storetest.Cluster) (isolated []*storetest.Machine) {
	isolated = listMachinesIn(cluster, storetest.GetZone(2))
	setMachinesIsolated(cluster, isolated, true)
	waitForStatus(t, cluster, "the zone's voters are replaced", func(status wire.ClusterStatus) bool {
		return status.ActiveVoterCount == 5 && !slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool {
			return node.IsVoter && node.Zone == isolated[0].Zone
		})
	})
	return isolated
}

// pollStatus returns the first status that satisfies isReached, within milliseconds.
func pollStatus(t *testing.T, cluster *storetest.Cluster, isReached func(wire.ClusterStatus) bool) wire.ClusterStatus {
	t.Helper()
	for startTime := time.Now(); ; time.Sleep(3 * time.Millisecond) {
		if status := cluster.GetStatus(); isReached(status) {
			return status
		} else if time.Since(startTime) > electionTimeout {
			t.Fatalf("timeout with the problems %q and the regions %v", status.Problems, status.Regions)
		}
	}
}

func hasLeader(t *testing.T, cluster *storetest.Cluster) bool {
	ctx, cancel := context.WithTimeout(t.Context(), electionTimeout)
	defer cancel()
	_, err := cluster.Admin.GetReadVersion(ctx)
	return err == nil
}

func TestHealthyStatusHasNoZoneWithAMajorityOfVoters(t *testing.T) {
	runCluster(t, 9, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		isolated := isolateZoneUntilReplaced(t, cluster)
		time.Sleep(2 * wire.FlushInterval) // until no batch depends on the zone
		setMachinesIsolated(cluster, isolated, false)
		status := pollStatus(t, cluster, func(status wire.ClusterStatus) bool { return status.IsHealthy })
		if zone := findMajorityZone(status); zone != "" {
			t.Errorf("the status is healthy, but %s has a majority of the voters", zone)
		}
	})
}

func TestLossOfAZoneAsAnotherReturnsElectsALeader(t *testing.T) {
	runCluster(t, 9, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		isolated := isolateZoneUntilReplaced(t, cluster)
		crashMachines(listMachinesIn(cluster, findMajorityZone(cluster.GetStatus())))
		setMachinesIsolated(cluster, isolated, false)
		laminatest.LogExpectedFailure(t, !hasLeader(t, cluster),
			"two running zones elect no leader after the third has gained a majority of the voters")
	})
}

func TestLossOfARegionAsAnotherRestartsElectsALeader(t *testing.T) {
	options := storetest.Options{NodeCount: 6, RegionCount: 3}
	runClusterWithOptions(t, options, func(t *testing.T, cluster *storetest.Cluster) {
		waitUntilSettled(t, cluster)
		restarted := listMachinesIn(cluster, storetest.GetRegion(2))
		lost := listMachinesIn(cluster, storetest.GetRegion(0))
		crashMachines(slices.Concat(restarted, lost))
		startMachines(restarted)
		laminatest.LogExpectedFailure(t, !hasLeader(t, cluster),
			"two running regions elect no leader after one of them has restarted")

		lost[0].WipeDisk() // the remedy of docs/operate/regions.md
		lost[0].Start()
		expectKey(t, cluster.Admin, "first", true)
		writeKey(t, cluster.Admin, "second")
	})
}

// Region 2 has one voter, store-2. Each other region can be lost again once another node has replaced it.
func TestRegionCanBeLostAsSoonAsTheStatusSaysSo(t *testing.T) {
	options := storetest.Options{NodeCount: 9, RegionCount: 3, GetRoles: func(index int) []wire.Role {
		if index%3 == 2 && index < 6 {
			return []wire.Role{wire.RoleSequencer}
		}
		return []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage}
	}}
	for name, regionIndex := range map[string]int{"with the leader": 0, "with followers": 1} {
		t.Run(name, func(t *testing.T) {
			runClusterWithOptions(t, options, func(t *testing.T, cluster *storetest.Cluster) {
				cluster.SetRoundTrips(longRoundTrips)
				waitUntilSettled(t, cluster)
				cluster.Machines[2].Crash()
				time.Sleep(4 * time.Second) // after the detection, and before the replacement
				pollStatus(t, cluster, func(status wire.ClusterStatus) bool {
					return status.Regions[regionIndex].CanBeLost
				})
				destroyMachines(cluster, listMachinesIn(cluster, storetest.GetRegion(regionIndex)))
				expectKey(t, cluster.Admin, "first", true)
			})
		})
	}
}

// The leader counts a restarted voter half a round trip before the other voters learn of its promotion.
func TestLeaderCanBeLostAsSoonAsTheStatusCountsARestartedVoter(t *testing.T) {
	options := storetest.Options{NodeCount: 3, RegionCount: 3}
	runClusterWithOptions(t, options, func(t *testing.T, cluster *storetest.Cluster) {
		cluster.SetRoundTrips(longRoundTrips)
		waitUntilSettled(t, cluster)
		cluster.Machines[1].Crash()
		pollStatus(t, cluster, func(status wire.ClusterStatus) bool { return status.ActiveVoterCount < 3 })
		cluster.Machines[1].Start()
		pollStatus(t, cluster, func(status wire.ClusterStatus) bool { return status.ActiveVoterCount == 3 })
		destroyMachines(cluster, []*storetest.Machine{cluster.FindLeader()})
		if !hasLeader(t, cluster) {
			t.Error("the two other voters elect no leader")
		}
	})
}
