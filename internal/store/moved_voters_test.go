package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestTwoVotersCanChangeTheirAddressesTogether(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		var err error
		for round, movedIndexes := range [][]int{{0, 2}, {1, 2}} {
			cluster.Seeds = slices.Clone(cluster.Seeds)
			for _, index := range movedIndexes {
				machine := cluster.Machines[index]
				machine.Crash()
				machine.Address = fmt.Sprintf("%s:%d", machine.Name, 7100+round)
				cluster.Seeds[index] = machine.Address
			}
			for _, index := range movedIndexes {
				cluster.Machines[index].Start()
			}
			time.Sleep(30 * time.Second)
			_, err = findKey(t, cluster.Connect(fmt.Sprint("client-", round), cluster.Machines[0].Zone), "first")
		}
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("a read 30 s after the second move returned error %v, expected no error", err))
	})
}
