package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

// A large append is slower, and a large transaction does not wait for the open batch.
func TestTransactionsOfASeriesAreOrderedAsTheyWereCommitted(t *testing.T) {
	checkSeriesOrder(t, func(<-chan struct{}) { time.Sleep(100 * time.Microsecond) })
}

func TestTransactionsOfASeriesAreOrderedAsTheyWereQueued(t *testing.T) {
	checkSeriesOrder(t, func(queued <-chan struct{}) { <-queued })
}

// checkSeriesOrder calls waitForCommit after the start of each commit, with a channel that its OnQueued closes.
func checkSeriesOrder(t *testing.T, waitForCommit func(queued <-chan struct{})) {
	runEarlyFixture(t, 6, func(t *testing.T, f *fixture) {
		f.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
			return time.Millisecond + time.Duration(packet.ByteCount)*100*time.Nanosecond
		})
		valueSizes := []int{10, 90_000, 10, 10, 90_000, 70_000, 10}
		stamps, version, reservationID := make([]kv.Versionstamp, len(valueSizes)), f.getVersion(), uint64(7)
		var commits sync.WaitGroup
		for i, size := range valueSizes {
			reservationID = kv.GetNextReservationID(reservationID)
			queued := make(chan struct{})
			request := &kv.CommitRequest{ReadVersion: version, ReservationID: reservationID, OnQueued: func() { close(queued) }}
			request.Mutations = []kv.Mutation{kv.Set(fmt.Append(nil, "key", i), make([]byte, size))}
			commits.Go(func() {
				var err error
				stamps[i], err = f.client.Commit(t.Context(), request)
				if err != nil {
					t.Errorf("commit %d: %v", i, err)
				}
			})
			waitForCommit(queued)
		}
		commits.Wait()
		if !slices.IsSortedFunc(stamps, func(x, y kv.Versionstamp) int { return slices.Compare(x[:], y[:]) }) {
			t.Errorf("the versionstamps are %x, expected them in ascending order", stamps)
		}
	})
}
