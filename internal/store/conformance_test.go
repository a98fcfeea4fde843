package store_test

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// newSuite tests a cluster whose ranges split and move while each case runs.
func newSuite(nodeCount int) kvtest.Suite {
	return kvtest.Suite{UseSynctest: true, OpenClients: func(t testing.TB, clientCount int) []kv.Store {
		cluster := storetest.Start(t, storetest.Options{NodeCount: nodeCount})
		boundaries := [][]byte{{1}, []byte("b"), []byte("c"), []byte("k"), []byte("s")}
		if err := cluster.Admin.SplitAt(t.Context(), boundaries); err != nil {
			t.Fatal(err)
		}
		clients := make([]kv.Store, clientCount)
		for i := range clients {
			clients[i] = cluster.Connect(fmt.Sprintf("client-%d", i), storetest.GetZone(i))
		}
		return clients
	}}
}

func TestConformance(t *testing.T) {
	for _, nodeCount := range []int{1, 6} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), newSuite(nodeCount).RunConformance)
	}
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			newSuite(6).RunModelComparison(t, seed, 500)
		})
	}
}
