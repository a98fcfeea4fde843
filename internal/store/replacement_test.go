package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	statusTimeout    = 5 * time.Minute
	loadedRangeCount = 24
)

// runLoadedCluster runs scenario on a settled cluster in which each of keys has its own range.
func runLoadedCluster(t *testing.T, options storetest.Options, scenario func(t *testing.T, cluster *storetest.Cluster, keys []string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, options)
		var keys []string
		var boundaries [][]byte
		for i := range loadedRangeCount {
			keys = append(keys, fmt.Sprintf("key-%03d", i))
			boundaries = append(boundaries, []byte(keys[i]))
		}
		time.Sleep(2 * time.Second)
		if err := cluster.Admin.SplitAt(t.Context(), boundaries); err != nil {
			t.Fatal(err)
		}
		for _, key := range keys {
			writeKey(t, cluster.Admin, key)
		}
		time.Sleep(30 * time.Second)
		waitUntilSettled(t, cluster)
		scenario(t, cluster, keys)
	})
}

func waitForStatus(t *testing.T, cluster *storetest.Cluster, description string, isReached func(wire.ClusterStatus) bool) {
	t.Helper()
	startTime := time.Now()
	for status := cluster.GetStatus(); !isReached(status); status = cluster.GetStatus() {
		if time.Since(startTime) > statusTimeout {
			t.Fatalf("timeout waiting until %s; problems %q", description, status.Problems)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func waitUntilSettled(t *testing.T, cluster *storetest.Cluster) {
	t.Helper()
	waitForStatus(t, cluster, "the cluster is healthy", func(status wire.ClusterStatus) bool {
		return status.IsHealthy && status.MovingRangeCount == 0
	})
}

func drainUntilRemoved(t *testing.T, cluster *storetest.Cluster, name string) {
	t.Helper()
	if _, err := locator.CallLeader(t.Context(), cluster.Admin.Locator, wire.Drain, name); err != nil {
		t.Fatal(err)
	}
	waitForStatus(t, cluster, name+" has left", func(status wire.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.Name == name })
	})
}

func clearKeys(t *testing.T, client kv.Store, keys ...string) {
	t.Helper()
	err := runTransaction(t, client, func(_ context.Context, transaction *kv.Transaction) error {
		for _, key := range keys {
			transaction.Write(kv.Clear([]byte(key)))
		}
		return nil
	})
	if err != nil {
		t.Fatalf("clearing %q: %v", keys, err)
	}
}

// A drained node starts again on its data directory, and gets a new node id.
func TestRejoinedNodeServesNoDeletedRow(t *testing.T) {
	for _, isDownDuringDrain := range []bool{true, false} {
		for _, options := range []storetest.Options{{NodeCount: 6}, {NodeCount: 9, StorageNodeCount: 6}} {
			t.Run(fmt.Sprintf("down=%t/nodes=%d", isDownDuringDrain, options.NodeCount), func(t *testing.T) {
				runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
					machine := cluster.Machines[options.NodeCount-1]
					if isDownDuringDrain {
						machine.Crash()
					}
					drainUntilRemoved(t, cluster, machine.Name)
					machine.Crash()
					clearKeys(t, cluster.Admin, keys...)
					time.Sleep(16 * time.Second) // exceeds placement's moveInterval
					machine.Start()
					time.Sleep(time.Minute)
					drainUntilRemoved(t, cluster, cluster.Machines[options.NodeCount-4].Name) // moves every range of the zone to machine
					waitUntilSettled(t, cluster)
					client := cluster.Connect("client", machine.Zone)
					for _, key := range keys {
						expectKey(t, client, key, false)
					}
					cluster.CompareReplicas()
				})
			})
		}
	}
}

func TestDrainEndsAlthoughANewNodeReusesTheAddress(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[2]
		oldName := machine.Name
		machine.Crash()
		time.Sleep(10 * time.Second)
		machine.WipeDisk()
		machine.Name = "replacement"
		machine.Start()
		time.Sleep(10 * time.Second)
		drainUntilRemoved(t, cluster, oldName)
		waitUntilSettled(t, cluster)
	})
}
