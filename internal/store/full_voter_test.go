package store_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestVoterWithAFullDiskTakesPartInAColdStart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		full, restarted := cluster.Machines[1], cluster.Machines[2]
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func(disk *storetest.Disk) { // Another program takes every byte that the node frees.
			for ctx.Err() == nil {
				disk.SetFreeBytes(0)
				select {
				case <-ctx.Done():
				case <-time.After(10 * time.Millisecond):
				}
			}
		}(full.Disk)
		// Long range boundaries use up the preallocated segment of the sequencer's log.
		for index := range 300 {
			key := append(fmt.Appendf(nil, "k%03d", index), bytes.Repeat([]byte("x"), 2000)...)
			if _, err := locator.CallLeader(ctx, cluster.Admin.Locator, wire.SplitAt, [][]byte{key}); err != nil {
				t.Fatal(err)
			}
		}
		waitForStatus(t, cluster, "the full disk stops its voter", func(status wire.ClusterStatus) bool { return status.ActiveVoterCount == 2 })
		for index := range 20 {
			time.Sleep(3 * time.Second)
			previousTerm := cluster.GetStatus().Term
			restarted.Crash()
			restarted.Start()
			time.Sleep(3 * time.Second)
			expectKey(t, cluster.Admin, "first", true)
			if term := cluster.GetStatus().Term; term <= previousTerm {
				t.Fatalf("after restart %d the term is still %d; expected a cold start", index, term)
			}
		}
	})
}
