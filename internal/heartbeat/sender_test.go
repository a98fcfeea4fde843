package heartbeat

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// testNode is the store and the LoadSource of one Sender.
type testNode struct {
	kv.Store
	load                Load
	peerLoad            atomic.Pointer[Load]
	peerCount, rowCount atomic.Int64
	isDisconnected      atomic.Bool
	abortsNextCommit    atomic.Bool
	stop                func()
	commitCount         atomic.Int64
}

func (n *testNode) TakeLoad() (load Load) {
	load.addLoad(n.load, 1)
	return load
}

func (n *testNode) HasNewLoad() bool      { return false }
func (n *testNode) SetPeerLoad(load Load) { n.peerLoad.Store(&load) }

func (n *testNode) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	results, err := n.Store.GetRanges(ctx, version, reads)
	for _, result := range results {
		n.rowCount.Add(int64(len(result.Rows)))
	}
	return results, err
}

func (n *testNode) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if n.isDisconnected.Load() {
		return kv.Versionstamp{}, kv.ErrUnavailable
	}
	if n.abortsNextCommit.Swap(false) {
		return kv.Versionstamp{}, kv.ErrVersionTooOld
	}
	n.commitCount.Add(1)
	return n.Store.Commit(ctx, request)
}

func startNode(t *testing.T, store kv.Store, address string, load Load) *testNode {
	node := &testNode{Store: store, load: load}
	sender := NewSender(node, Node{Address: address}, func(peers []Node) { node.peerCount.Store(int64(len(peers))) })
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { sender.Run(ctx, node, slog.New(slog.DiscardHandler)) })
	node.stop = func() { cancel(); running.Wait() }
	t.Cleanup(node.stop)
	return node
}

func (n *testNode) kill() {
	n.isDisconnected.Store(true)
	n.stop()
}

func newLoad(rate int) Load {
	return Load{InteractiveRate: int64(rate), InteractiveNodeCount: 1, Demands: map[uint64]Demand{7: {float32(rate), 1}}}
}

func expectViews(t *testing.T, nodes []*testNode) {
	t.Helper()
	for _, node := range nodes {
		var expected Load
		for _, other := range nodes {
			if other != node {
				expected.addLoad(other.load, 1)
			}
		}
		laminatest.RequireEqual(t, "peer load", *node.peerLoad.Load(), expected)
		laminatest.RequireEqual(t, "peer count", int(node.peerCount.Load()), len(nodes)-1)
	}
}

func TestOneNodeScansAndAllKnowTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		var nodes []*testNode
		for index := range 30 {
			nodes = append(nodes, startNode(t, store, fmt.Sprint("api-", index), newLoad(1+index)))
		}
		time.Sleep(2 * Interval)
		for _, stopNode := range []func(*testNode){(*testNode).kill, func(node *testNode) { node.stop() }} {
			expectViews(t, nodes)
			for _, node := range nodes {
				node.rowCount.Store(0)
			}
			time.Sleep(3 * Interval)
			var writers, others []*testNode
			for _, node := range nodes {
				if node.rowCount.Load() > 0 {
					writers = append(writers, node)
				} else {
					others = append(others, node)
				}
			}
			laminatest.RequireEqual(t, "count of nodes that read all heartbeats", len(writers), 1)
			stopNode(writers[0])
			time.Sleep(Timeout + 2*Interval)
			nodes = others
		}
		expectViews(t, nodes)
	})
}

func TestNodeThatStopsIsForgottenWithinAnIntervalAndADeadOneAfterTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		remaining, stopped := startNode(t, store, "a", Load{}), startNode(t, store, "b", Load{})
		killed := startNode(t, store, "c", Load{})
		time.Sleep(3 * Interval)
		stopped.stop()
		time.Sleep(Interval * 5 / 4)
		laminatest.RequireEqual(t, "peer count", remaining.peerCount.Load(), 1)
		killed.kill()
		var hashes []uint64
		for _, expectedCount := range []int{2, 1} {
			time.Sleep(2 * Timeout)
			heartbeats, err := ReadAll(t.Context(), store)
			laminatest.RequireNoError(t, err)
			laminatest.RequireEqual(t, "heartbeat count", len(heartbeats), expectedCount)
			hash, err := ReadNodesHash(t.Context(), store)
			laminatest.RequireNoError(t, err)
			hashes = append(hashes, hash)
			store.AdvanceStoreTime(retention)
		}
		if hashes[0] == hashes[1] {
			t.Errorf("the hash of the nodes is still %d, expected a change", hashes[0])
		}
	})
}

func TestNodeWithoutAnAddressWritesOnlyLoadAndOldRowsAreDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Write(kv.Set(keys.AnonymousHeartbeat(0), []byte(`{"Version":1,"StoreTime":0}`))) // of 0.3.0
			return nil
		})
		laminatest.RequireNoError(t, err)
		idle, killed := startNode(t, store, "", Load{}), startNode(t, store, "", newLoad(3))
		startNode(t, store, "", newLoad(5))
		time.Sleep(2 * Interval)
		laminatest.RequireEqual(t, "rate of the peers", idle.peerLoad.Load().InteractiveRate, 8)
		killed.kill()
		time.Sleep(2 * Timeout)
		laminatest.RequireEqual(t, "load of the peers", *idle.peerLoad.Load(), newLoad(5))
		laminatest.RequireEqual(t, "commits of the idle node", idle.commitCount.Load(), 0)
		laminatest.RequireEqual(t, "row count", len(store.ListRows(kv.PrefixRange(keys.LoadSummary()))), 2)
	})
}

func TestManyDemandsFitIntoTheStoredValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		const busiestID = ^uint64(0)
		for nodeIndex := range uint64(8) {
			own := Load{Demands: map[uint64]Demand{busiestID: {1 << 30, 0}}}
			for index := range uint64(3000) {
				own.Demands[busiestID-1-nodeIndex*3000-index] = Demand{1.2345678e-5, 1.2345678e-5}
			}
			sender := NewSender(store, Node{Address: fmt.Sprint(nodeIndex)}, func([]Node) {})
			_, err := sender.SendHeartbeat(t.Context(), own)
			laminatest.RequireNoError(t, err)
		}
		at, err := store.GetReadVersion(t.Context())
		laminatest.RequireNoError(t, err)
		stored, err := readSummary(t.Context(), store, at)
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "attempts of the busiest subject", stored.Load.Demands[busiestID].Attempts, 8<<30)
	})
}

func TestAbortedHeartbeatIsRepeatedAtOnce(t *testing.T) {
	node := &testNode{Store: kvtest.NewModel()}
	node.abortsNextCommit.Store(true)
	_, err := NewSender(node, Node{Address: "a"}, func([]Node) {}).SendHeartbeat(t.Context(), Load{})
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "commit count", node.commitCount.Load(), 1)
}
