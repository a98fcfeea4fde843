package table

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// killableStore starts no commit after alive has ended. Those in flight still apply.
type killableStore struct {
	kv.Store
	alive context.Context
}

func (s killableStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if s.alive.Err() != nil {
		<-ctx.Done()
		return kv.Versionstamp{}, kv.ErrUnavailable
	}
	return s.Store.Commit(ctx, request)
}

// startClusterWithKillableOwner returns three nodes, of which the first owns the queue of every write.
func startClusterWithKillableOwner(t *testing.T) (cluster *simulatedCluster, killOwner func()) {
	cluster = startSimulatedCluster(t, 0)
	alive, killOwner := context.WithCancel(t.Context())
	forward := func(ctx context.Context, address string, message []byte) ([]byte, error) {
		if address != "0" {
			return cluster.forward(ctx, address, message)
		}
		if alive.Err() == nil {
			if reply, err := cluster.nodes[0].HandleForward(alive, message); alive.Err() == nil {
				return reply, err
			}
		}
		return nil, io.ErrUnexpectedEOF
	}
	router := &fixedRouter{queueID: 2}
	for i, store := range []kv.Store{killableStore{cluster, alive}, cluster, cluster} {
		config := Config{Store: store, PeerAddress: strconv.Itoa(i), Forward: forward, DecodeWrite: cluster.decodeWrite, router: router}
		cluster.nodes = append(cluster.nodes, NewService(config))
	}
	for i := range 2 * len(cluster.nodes) {
		must(0, sendHeartbeat(t, cluster.nodes[i%len(cluster.nodes)]))
	}
	for cluster.nodes[0].peers.FindOwner(router.queueID) != nil {
		router.queueID++
	}
	return cluster, killOwner
}

// The calls that the killed owner had accepted compete with new ones for the next owner's queue.
func TestKillOfAnOverloadedOwnerFailsNoAcceptedCall(t *testing.T) {
	var credits []Action
	for account := range 100 {
		credits = append(credits, makeCredit(formatID("hot", account), 1))
	}
	checkKillOfAnOverloadedOwner(t, credits) // The queue commits about 190 calls a second.
}

func TestKillOfTheOwnerOfALargeItemFailsNoAcceptedCall(t *testing.T) {
	credit := makeCredit(formatID("hot", 0), 1)
	credit.Condition = compileCondition("attribute_exists(history)")
	checkKillOfAnOverloadedOwner(t, []Action{credit}, makeItem("account_id", formatID("hot", 0), "balance", 0, "history", make([]byte, largeHistorySize)))
}

// checkKillOfAnOverloadedOwner stores accounts, and then repeats a call with actions, which credits the first hot account.
func checkKillOfAnOverloadedOwner(t *testing.T, actions []Action, accounts ...item.Item) {
	const callCount, killIndex, interval = 480, 320, 3 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster, killOwner := startClusterWithKillableOwner(t)
		for _, account := range accounts {
			mustWrite(t, cluster.nodes[0], makeSingleWrite(Action{TableName: "accounts", Item: account}))
		}
		cluster.extraCommitDelay.Store(int64(200 * time.Millisecond))
		var committedCount atomic.Int64
		var throttledCounts [2]atomic.Int64 // Before and after the kill.
		var calls sync.WaitGroup
		for i := range callCount {
			if i == killIndex {
				killOwner()
			}
			request := &WriteRequest{Operation: TransactWriteItems, Actions: slices.Clone(actions)}
			request.Identity.ClientToken = formatID("token", i)
			calls.Go(func() {
				err := cluster.tryWrite(t, cluster.nodes[1+i%2], request)
				switch refusal, _ := errors.AsType[*apierror.Error](err); {
				case err == nil:
					committedCount.Add(1)
				case refusal != nil && refusal.Code == apierror.CodeThrottling:
					throttledCounts[i/killIndex].Add(1)
				default:
					t.Errorf("call %d returned %v, expected success or throttling", i, err)
				}
			})
			time.Sleep(interval)
		}
		calls.Wait()
		if throttledCounts[0].Load() == 0 {
			t.Error("no call was throttled before the kill, expected a full queue")
		}
		checkBalance(t, cluster.nodes[1], formatID("hot", 0), int(committedCount.Load()))
	})
}
