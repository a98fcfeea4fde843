package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// writeFor returns the mean and the longest duration of writes that follow each other for duration.
func writeFor(t *testing.T, cluster *storetest.Cluster, duration time.Duration) (mean, longest time.Duration) {
	t.Helper()
	var total, count time.Duration
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); count++ {
		startTime := time.Now()
		writeKey(t, cluster.Admin, "during")
		total, longest = total+time.Since(startTime), max(longest, time.Since(startTime))
		time.Sleep(37 * time.Millisecond)
	}
	return total / count, longest
}

func TestLeaderLeavesASlowMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, 3)
		time.Sleep(5 * time.Second)
		normal, _ := writeFor(t, cluster, time.Second)
		leader, term := cluster.FindLeader(), cluster.GetStatus().Term
		leader.StartStopCycle(80*time.Millisecond, 100*time.Millisecond)
		if _, longest := writeFor(t, cluster, 7*time.Second); longest > 400*time.Millisecond {
			t.Errorf("a write took %v, expected no stall of an election", longest)
		}
		if mean, _ := writeFor(t, cluster, 3*time.Second); mean > 2*normal {
			t.Errorf("writes take %v, expected about %v", mean, normal)
		}
		status := cluster.GetStatus()
		namesMachine := func(problem health.Problem) bool {
			return strings.HasPrefix(problem.Message, "the machine of node "+leader.Name+" is slow")
		}
		if status.Term != term+1 || !slices.ContainsFunc(status.Details, namesMachine) {
			t.Errorf("term %d with %+v, expected term %d and a warning about %s",
				status.Term, status.Details, term+1, leader.Name)
		}
	})
}

func TestLeaderStaysWhileAllMachinesAreSlow(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		term := cluster.GetStatus().Term
		for index, machine := range cluster.Machines {
			machine.StartStopCycle(time.Duration(80-10*index)*time.Millisecond, 100*time.Millisecond)
		}
		writeFor(t, cluster, 15*time.Second)
		if actual := cluster.GetStatus().Term; actual != term {
			t.Errorf("the term is %d, expected the leader of term %d to stay", actual, term)
		}
	})
}

func TestLeaderFollowsTheListOfRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 6, RegionCount: 3})
		expectLeaderRegion := func(region string, delay time.Duration) {
			t.Helper()
			writeFor(t, cluster, delay)
			if leader := cluster.FindLeader(); leader.Region != region {
				t.Fatalf("the leader %s is in %s, expected %s", leader.Name, leader.Region, region)
			}
		}
		first, second := storetest.GetRegion(2), storetest.GetRegion(1)
		_, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.SetLeaderRegions, []string{first, second})
		if err != nil {
			t.Fatal(err)
		}
		expectLeaderRegion(first, 10*time.Second)
		setIsolated := func(isIsolated bool) {
			for _, machine := range cluster.Machines {
				cluster.Network.SetIsolated(machine.Host, isIsolated && machine.Region == first)
			}
		}
		setIsolated(true)
		expectLeaderRegion(second, 10*time.Second)
		setIsolated(false)
		expectLeaderRegion(first, 10*time.Second)
	})
}

// Log nodes and idle clients learn of a new leader only through their watch of the topology.
func TestTransferStallsWritesForLessThanARetryInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 6, RegionCount: 3})
		var idleClients []*store.Connection
		for index := range 8 {
			idleClients = append(idleClients, cluster.Connect(fmt.Sprint("client-", index), ""))
		}
		time.Sleep(5 * time.Second)
		former := cluster.FindLeader()
		isRemote := func(machine *storetest.Machine) bool { return machine.Region != former.Region }
		regions := []string{cluster.Machines[slices.IndexFunc(cluster.Machines, isRemote)].Region}
		if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.SetLeaderRegions, regions); err != nil {
			t.Fatal(err)
		}
		time.Sleep(leadership.HoldDuration - 100*time.Millisecond)
		var longest time.Duration
		for deadline, laterCount := time.Now().Add(2*time.Second), 0; laterCount < 10 && time.Now().Before(deadline); {
			startTime := time.Now()
			writeKey(t, cluster.Admin, "during")
			longest = max(longest, time.Since(startTime))
			if cluster.Admin.Locator.GetLeader() != former.Address {
				laterCount++
			}
		}
		if longest >= locator.RetryInterval {
			t.Errorf("a write took %v, expected less than %v", longest, locator.RetryInterval)
		}
		for _, client := range idleClients {
			if client.Locator.GetLeader() == former.Address {
				t.Fatalf("an idle client still has %s as the leader, expected its successor", former.Name)
			}
		}
	})
}

func TestLeaderDoesNotTransferToAVoterWithASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithDedicatedVoters(t, 3)
		time.Sleep(5 * time.Second)
		leader, term := cluster.FindLeader(), cluster.GetStatus().Term
		followers := slices.DeleteFunc(slices.Clone(cluster.Machines[:3]), func(machine *storetest.Machine) bool {
			return machine == leader
		})
		followers[0].Disk.SetSyncLatency(time.Second)
		cutLinks(cluster, leader, cluster.Machines[3]) // followers[0] then reaches the most nodes
		cutLinks(cluster, followers[1], cluster.Machines[3])
		_, longest := writeFor(t, cluster, 10*time.Second)
		if actual := cluster.GetStatus().Term; actual != term || longest > 300*time.Millisecond {
			t.Errorf("term %d and a write of %v, expected term %d and no stall of a transfer", actual, longest, term)
		}
	})
}
