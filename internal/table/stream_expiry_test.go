package table

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// A consumer that still finds a stream can then conclude that no later one has expired.
func TestStreamsOfATableExpireOldestFirst(t *testing.T) {
	checkStreamExpiryOrder(t, 0)
}

func TestNoStreamExpiresBeforeAnOlderOneWhoseTrimFails(t *testing.T) {
	checkStreamExpiryOrder(t, 3*time.Minute)
}

// checkStreamExpiryOrder refuses the deletion of the oldest stream for the first faultDuration.
func checkStreamExpiryOrder(t *testing.T, faultDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		store := kvtest.NewFaultStore(model)
		node := newOrdersNode(t, Config{Store: store, StreamRetention: time.Minute})
		for range 3 {
			node.createTable(bothImagesMember)
			requireEqual(t, "DeleteTable error", node.deleteTable(), nil)
		}
		descriptors := kv.PrefixRange(keys.StreamDescriptorPrefix("orders"))
		var expected, actual []string
		for _, row := range slices.Backward(model.ListRows(descriptors)) { // The newest has the lowest key.
			expected = append(expected, string(row.Key))
		}
		var mutex sync.Mutex
		faultEnd := time.Now().Add(faultDuration)
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			mutex.Lock()
			defer mutex.Unlock()
			for _, mutation := range request.Mutations {
				if descriptors.Contains(mutation.Key) && mutation.Value == nil {
					if string(mutation.Key) == expected[0] && time.Now().Before(faultEnd) {
						return kvtest.Overloaded
					}
					actual = append(actual, string(mutation.Key))
				}
			}
			return kvtest.NoFault
		})
		stop := node.start()
		time.Sleep(5 * time.Minute)
		stop()
		if len(expected) != 3 || !slices.Equal(actual, expected) {
			t.Errorf("the streams expired in the order %x, expected %x", actual, expected)
		}
	})
}
