package store_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	cloneHost    = "clone-of-store-0"
	cloneAddress = cloneHost + ":7000"
)

func partitionHosts(cluster *storetest.Cluster, firstSide, secondSide []string) {
	for _, first := range firstSide {
		for _, second := range secondSide {
			cluster.Network.Block(first, second)
			cluster.Network.Block(second, first)
		}
	}
}

func fetchTerm(t *testing.T, cluster *storetest.Cluster, address string) wire.TermResponse {
	payload, _ := cluster.Admin.Transport.Call(t.Context(), address, wire.MethodGetTerm, nil)
	response, _ := wire.DecodeTermResponse(payload) // zero if the node has exited
	return response
}

// coldStartClone returns once a clone of store-0 votes under the Raft id of its original, which no node can reach.
func coldStartClone(t *testing.T, cluster *storetest.Cluster) (stopClone func()) {
	original, restarted := cluster.Machines[0], cluster.Machines[2]
	raftID := fetchTerm(t, cluster, original.Address).RaftID
	partitionHosts(cluster, []string{original.Host}, []string{cloneHost})
	stopClone = original.StartClone(true)
	partitionHosts(cluster, []string{original.Host}, []string{"store-1", "store-2"})
	partitionHosts(cluster, []string{"store-1"}, []string{restarted.Host})
	for startTime := time.Now(); fetchTerm(t, cluster, cloneAddress).RaftID != raftID; time.Sleep(time.Millisecond) {
		if time.Since(startTime) > 30*time.Second {
			t.Fatalf("the clone has not taken the Raft id %d", raftID)
		}
	}
	return stopClone
}

// A partition gives the original one of the other two voters, and its clone the other.
func TestVoterAndItsCloneFormNoTwoMajorities(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		sides := [][]string{{"store-0", "store-1"}, {cloneHost, "store-2"}}
		stopClone := coldStartClone(t, cluster)
		cluster.Network.Heal()
		partitionHosts(cluster, sides[0], sides[1])
		time.Sleep(time.Second)

		var acknowledged []string
		leaders := []string{fetchTerm(t, cluster, "store-1:7000").Leader, fetchTerm(t, cluster, "store-2:7000").Leader}
		if leaders[0] != "" && leaders[1] != "" {
			t.Errorf("the leaders are %q, expected at most one", leaders)
		}
		for index, otherLeader := range leaders {
			key := fmt.Sprintf("client-%d", index)
			partitionHosts(cluster, []string{key}, []string{strings.TrimSuffix(otherLeader, ":7000")})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			err := kv.RunTransaction(ctx, cluster.Connect(key, storetest.GetZone(1)), kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Set([]byte(key), []byte("value")))
				return nil
			})
			cancel()
			if err == nil {
				acknowledged = append(acknowledged, key)
			}
		}
		stopClone()
		crashMachines(cluster.Machines)
		cluster.Network.Heal()
		startMachines(cluster.Machines)
		for _, key := range append(acknowledged, "first") {
			expectKey(t, cluster.Admin, key, true)
		}
	})
}
