package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	wideAreaRoundTrip time.Duration = 30 * time.Millisecond
	homeClientHost    string        = "api-0"
)

// separateRoles has two sequencers, three log nodes and a storage node in each of three regions.
// Region 0 leads, and is the home of client.
type separateRoles struct {
	*storetest.Cluster
	t      *testing.T
	client *store.Connection
}

func runSeparateRoles(t *testing.T, scenario func(*testing.T, *separateRoles)) {
	runSeparateRolesWithRelays(t, false, scenario)
}

func runSeparateRolesWithRelays(t *testing.T, forcesRelays bool, scenario func(*testing.T, *separateRoles)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		roles := []wire.Role{wire.RoleSequencer, wire.RoleSequencer, wire.RoleLog, wire.RoleLog, wire.RoleLog, wire.RoleStorage}
		c := &separateRoles{t: t, Cluster: storetest.Start(t, storetest.Options{
			NodeCount: 3 * len(roles), RegionCount: 3, ForcesRelays: forcesRelays,
			GetRoles: func(index int) []wire.Role { return roles[index/3:][:1] },
		})}
		c.SetRoundTrips(storetest.RoundTrips{wideAreaRoundTrip, wideAreaRoundTrip, wideAreaRoundTrip})
		c.client = c.Connect(homeClientHost, c.ChooseZone(0))
		time.Sleep(3 * time.Second)
		writeKey(t, c.client, "first")
		if region := c.FindLeader().Region; region != storetest.GetRegion(0) {
			t.Fatalf("the leader is in %s, expected region 0", region)
		}
		scenario(t, c)
	})
}

func (c *separateRoles) listMachines(role wire.Role, regions ...int) (machines []*storetest.Machine) {
	for index, machine := range c.Machines {
		if (role == "" || machine.HasRole(role)) && slices.Contains(regions, index%3) {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (c *separateRoles) blockHost(source string, destinations []*storetest.Machine) {
	for _, destination := range destinations {
		c.Network.Block(source, destination.Host)
	}
}

// commitValue returns the duration of one commit through client, which gets timeout.
func (c *separateRoles) commitValue(client kv.Store, key string, value []byte, timeout time.Duration) (time.Duration, error) {
	at, err := client.GetReadVersion(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	startTime := time.Now()
	_, err = client.Commit(ctx, &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte(key), value)}})
	return time.Since(startTime), err
}

// commitWithoutRemoteAppends submits "key" while no slice or append of it leaves region 0, and forwards only if mayForward.
func (c *separateRoles) commitWithoutRemoteAppends(mayForward bool) {
	remoteLogs := c.listMachines(wire.RoleLog, 1, 2)
	c.blockHost(homeClientHost, remoteLogs)
	for _, machine := range c.listMachines(wire.RoleLog, 0) {
		c.blockHost(machine.Host, c.listMachines(wire.RoleStorage, 1, 2))
		if !mayForward {
			c.blockHost(machine.Host, remoteLogs)
		}
	}
	if _, err := c.commitValue(c.client, "key", []byte("value"), 300*time.Millisecond); err == nil {
		c.t.Fatal("the client reported a commit although it has no copy in a second region")
	}
}

func (c *separateRoles) destroyMachines(machines []*storetest.Machine) {
	for _, machine := range machines {
		c.Network.SetIsolated(machine.Host, true)
	}
	crashMachines(machines)
}

// stopAllProcesses also drops the messages that are held, and heals the network.
func (c *separateRoles) stopAllProcesses() {
	c.client.Close()
	crashMachines(c.Machines)
	for _, machine := range c.Machines {
		c.Network.ResetConnections(machine.Host)
	}
	c.Network.Heal()
}

// expectService checks "key" through a new client in region 1, and that commits are applied.
func (c *separateRoles) expectService(hasKey bool) {
	c.t.Helper()
	client := c.Connect("api-1", c.ChooseZone(1))
	writeKey(c.t, client, "last")
	expectKey(c.t, client, "last", true)
	expectKey(c.t, client, "key", hasKey)
}

// The durations are in simulated time, and include the read version and the read of the key.
func TestFirstWriteOfAnIdleClientTakesOneRoundTripInEveryRegion(t *testing.T) {
	for name, forcesRelays := range map[string]bool{"direct": false, "proxies": true} {
		t.Run(name, func(t *testing.T) {
			runSeparateRolesWithRelays(t, forcesRelays, func(t *testing.T, c *separateRoles) {
				for region := range 3 {
					key := fmt.Sprint("idle-", region)
					client := c.Connect(key, c.ChooseZone(region))
					expectKey(t, client, key, false)
					time.Sleep(10 * time.Second)
					startTime := time.Now()
					at, err := client.GetRecentReadVersion(t.Context())
					if err == nil {
						_, err = client.Get(t.Context(), at.Version, [][]byte{[]byte(key)})
					}
					if err == nil {
						request := &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte(key), []byte("value"))}}
						_, err = client.Commit(t.Context(), request)
					}
					if duration := time.Since(startTime); err != nil || duration > wideAreaRoundTrip*3/2 {
						t.Errorf("the write in region %d took %v, error %v", region, duration, err)
					}
					expectKey(t, c.client, key, true)
				}
			})
		})
	}
}

func TestRecordWithoutASecondCopyIsLostWithItsRegion(t *testing.T) {
	runSeparateRoles(t, func(_ *testing.T, c *separateRoles) {
		c.commitWithoutRemoteAppends(false)
		c.destroyMachines(c.listMachines("", 0))
		c.expectService(false)
	})
}

// A cold start keeps the Raft configuration from the time at which the nodes had no regions.
func TestRecordWithoutASecondCopyIsLostAfterRegionsWereSetInAFullRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		roles := []wire.Role{wire.RoleSequencer, wire.RoleSequencer, wire.RoleLog, wire.RoleLog, wire.RoleLog, wire.RoleStorage}
		c := &separateRoles{t: t, Cluster: storetest.Start(t, storetest.Options{
			NodeCount: 3 * len(roles), GetRoles: func(index int) []wire.Role { return roles[index/3:][:1] },
		})}
		writeKey(t, c.Admin, "before")
		crashMachines(c.Machines)
		for index, machine := range c.Machines {
			machine.Region = storetest.GetRegion(index % 3)
			c.PlaceHost(machine.Host, machine.Region+"/")
		}
		startMachines(c.Machines)
		c.SetRoundTrips(storetest.RoundTrips{wideAreaRoundTrip, wideAreaRoundTrip, wideAreaRoundTrip})
		waitForStatus(t, c.Cluster, "region 0 leads and can be lost", func(status wire.ClusterStatus) bool {
			return status.IsHealthy && len(status.Regions) > 0 && status.Regions[0].CanBeLost && c.FindLeader().Region == storetest.GetRegion(0)
		})
		c.client = c.Connect(homeClientHost, storetest.GetRegion(0)+"/zone")
		writeKey(t, c.client, "first")
		c.commitWithoutRemoteAppends(false)
		c.destroyMachines(c.listMachines("", 0))
		c.expectService(false)
	})
}

func TestForwardedBatchOutlivesItsRegion(t *testing.T) {
	runSeparateRoles(t, func(_ *testing.T, c *separateRoles) {
		c.commitWithoutRemoteAppends(true)
		c.destroyMachines(c.listMachines("", 0))
		c.expectService(true)
	})
}

func TestCommitsResumeAfterTheLossOfABatchThatNeverLeftItsRegion(t *testing.T) {
	runSeparateRoles(t, func(_ *testing.T, c *separateRoles) {
		c.commitWithoutRemoteAppends(false)
		c.destroyMachines(c.listMachines(wire.RoleLog, 0))
		c.expectService(false)
	})
}

// The cold start must keep the record, and no log node can register before that has committed.
func TestColdStartCommitsARecordWhoseBatchHadNotLeftItsRegion(t *testing.T) {
	for name, hasNewAddresses := range map[string]bool{"same addresses": false, "new addresses": true} {
		t.Run(name, func(t *testing.T) {
			runSeparateRoles(t, func(_ *testing.T, c *separateRoles) {
				c.commitWithoutRemoteAppends(false)
				c.stopAllProcesses()
				for _, machine := range c.listMachines(wire.RoleLog, 0, 1, 2) {
					if hasNewAddresses {
						machine.SetAddress(machine.Host + ":7001")
					}
				}
				startMachines(c.Machines)
				time.Sleep(5 * time.Second)
				c.expectService(true)
			})
		})
	}
}

// The batch has reached the other regions, but their voters do not learn that before the outage.
func TestColdStartFindsTheOnlyCopiesOutsideTheHomeRegion(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		for _, machine := range c.listMachines(wire.RoleLog, 0, 1, 2) {
			c.blockHost(machine.Host, c.listMachines(wire.RoleSequencer, 1, 2))
		}
		if _, err := c.commitValue(c.client, "key", []byte("value"), 300*time.Millisecond); err == nil {
			t.Fatal("a record committed although no remote voter knows of a copy")
		}
		c.stopAllProcesses()
		for _, machine := range c.listMachines(wire.RoleLog, 0) {
			machine.WipeDisk()
		}
		startMachines(c.Machines)
		time.Sleep(5 * time.Second)
		c.expectService(true)
	})
}

// The first append that reaches the returning voters is far ahead of their logs and of their topology.
func TestVoterThatIsFarBehindRefusesARecordWithoutWaitingForItsBatch(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		leader, absent := c.FindLeader(), c.listMachines("", 1)
		for _, machine := range absent {
			c.Network.SetIsolated(machine.Host, true)
		}
		for range 40 {
			writeKey(t, c.client, "other")
			time.Sleep(500 * time.Millisecond)
		}
		writeKey(t, c.client, "other")
		c.destroyMachines(c.listMachines("", 2))
		request := &kv.CommitRequest{Mutations: []kv.Mutation{kv.Set([]byte("held"), nil)}}
		if at, err := c.client.GetRecentReadVersion(t.Context()); err == nil {
			request.ReadVersion = at.Version
		}
		go func() { _, _ = c.client.Commit(t.Context(), request) }() // the next write follows its record
		time.Sleep(5 * time.Millisecond)
		for _, machine := range absent {
			c.Network.SetIsolated(machine.Host, false)
		}
		writeKey(t, c.client, "key")
		if current := c.FindLeader(); current != leader {
			t.Errorf("%s leads, expected %s to stay", current.Name, leader.Name)
		}
	})
}

// The remote storage nodes are down, so the forwarded copies are the only ones outside region 0.
func TestDrainWaitsForAForwardedBatch(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		remoteStorage, remoteLogs := c.listMachines(wire.RoleStorage, 1, 2), c.listMachines(wire.RoleLog, 1, 2)
		crashMachines(remoteStorage)
		c.commitWithoutRemoteAppends(true)
		for _, region := range []int{1, 1, 2, 2} {
			c.AddMachineWithRoles(c.ChooseZone(region), []wire.Role{wire.RoleLog})
		}
		time.Sleep(2 * time.Second)
		for _, machine := range remoteLogs {
			if _, err := locator.CallLeader(t.Context(), c.Admin.Locator, wire.Drain, machine.Name); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * wire.FlushInterval)
		if count := len(c.GetStatus().Nodes); count != len(c.Machines) {
			t.Fatalf("the cluster has %d nodes, expected all %d", count, len(c.Machines))
		}
		c.destroyMachines(slices.DeleteFunc(slices.Clone(c.Machines), func(machine *storetest.Machine) bool {
			return machine.Region != storetest.GetRegion(0)
		}))
		startMachines(remoteStorage)
		c.expectService(true)
	})
}

// Forced recovery commits the survivor's whole log, which must therefore lack the record.
func TestForcedRecoveryFindsNoRecordWithoutItsBatch(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		c.commitWithoutRemoteAppends(false)
		c.stopAllProcesses()
		for _, machine := range c.listMachines("", 0) {
			machine.WipeDisk()
		}
		forceRecovery(t, c.Cluster, c.Machines[1], false)
		c.expectService(false)
	})
}

// The durations are in simulated time.
func TestSlowRemoteLogNodesDelayACommitByOneForward(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		for _, machine := range c.Machines[6:9] { // one log node of each region
			if machine.Region != storetest.GetRegion(0) {
				machine.Disk.SetSyncLatency(2 * time.Second)
			}
		}
		const commitCount = 60
		slowCount := 0
		for range commitCount {
			duration, err := c.commitValue(c.client, "key", []byte("value"), time.Second)
			if err != nil || duration > 6*wideAreaRoundTrip {
				t.Fatalf("a commit took %v, error %v", duration, err)
			}
			if duration > wideAreaRoundTrip*3/2 {
				slowCount++
			}
		}
		if slowCount > commitCount/10 {
			t.Errorf("%d of %d commits took more than one round trip", slowCount, commitCount)
		}
	})
}

func TestLargeBatchDelaysNoOtherCommit(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		c.blockHost(homeClientHost, c.listMachines(wire.RoleLog, 1, 2))
		for _, machine := range c.listMachines(wire.RoleLog, 0) {
			c.blockHost(machine.Host, c.listMachines(wire.RoleLog, 1, 2))
		}
		if _, err := c.commitValue(c.client, "key", make([]byte, 90_000), 100*time.Millisecond); err == nil {
			t.Fatal("a batch committed in one region")
		}
		other := c.Connect("api-1", c.ChooseZone(1))
		if duration, err := c.commitValue(other, "other", nil, time.Second); err != nil || duration > 4*wideAreaRoundTrip {
			t.Errorf("another commit took %v, error %v", duration, err)
		}
	})
}
