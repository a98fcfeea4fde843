package store_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const callTimeout = 20 * time.Second

// runCluster runs scenario on a cluster that holds the key "first".
func runCluster(t *testing.T, nodeCount int, scenario func(*testing.T, *storetest.Cluster)) {
	runClusterWithOptions(t, storetest.Options{NodeCount: nodeCount}, scenario)
}

func runClusterWithOptions(t *testing.T, options storetest.Options, scenario func(*testing.T, *storetest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, options)
		time.Sleep(time.Second) // lets every node start its roles, so that each batch has three copies
		writeKey(t, cluster.Admin, "first")
		scenario(t, cluster)
	})
}

func runTransaction(t *testing.T, client kv.Store, body func(context.Context, *kv.Transaction) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	return kv.RunTransaction(ctx, client, kv.PriorityDefault, func(transaction *kv.Transaction) error { return body(ctx, transaction) })
}

func writeKey(t *testing.T, client kv.Store, key string) {
	t.Helper()
	err := runTransaction(t, client, func(_ context.Context, transaction *kv.Transaction) error {
		transaction.Write(kv.Set([]byte(key), []byte("value")))
		return nil
	})
	if err != nil {
		t.Fatalf("writing %q: %v", key, err)
	}
}

func findKey(t *testing.T, client kv.Store, key string) (isFound bool, err error) {
	err = runTransaction(t, client, func(ctx context.Context, transaction *kv.Transaction) error {
		values, err := transaction.Get(ctx, []byte(key))
		isFound = err == nil && values[0] != nil
		return err
	})
	return isFound, err
}

func expectKey(t *testing.T, client kv.Store, key string, isExpected bool) {
	t.Helper()
	if isFound, err := findKey(t, client, key); err != nil || isFound != isExpected {
		t.Fatalf("key %q exists: %t, error %v; expected %t", key, isFound, err, isExpected)
	}
}

func crashMachines(machines []*storetest.Machine) {
	for _, machine := range machines {
		machine.CutPower()
	}
	for _, machine := range machines {
		machine.Crash()
	}
}

func startMachines(machines []*storetest.Machine) {
	for _, machine := range machines {
		machine.Start()
	}
}

func TestSecondInitializationIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*storetest.Cluster) (addresses []string){
		"running cluster": func(cluster *storetest.Cluster) []string { return cluster.Seeds },
		"wiped node of a running cluster": func(cluster *storetest.Cluster) []string {
			cluster.Machines[0].Crash()
			cluster.Machines[0].WipeDisk()
			cluster.Machines[0].Start()
			time.Sleep(time.Second)
			return cluster.Seeds[:1]
		},
		"restart with a wiped first node": func(cluster *storetest.Cluster) []string {
			crashMachines(cluster.Machines)
			cluster.Machines[0].WipeDisk()
			startMachines(cluster.Machines)
			return cluster.Seeds
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
				if err := store.Initialize(t.Context(), cluster.Admin.Transport, prepare(cluster)); !errors.Is(err, store.ErrInitialized) {
					t.Errorf("error %v; expected ErrInitialized", err)
				}
				expectKey(t, cluster.Admin, "first", true)
			})
		})
	}
}

func TestNodesWithDataButNoSequencerStateFormNoCluster(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		crashMachines(cluster.Machines)
		for _, machine := range cluster.Machines {
			if err := machine.Disk.RemoveAll(storetest.GetRoleDirectory(wire.RoleSequencer)); err != nil {
				t.Fatal(err)
			}
		}
		startMachines(cluster.Machines)
		if err := store.Initialize(t.Context(), cluster.Admin.Transport, cluster.Seeds); !errors.Is(err, store.ErrInitialized) {
			t.Errorf("error %v; expected ErrInitialized", err)
		}
		if _, err := findKey(t, cluster.Connect("client", ""), "first"); !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("error %v; expected ErrUnavailable", err)
		}
	})
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine, other := cluster.Machines[0], cluster.Machines[1]
		machine.Crash()
		ownDisk, ownClusterID := machine.Disk, machine.ClusterID
		for _, testCase := range []struct {
			disk                       *storetest.Disk
			clusterID, expectedMessage string
		}{
			{ownDisk, "other", `not to node "store-0" of cluster other`},
			{other.Disk.CloneAfterPowerLoss(nil), ownClusterID, `belongs to node "store-1"`},
			{other.Disk, ownClusterID, "is another process using it?"},
		} {
			machine.Disk, machine.ClusterID = testCase.disk, testCase.clusterID
			if err := machine.TryStart(); err == nil || !strings.Contains(err.Error(), testCase.expectedMessage) {
				t.Fatalf("error %v; expected %q", err, testCase.expectedMessage)
			}
		}
		machine.Disk, machine.ClusterID = ownDisk, ownClusterID
		machine.Start()
		expectKey(t, cluster.Admin, "first", true)
	})
}
