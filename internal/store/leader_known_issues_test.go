package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideADownVoter(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		leader, follower := cluster.FindLeader(), findFollower(cluster)
		follower.Crash()
		cluster.Network.BlockDials(leader.Host)
		client := cluster.Connect("client", "")
		_, err := findKey(t, client, "first")
		for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(time.Second) {
			_, err = findKey(t, client, "first")
		}
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("a new client's read returned %v after 30 s, expected no error", err))
	})
}

// Every voter and the third replica are cut off from the same three nodes. The client reaches all nodes.
func TestPartitionFromTwoReplicasOfARangeThrottlesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const voterCount = 5
		cluster := startWithDedicatedVoters(t, voterCount)
		client := cluster.Connect("client", "")
		writeKey(t, client, "before")
		time.Sleep(5 * time.Second)
		topology := cluster.Admin.Locator.GetTopology()
		replicas := topology.Ranges[topology.FindRange([]byte("during"))].Replicas
		var cutOff, others []*storetest.Machine
		hasSpare := false
		for index, machine := range cluster.Machines {
			switch position := slices.Index(replicas, topology.FindNodeByName(machine.Name).ID); {
			case position > 0:
				cutOff = append(cutOff, machine)
			case position < 0 && index >= voterCount && !hasSpare:
				cutOff, hasSpare = append(cutOff, machine), true
			default:
				others = append(others, machine)
			}
		}
		for _, machine := range others {
			cutLinks(cluster, machine, cutOff...)
		}
		for range 400 {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			_ = kv.RunTransaction(ctx, client, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Set([]byte("during"), []byte("value")))
				return nil
			}) // The status has the result.
			<-ctx.Done()
			cancel()
		}
		status := cluster.GetStatus()
		shedPercent := max(status.Admission.ShedPercent, status.Admission.RangeShedPercent)
		laminatest.LogExpectedFailure(t, shedPercent > 0,
			fmt.Sprintf("%d%% of the commits are refused after 20 s, expected none", shedPercent))
	})
}
