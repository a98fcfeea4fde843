package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// delayApplying makes the storage nodes in names receive batches late, as if they were overloaded.
func delayApplying(cluster *storetest.Cluster, lag time.Duration, names ...string) {
	var sources []string
	for _, machine := range cluster.Machines {
		if machine.HasRole(wire.RoleLog) {
			sources = append(sources, machine.Host)
		}
	}
	cluster.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
		if slices.Contains(sources, packet.Source) && slices.Contains(names, packet.Destination) {
			return lag
		}
		return 300 * time.Microsecond
	})
}

// startWriting commits a write of key every 20 ms until the test ends.
func startWriting(t *testing.T, store kv.Store, key []byte) {
	go func() {
		for wait.Sleep(t.Context(), 20*time.Millisecond) {
			_ = kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Set(key, key))
				return nil
			})
		}
	}()
}

func TestRangesLeaveLaggingNodesBeforeWaitUntilSpreadReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 18, GetRoles: getSeparateRoles, Seed: 1})
		startWriting(t, cluster.Admin, []byte("a"))
		time.Sleep(2 * time.Second)
		var firstNames []string
		for _, node := range cluster.GetStatus().Nodes {
			if node.ReplicaCount > 0 {
				firstNames = append(firstNames, node.Name)
			}
		}
		delayApplying(cluster, 600*time.Millisecond, firstNames...)
		var keys [][]byte
		for index := range 180 {
			keys = append(keys, fmt.Appendf(nil, "key-%03d", index))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := cluster.Admin.SplitAt(ctx, keys); err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		cluster.Admin.WaitUntilSpread(ctx, keys)
		t.Logf("the ranges were spread after %v", time.Since(startTime))
		status := cluster.GetStatus()
		for _, node := range status.Nodes {
			if status.MovingRangeCount > 0 || node.ReplicaCount > len(keys)/3+3 {
				t.Fatalf("%d ranges move, and %s has %d replicas", status.MovingRangeCount, node.Name, node.ReplicaCount)
			}
		}
	})
}

func TestWaitUntilSpreadReturnsIfTooFewNodesAreUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3, Seed: 1})
		time.Sleep(2 * time.Second)
		cluster.Machines[2].Crash()
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		keys := [][]byte{[]byte("a"), []byte("b")}
		if err := cluster.Admin.SplitAt(ctx, keys); err != nil {
			t.Fatal(err)
		}
		cluster.Admin.WaitUntilSpread(ctx, keys)
		if ctx.Err() != nil {
			t.Error("WaitUntilSpread waited for its timeout")
		}
	})
}

// startSpreadCluster returns a cluster of 12 storage nodes, and the first keys of its 48 ranges.
func startSpreadCluster(t *testing.T) (cluster *storetest.Cluster, keys [][]byte) {
	cluster = storetest.Start(t, storetest.Options{NodeCount: 21, GetRoles: getSeparateRoles, Seed: 1})
	for index := range 48 {
		keys = append(keys, fmt.Appendf(nil, "key-%03d", index))
	}
	time.Sleep(2 * time.Second) // All nodes join.
	if err := cluster.Admin.SplitAt(t.Context(), keys); err != nil {
		t.Fatal(err)
	}
	cluster.Admin.WaitUntilSpread(t.Context(), keys)
	startWriting(t, cluster.Admin, keys[0])
	time.Sleep(time.Second)
	return cluster, keys
}

func TestLaggingRangeRefusesOnlyCommitsToItsNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, keys := startSpreadCluster(t)
		topology := cluster.Admin.Locator.GetTopology()
		getReplicas := func(key []byte) []wire.NodeID { return topology.Ranges[topology.FindRange(key)].Replicas }
		lagging := getReplicas(keys[0])
		var names []string
		for _, id := range lagging {
			names = append(names, topology.FindNode(id).Name)
		}
		delayApplying(cluster, 400*time.Millisecond, names...)
		time.Sleep(3 * time.Second)
		countRefusals := func(key []byte) (count int) {
			for range 20 {
				err := kv.RunTransaction(t.Context(), cluster.Admin, kv.PriorityDefault, func(tx *kv.Transaction) error {
					tx.Write(kv.Set(key, key))
					return nil
				})
				if errors.Is(err, kv.ErrOverloaded) {
					count++
				} else if err != nil {
					t.Fatal(err)
				}
			}
			return count
		}
		otherKey := keys[slices.IndexFunc(keys, func(key []byte) bool {
			return !slices.ContainsFunc(getReplicas(key), func(id wire.NodeID) bool { return slices.Contains(lagging, id) })
		})]
		laggingCount, otherCount := countRefusals(keys[0]), countRefusals(otherKey)
		if laggingCount == 0 || otherCount > 0 || cluster.Admin.GetAdmittedShare() < 1 {
			t.Errorf("%d commits to the lagging range and %d to another were refused; %+v",
				laggingCount, otherCount, cluster.GetStatus().Admission)
		}
	})
}

func TestSlowMachinesGetNoReadsAndNoBatches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, keys := startSpreadCluster(t)
		logMachine, storageMachine := cluster.Machines[3], cluster.Machines[9]
		client := cluster.Connect("client", storageMachine.Zone)
		var slowByteCounts [2]atomic.Int64
		const minCountedBytes = 100 // Keepalives are shorter.
		cluster.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
			index := slices.Index([]string{logMachine.Host, storageMachine.Host}, packet.Destination)
			if index >= 0 && packet.Source == "client" && packet.ByteCount >= minCountedBytes {
				slowByteCounts[index].Add(int64(packet.ByteCount))
			}
			return 300 * time.Microsecond
		})
		for i := range keys {
			suffix := make([]byte, minCountedBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(suffix) // Batches are compressed.
			keys[i] = append(keys[i], suffix...)
		}
		requireUse := func(phase string, isUsed bool) {
			time.Sleep(3 * time.Second)
			for round := range 50 {
				err := kv.RunTransaction(t.Context(), client, kv.PriorityDefault, func(tx *kv.Transaction) error {
					_, err := tx.Get(t.Context(), keys...)
					tx.Write(kv.Set(keys[0], nil))
					return err
				})
				if err != nil {
					t.Fatal(err)
				}
				if round == 0 { // It has brought the admission.
					slowByteCounts[0].Store(0)
					slowByteCounts[1].Store(0)
				}
				time.Sleep(20 * time.Millisecond)
			}
			logBytes, storageBytes := slowByteCounts[0].Load(), slowByteCounts[1].Load()
			if (logBytes > 0) != isUsed || (storageBytes > 0) != isUsed {
				t.Errorf("%s: %d bytes went to the log node, and %d to the storage node", phase, logBytes, storageBytes)
			}
		}
		endLogCycle := logMachine.StartStopCycle(80*time.Millisecond, 100*time.Millisecond)
		endStorageCycle := storageMachine.StartStopCycle(80*time.Millisecond, 100*time.Millisecond)
		requireUse("while slow", false)
		endLogCycle()
		endStorageCycle()
		requireUse("afterwards", true)
	})
}
