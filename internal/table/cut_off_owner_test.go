package table

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/heartbeat"
)

func TestOwnerThatCannotReadItsItemsLosesItsQueues(t *testing.T) {
	const itemCount, writeCount = 8, 1600
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 3)
		sendWrites := func() {
			done := make(chan struct{})
			for i := range writeCount {
				go func() {
					cluster.sendWrite(t, cluster.nodes[1+i%2], makeOrdinaryUpdate(formatID("hot", i/4%itemCount), i))
					done <- struct{}{}
				}()
				time.Sleep(2 * time.Millisecond)
			}
			for range writeCount {
				<-done
			}
		}
		isFirstNodeAnOwner := func() (isOwner bool) {
			for queueID := range uint64(100) {
				owner := cluster.nodes[1].peers.FindOwner(queueID)
				isOwner = isOwner || (owner != nil && owner.Address == "0")
			}
			return isOwner
		}
		cluster.isFirstNodeCutOff.Store(true)
		sendWrites()
		requireEqual(t, "whether the node owns queues during the partition", isFirstNodeAnOwner(), false)
		for i := range itemCount {
			checkBalance(t, cluster.nodes[1], formatID("hot", i), writeCount/itemCount)
		}
		cluster.isFirstNodeCutOff.Store(false)
		time.Sleep(time.Second)
		requireEqual(t, "whether it owns queues afterwards", isFirstNodeAnOwner(), true)
	})
}

func TestCallWithAShortTimeoutExposesACutOffOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 1)
		router := &fixedRouter{queueID: 2}
		sender := NewService(Config{Store: cluster, PeerAddress: "sender", Forward: cluster.forward, router: router})
		must(0, sendHeartbeat(t, sender))
		for sender.peers.FindOwner(router.queueID) == nil {
			router.queueID++
		}
		var probes sync.WaitGroup
		probes.Go(func() { sender.peers.ProbePeers(t.Context(), sender.config.Logger, sender.SendProbe) })
		t.Cleanup(probes.Wait)
		cluster.isFirstNodeCutOff.Store(true)
		request := makeOrdinaryUpdate("hot", 1)
		request.Body = []byte("hot")
		cluster.requests.Store("hot", request)
		for _, expectsSuccess := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := sender.Write(ctx, request)
			cancel()
			requireEqual(t, "success", err == nil, expectsSuccess)
		}
	})
}

func sendHeartbeat(t *testing.T, node *Service) error {
	_, err := node.heartbeats.SendHeartbeat(t.Context(), heartbeat.Load{})
	return err
}
