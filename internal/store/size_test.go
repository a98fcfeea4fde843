package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSizeEstimateSumsRangesWhileAReplicaIsDown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		const rowCount, rowBytes = 400, 2000
		source, client := rand.NewChaCha8([32]byte{}), cluster.Connect("client", cluster.Machines[0].Zone)
		laminatest.RequireNoError(t, client.SplitAt(t.Context(), [][]byte{[]byte("row-100"), []byte("row-300")}))
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), client, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			for index := range rowCount {
				value := make([]byte, rowBytes)
				_, _ = source.Read(value) // never fails
				transaction.Write(kv.Set(fmt.Appendf(nil, "row-%03d", index), value))
			}
			return nil
		}))
		time.Sleep(time.Minute) // Each node flushes the rows.
		estimateSize := func() (int64, error) {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			return client.EstimateSize(ctx, kv.Range{Begin: []byte("row-050"), End: []byte("row-350")})
		}
		cluster.Machines[0].Crash()
		if size, err := estimateSize(); err != nil || size < 270*rowBytes || size > 330*rowBytes {
			t.Errorf("the estimate is %d bytes with error %v, expected about %d", size, err, 300*rowBytes)
		}
		crashMachines(cluster.Machines)
		if _, err := estimateSize(); !errors.Is(err, kv.ErrUnavailable) {
			t.Errorf("the estimate without a node returned error %v, expected ErrUnavailable", err)
		}
	})
}
