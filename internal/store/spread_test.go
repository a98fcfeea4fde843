package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// delayApplying makes the storage nodes in names receive order records and batches late, as if they were overloaded.
func delayApplying(cluster *storetest.Cluster, lag time.Duration, names ...string) {
	var sources []string
	for _, machine := range cluster.Machines {
		if !machine.HasRole(wire.RoleStorage) {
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
		cluster := storetest.Start(t, storetest.Options{NodeCount: 12, StorageNodeCount: 9, Seed: 1})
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
