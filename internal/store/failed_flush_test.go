package store_test

import (
	"path"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// The database opens, fails at its next flush, and opens again at its last durable version.
func TestNodeWhoseFlushesAlwaysFailIsReplacedAfterTheShortDelay(t *testing.T) {
	// With a network delay, some reports precede the replay that follows each opening.
	for _, networkDelay := range []time.Duration{0, 5 * time.Millisecond} {
		t.Run(networkDelay.String(), func(t *testing.T) { checkReplacementAfterFailedFlushes(t, networkDelay) })
	}
}

func checkReplacementAfterFailedFlushes(t *testing.T, networkDelay time.Duration) {
	const timeout = 5 * time.Minute // between the default rebuild delays of 2 and 15 minutes
	options := storetest.Options{NodeCount: 4, Policy: placement.Policy{MaxRangeBytes: 1 << 20}}
	runLoadedCluster(t, options, func(t *testing.T, cluster *storetest.Cluster, keys []string) {
		writeRandomValues(t, cluster.Admin, keys, 17<<10) // so that a rebuild is not cheap
		time.Sleep(time.Minute)
		replicas, _ := findReplicaMachines(cluster, keys[0])
		machine := replicas[0]
		cluster.Network.SetDelay(machine.Host, networkDelay)
		machine.Disk.SetSyncLatency(10 * time.Millisecond) // so that some reports have an open database
		machine.Disk.InjectErrors(func(operation storetest.Operation, name string) bool {
			return operation == storetest.OperationSync && path.Ext(name) == ".sst"
		})
		countReplicas := func() int {
			for _, node := range cluster.GetStatus().Nodes {
				if node.Name == machine.Name {
					return node.ReplicaCount
				}
			}
			return 0
		}
		startTime := time.Now()
		for countReplicas() > 0 {
			if time.Since(startTime) > timeout {
				t.Fatalf("%s has %d replicas after %v without a flush, expected 0; problems %q", machine.Name, countReplicas(), timeout, cluster.GetStatus().Problems)
			}
			writeKey(t, cluster.Admin, keys[0])
			time.Sleep(time.Second)
		}
	})
}
