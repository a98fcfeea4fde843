package table

import (
	"testing"
	"testing/synctest"
	"time"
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
