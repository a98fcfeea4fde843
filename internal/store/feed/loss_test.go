package feed_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// orderRecordTimeout bounds the simulated time until the voters drop an order record that a crashed node has not applied.
const orderRecordTimeout = 5 * time.Minute

func TestIncarnationStartsWhereAnOperatorHasGivenUpWrites(t *testing.T) {
	for name, isDiscarded := range map[string]bool{"discarded": true, "outdated": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := storetest.Start(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3})
				connection, storage := cluster.Admin, cluster.Machines[3:]
				time.Sleep(time.Minute) // Each node flushes its replica. One that never did would be evicted at its return.
				storage[0].Crash()
				commitMutations(t, connection, kv.Set([]byte("missed"), []byte("value")))
				// storage[0] can replay the write while a voter has its order record, which outlasts the trim version.
				missedVersion, deadline := getVersion(t, connection), time.Now().Add(orderRecordTimeout)
				for ; ; time.Sleep(5 * time.Second) {
					_, err := connection.Feed.ListOrderRecordHeaders(t.Context(), missedVersion)
					if errors.Is(err, kv.ErrHistoryLost) {
						break
					}
					if time.Now().After(deadline) {
						t.Fatalf("ListOrderRecordHeaders after version %d returns the error %v after %v, expected ErrHistoryLost", missedVersion, err, orderRecordTimeout)
					}
				}
				time.Sleep(10 * time.Second)
				storage[1].Crash()
				storage[2].Crash()
				if !isDiscarded {
					storage[0].Start()
				}
				time.Sleep(time.Minute)
				version := getVersion(t, connection)
				var err error
				if isDiscarded {
					names := []string{storage[0].Name, storage[1].Name, storage[2].Name}
					_, err = locator.CallLeader(t.Context(), connection.Locator, wire.DiscardRanges, wire.DiscardRequest{NodeNames: names, IsConfirmed: true})
				} else {
					response, acceptErr := locator.CallLeader(t.Context(), connection.Locator, wire.AcceptOutdated, wire.AcceptRequest{NodeName: storage[0].Name, IsConfirmed: true})
					if acceptErr != nil || len(response.Ranges) == 0 {
						t.Fatalf("AcceptOutdated returned %+v and the error %v, expected at least one range", response, acceptErr)
					}
				}
				time.Sleep(time.Second)
				if before, err := connection.ListIncarnations(t.Context(), version); err != nil || len(before) != 0 {
					t.Errorf("the incarnations before the command are %v with error %v, expected none", before, err)
				}
				after, listError := connection.ListIncarnations(t.Context(), getVersion(t, connection))
				if err := errors.Join(err, listError); err != nil || len(after) != 1 || after[0].Version <= version || !after[0].RevertsRanges {
					t.Errorf("the incarnations are %v with error %v, expected one that reverts ranges after version %d", after, err, version)
				}
			})
		})
	}
}
