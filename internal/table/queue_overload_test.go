package table

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// ownerAndSender is two API nodes. owner has the queue queueID, in which every write runs.
type ownerAndSender struct {
	owner, sender *Service
	queueID       uint64
	decodeCount   atomic.Int64
}

// startOwnerAndSender adds the nodes to cluster, which must have none.
func startOwnerAndSender(t *testing.T, cluster *simulatedCluster, ownerStore, senderStore kv.Store) *ownerAndSender {
	pair, router := new(ownerAndSender), &fixedRouter{queueID: 2}
	decodeWrite := func(operation WriteOperation, body []byte) (*WriteRequest, error) {
		pair.decodeCount.Add(1)
		return cluster.decodeWrite(operation, body)
	}
	for i, store := range []kv.Store{ownerStore, senderStore} {
		config := Config{Store: store, PeerAddress: strconv.Itoa(i), Forward: cluster.forward, DecodeWrite: decodeWrite, router: router}
		cluster.nodes = append(cluster.nodes, NewService(config))
	}
	for i := range 2 * len(cluster.nodes) {
		must(0, sendHeartbeat(t, cluster.nodes[i%len(cluster.nodes)]))
	}
	for cluster.nodes[0].peers.FindOwner(router.queueID) != nil {
		router.queueID++
	}
	pair.owner, pair.sender, pair.queueID = cluster.nodes[0], cluster.nodes[1], router.queueID
	return pair
}

func TestFullQueueRefusesWithoutDecodingAndIsNotAskedAgainAtOnce(t *testing.T) {
	const acceptedCount, actionCount, refusedCount = 123, 100, 10 // The accepted calls just fill a queue.
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 0)
		ownerStore := gatedStore{cluster, make(chan struct{}), new(atomic.Int32)}
		pair := startOwnerAndSender(t, cluster, ownerStore, cluster)
		var calls sync.WaitGroup
		for range acceptedCount {
			request := &WriteRequest{Operation: TransactWriteItems}
			for account := range actionCount {
				request.Actions = append(request.Actions, makeCredit(formatID("hot", account), 1))
			}
			calls.Go(func() { cluster.sendWrite(t, pair.sender, request) })
		}
		time.Sleep(100 * time.Millisecond)
		for round := range int64(2) {
			for range refusedCount {
				err := cluster.tryWrite(t, pair.sender, makeSingleWrite(makeCredit(formatID("hot", 0), 1)))
				if refusal, _ := errors.AsType[*apierror.Error](err); refusal == nil || refusal.Code != apierror.CodeThrottling {
					t.Errorf("a call for a full queue returned %v, expected throttling", err)
				}
			}
			requireEqual(t, "forward count", cluster.forwardCount.Load(), acceptedCount+1+round)
			time.Sleep(10 * time.Millisecond)
		}
		requireEqual(t, "count of calls that the owner decoded", pair.decodeCount.Load(), acceptedCount)
		close(ownerStore.isOpen)
		calls.Wait()
		checkBalance(t, pair.sender, formatID("hot", 0), acceptedCount)
	})
}

// The sender takes the queue while the owner is suspended. Its groups all abort, as they do beside a faster owner.
func TestLosingCallReturnsToAnOwnerWhoseSuspensionHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 0)
		senderStore := &abortingStore{Store: cluster, reservationIDs: map[uint64]bool{}}
		pair := startOwnerAndSender(t, cluster, cluster, senderStore)
		senderStore.endTime = time.Now().Add(time.Hour)
		pair.sender.peers.FindOwner(pair.queueID).Suspend()
		ctx, cancel := context.WithCancel(t.Context())
		var probes sync.WaitGroup
		probes.Go(func() { pair.sender.peers.ProbePeers(ctx, pair.sender.config.Logger, pair.sender.SendProbe) })
		cluster.sendWrite(t, pair.sender, makeSingleWrite(makeCredit("hot", 1)))
		cancel()
		probes.Wait()
		requireEqual(t, "whether the sender ran a group", len(senderStore.reservationIDs) > 0, true)
		checkBalance(t, pair.owner, "hot", 1)
	})
}
