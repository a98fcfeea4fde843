package store_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// commitAtRecentVersion writes key as an API node does, so client need not ask the leader for a read version.
func commitAtRecentVersion(ctx context.Context, client kv.Store, key string) error {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	at, err := client.GetRecentReadVersion(ctx)
	if err == nil {
		_, err = client.Commit(ctx, &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte(key), nil)}})
	}
	return err
}

func setSyncLatency(machines []*storetest.Machine, latency time.Duration) {
	for _, machine := range machines {
		machine.Disk.SetSyncLatency(latency)
	}
}

// One slow sync of the remote voters lets the leader reach its limit of pending records, so no further record will
// make them acknowledge again. A connection reset then drops their acknowledgements.
func TestLeaderAtItsLimitOfPendingRecordsRecoversLostAcknowledgements(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		const clientCount, commitCount int = 16, 600
		const slowSyncLatency time.Duration = 2 * time.Second
		leader, remoteVoters := c.FindLeader(), c.listMachines(wire.RoleSequencer, 1, 2)
		var clients []*store.Connection
		for index := range clientCount {
			clients = append(clients, c.Connect(fmt.Sprint("remote-", index), c.ChooseZone(1)))
		}
		at, err := c.client.GetReadVersion(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		setSyncLatency(remoteVoters, slowSyncLatency)
		slowStartTime := time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		var commits sync.WaitGroup
		defer commits.Wait()
		defer cancel()
		for index := range commitCount {
			request := &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set(fmt.Append(nil, index), nil)}}
			commits.Go(func() { _, _ = clients[index%clientCount].Commit(ctx, request) }) // only the record matters
			time.Sleep(2 * time.Millisecond)
		}
		setSyncLatency(remoteVoters, time.Millisecond)
		time.Sleep(time.Until(slowStartTime.Add(slowSyncLatency - 20*time.Millisecond)))
		for _, machine := range remoteVoters {
			c.Network.Block(machine.Host, leader.Host)
		}
		time.Sleep(170 * time.Millisecond)
		for _, machine := range remoteVoters {
			c.Network.ResetOutgoingConnections(machine.Host)
		}
		c.Network.Heal()
		if err := commitAtRecentVersion(t.Context(), c.client, "key"); err != nil {
			t.Errorf("no commit after the network has healed: %v", err)
		}
	})
}

// The client takes its read versions from a local voter, whose answers have no admission state.
func TestClientThatOnlyWritesLearnsThatThrottlingHasEnded(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		writeUntil := func(expected error) {
			t.Helper()
			var err error
			for range 200 {
				err = commitAtRecentVersion(t.Context(), c.client, "key")
				if errors.Is(err, expected) {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Fatalf("the last of 200 writes returned %v, expected %v", err, expected)
		}
		setFreeBytes := func(freeBytes int) {
			for _, machine := range c.listMachines(wire.RoleLog, 1, 2) {
				machine.Disk.SetFreeBytes(freeBytes)
			}
		}
		setFreeBytes(0)
		writeUntil(kv.ErrOverloaded)
		setFreeBytes(storetest.DefaultFreeBytes)
		writeUntil(nil)
	})
}

// The durations are in simulated time. Only the batches that were sent before the client noticed may delay a read.
func TestSlowLogDisksInBothRemoteRegionsDelayNoRead(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
				const settlingStepCount, stepCount int = 40, 100
				setSyncLatency(c.listMachines(wire.RoleLog, 1, 2), latency)
				var writes sync.WaitGroup
				defer writes.Wait()
				for step := range stepCount {
					isSettled := step >= settlingStepCount
					writes.Go(func() {
						if err := commitAtRecentVersion(t.Context(), c.client, fmt.Sprint(step)); err != nil && isSettled {
							t.Errorf("write %d: %v", step, err)
						}
					})
					time.Sleep(50 * time.Millisecond)
					startTime := time.Now()
					_, err := c.client.GetReadVersion(t.Context())
					if duration := time.Since(startTime); err != nil || (isSettled && duration > 3*wideAreaRoundTrip) {
						t.Fatalf("read version %d took %v, error %v", step, duration, err)
					}
				}
			})
		})
	}
}

// holdRecordWithoutRemoteLogNodes leaves region 0 with a record that no remote voter can append or overwrite.
func (c *separateRoles) holdRecordWithoutRemoteLogNodes() {
	c.destroyMachines(c.listMachines("", 2))
	time.Sleep(time.Second)
	writeKey(c.t, c.client, "other")
	c.commitWithoutRemoteAppends(false)
	crashMachines(c.listMachines(wire.RoleLog, 1))
	for _, machine := range c.listMachines(wire.RoleLog, 1) {
		c.Network.ResetConnections(machine.Host)
		for _, source := range c.listMachines(wire.RoleLog, 0) {
			c.Network.Unblock(source.Host, machine.Host)
		}
		c.Network.Unblock(homeClientHost, machine.Host)
	}
	for _, source := range c.listMachines(wire.RoleLog, 0) {
		for _, machine := range c.listMachines(wire.RoleStorage, 1) {
			c.Network.Unblock(source.Host, machine.Host)
		}
	}
	time.Sleep(2 * time.Second)
}

func TestEmptyLogNodeWithALostNameReleasesAHeldRecord(t *testing.T) {
	runSeparateRoles(t, func(_ *testing.T, c *separateRoles) {
		c.holdRecordWithoutRemoteLogNodes()
		replacement := c.listMachines(wire.RoleLog, 1)[0]
		replacement.WipeDisk()
		replacement.Start()
		time.Sleep(5 * time.Second)
		c.expectService(true)
	})
}

func TestLogNodeWithANewNameReleasesAHeldRecord(t *testing.T) {
	runSeparateRoles(t, func(t *testing.T, c *separateRoles) {
		c.holdRecordWithoutRemoteLogNodes()
		c.AddMachineWithRoles(c.ChooseZone(1), []wire.Role{wire.RoleLog})
		time.Sleep(5 * time.Second)
		err := commitAtRecentVersion(t.Context(), c.client, "last")
		laminatest.LogExpectedFailure(t, err != nil, "a new log node cannot register while a record waits for a remote copy")
	})
}
