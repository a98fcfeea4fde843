package feed_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestStepsEndWhereAnOperatorHasGivenUpWrites(t *testing.T) {
	for name, isDiscarded := range map[string]bool{"discarded": true, "outdated": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := storetest.Start(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3})
				connection, storage := cluster.Admin, cluster.Machines[3:]
				time.Sleep(time.Minute) // Each node flushes its replica.
				storage[0].Crash()
				commitMutations(t, connection, kv.Set([]byte("missed"), []byte("value")))
				// The logs keep a write for some time after the trim version has passed it. Until then, storage[0] can replay it.
				for missedVersion := getVersion(t, connection); ; time.Sleep(5 * time.Second) {
					if _, err := connection.Feed.ListSteps(t.Context(), missedVersion); errors.Is(err, kv.ErrHistoryLost) {
						break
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
					_, err = locator.CallLeader(t.Context(), connection.Locator, wire.AcceptOutdated, wire.AcceptRequest{NodeName: storage[0].Name, IsConfirmed: true})
				}
				time.Sleep(time.Second)
				for steps := []kv.Step{{Version: version}}; err == nil && len(steps) > 0; {
					steps, err = connection.Feed.ListSteps(t.Context(), steps[len(steps)-1].Version)
				}
				if !errors.Is(err, kv.ErrHistoryLost) || !strings.Contains(err.Error(), "operator") {
					t.Errorf("the steps end with the error %v, expected ErrHistoryLost at the operator's change", err)
				}
			})
		})
	}
}
