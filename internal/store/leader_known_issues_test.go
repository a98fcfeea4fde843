package store_test

import (
	"fmt"
	"testing"
	"time"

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
