package store_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// initializeConcurrently starts empty nodes, and calls Initialize once for each list of their indexes.
func initializeConcurrently(t *testing.T, cluster *storetest.Cluster, nodeCount int, indexLists ...[]int) (failures []error) {
	cluster.Machines[0].Crash()
	for index := range nodeCount {
		cluster.CreateMachine(storetest.GetZone(index), cluster.Machines[0].Roles)
	}
	cluster.Seeds = cluster.Seeds[1:]
	for _, machine := range cluster.Machines[1:] {
		cluster.Network.SetDelay(machine.Host, 5*time.Millisecond) // The calls overlap whatever the jitter.
		machine.Start()
	}
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	results := make(chan error)
	for _, indexes := range indexLists {
		var addresses []string
		for _, index := range indexes {
			addresses = append(addresses, cluster.Seeds[index])
		}
		go func() { results <- store.Initialize(ctx, cluster.Admin.Transport, addresses) }()
	}
	for range indexLists {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}

func TestConcurrentInitializationsCreateOneCluster(t *testing.T) {
	for name, indexLists := range map[string][][]int{
		"same order":   {{0, 1, 2}, {0, 1, 2}},
		"other orders": {{0, 1, 2}, {1, 2, 0}, {2, 1, 0}},
		"other nodes":  {{0, 2, 3}, {1, 3, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(t *testing.T, cluster *storetest.Cluster) {
				failures := initializeConcurrently(t, cluster, 4, indexLists...)
				if len(failures) != len(indexLists)-1 {
					t.Fatalf("errors %v; expected exactly one call to succeed", failures)
				}
				for _, err := range failures {
					if !errors.Is(err, store.ErrInitialized) {
						t.Errorf("error %v; expected ErrInitialized", err)
					}
				}
				writeKey(t, cluster.Connect("client", ""), "second")
			})
		})
	}
}

func TestExistingClusterIsRecognizedWhileItsFirstNodeIsDown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		cluster.Machines[0].Crash()
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		if err := cluster.Connect("client", "").InitializeAndWait(ctx, cluster.Seeds, 0); err != nil {
			t.Error(err)
		}
	})
}
