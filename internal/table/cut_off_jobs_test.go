package table

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// partitionedStore blocks the reads of one key range until their contexts end, as the store's client does without a replica.
type partitionedStore struct {
	kv.Store
	blockedRange kv.Range
	// scanLatency delays each range read of items.
	scanLatency time.Duration
}

func (s *partitionedStore) GetCapabilities() kv.Capabilities { return kv.Capabilities{} }

func (s *partitionedStore) waitIfBlocked(ctx context.Context, readKeys [][]byte) error {
	if !slices.ContainsFunc(readKeys, s.blockedRange.Contains) {
		return nil
	}
	<-ctx.Done()
	return errors.Join(kv.ErrUnavailable, ctx.Err())
}

func (s *partitionedStore) Get(ctx context.Context, version kv.Version, readKeys [][]byte) ([][]byte, error) {
	if err := s.waitIfBlocked(ctx, readKeys); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, version, readKeys)
}

func (s *partitionedStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	for _, read := range reads {
		if err := s.waitIfBlocked(ctx, [][]byte{read.Begin}); err != nil {
			return nil, err
		}
		if read.Begin[0] == keys.ItemPrefix(1)[0] {
			time.Sleep(s.scanLatency)
		}
	}
	return s.Store.GetRanges(ctx, version, reads)
}

func startPartitionedNode(t *testing.T, model *kvtest.Model, blockedPrefix []byte, scanLatency time.Duration) {
	store := &partitionedStore{Store: model.NewClient(), blockedRange: kv.PrefixRange(blockedPrefix), scanLatency: scanLatency}
	newOrdersNode(t, Config{Store: store}).start()
}

// createExpiringTable returns a node that is not started, and the prefix of the table's complete time-to-live index.
func createExpiringTable(t *testing.T, model *kvtest.Model) (node *ordersNode, expiryPrefix []byte) {
	node = newOrdersNode(t, Config{Store: model})
	node.createTable()
	node.setTimeToLive(true)
	stop := node.start()
	time.Sleep(5 * time.Second)
	stop()
	return node, keys.ExpiryPrefix(node.readDescriptor().TimeToLive.IndexID)
}

func TestCoordinatorPassesFromANodeThatCannotReadARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		healthy, expiryPrefix := createExpiringTable(t, model)
		startPartitionedNode(t, model, expiryPrefix, 0)
		time.Sleep(5 * time.Second)
		healthy.start()
		healthy.putOrders(3, "expires", int(time.Now().Unix())-10)
		time.Sleep(5 * time.Minute)
		requireEqual(t, "count of expired items", healthy.countItems(""), 0)
	})
}

func TestBackfillPassesFromANodeThatCannotReadItsTable(t *testing.T) {
	for name, buildPrefix := range map[string]func(uint32) []byte{
		"items": keys.ItemPrefix, "descriptor": func(uint32) []byte { return keys.TableDescriptor("orders") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := kvtest.NewModel()
				healthy := newOrdersNode(t, Config{Store: model})
				healthy.createTable()
				healthy.putOrders(10, "color", "red")
				healthy.updateTable(colorIndexMember)
				startPartitionedNode(t, model, buildPrefix(healthy.readDescriptor().ID), 0)
				time.Sleep(5 * time.Second)
				healthy.start()
				healthy.waitUntilIndexActive(time.Minute)
				requireEqual(t, "entry count", healthy.countItems("by_color"), 10)
			})
		})
	}
}

// The 65 reads that measure the table take longer than any lease of the coordinator lasts.
func TestLongTaskCompletesWhileNoNodeCanReadARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 600
		model := kvtest.NewModel()
		client, expiryPrefix := createExpiringTable(t, model)
		client.putOrders(itemCount)
		for range 2 {
			startPartitionedNode(t, model, expiryPrefix, time.Second)
		}
		time.Sleep(5 * time.Minute)
		requireEqual(t, "item count", client.describeTable().ItemCount, itemCount)
	})
}
