package locator

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const followerAddress, leaderAddress = "follower:1", "leader:1"

// startSequencer serves a topology with epoch, and never answers a request for a later one.
func startSequencer(t *testing.T, host *simnet.Host, address string, epoch wire.Epoch) {
	server := rpc.NewServer(host.Listen(address))
	t.Cleanup(server.Close)
	wire.DescribeNode.Handle(server, func(context.Context, struct{}) (wire.NodeDescription, error) {
		return wire.NodeDescription{HasJoined: true, Sequencers: []string{followerAddress}}, nil
	})
	wire.WatchTopology.Handle(server, func(ctx context.Context, request wire.WatchRequest) (wire.WatchResponse, error) {
		if request.Epoch >= epoch {
			<-ctx.Done()
			return wire.WatchResponse{}, ctx.Err()
		}
		return wire.WatchResponse{
			Topology: &wire.Topology{Epoch: epoch}, GroupID: 1, Term: 1,
			Leader: leaderAddress, Voters: []wire.Voter{{Address: followerAddress}},
		}, nil
	})
}

func TestStaleTopologyIsReplacedWhileTheFollowedSequencerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		startSequencer(t, network.NewHost("follower"), followerAddress, 1)
		startSequencer(t, network.NewHost("leader"), leaderAddress, 2)
		client := rpc.NewClient(network.NewHost("api").Dial)
		defer client.Close()
		l := New(client, []string{followerAddress})
		defer l.Close()

		time.Sleep(wire.WatchTimeout / 4)
		if epoch := l.GetTopology().Epoch; epoch != 1 {
			t.Fatalf("epoch %d before the report, expected the follower's 1", epoch)
		}
		l.ReportStaleTopology()
		time.Sleep(RetryInterval)
		if epoch := l.GetTopology().Epoch; epoch != 2 {
			t.Errorf("epoch %d after the report, expected the leader's 2", epoch)
		}
		l.setTopology(&wire.Topology{Epoch: 1})
		if epoch := l.GetTopology().Epoch; epoch != 2 {
			t.Errorf("a late response set the epoch back to %d", epoch)
		}
	})
}

func TestLeaderChangeMovesTheFetchOfAStaleTopology(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const successorAddress = "successor:1"
		network := simnet.New(1)
		startSequencer(t, network.NewHost("follower"), followerAddress, 1)
		startSequencer(t, network.NewHost("leader"), leaderAddress, 1)
		startSequencer(t, network.NewHost("successor"), successorAddress, 2)
		client := rpc.NewClient(network.NewHost("api").Dial)
		defer client.Close()
		l := New(client, []string{followerAddress})
		defer l.Close()

		time.Sleep(wire.WatchTimeout / 4)
		l.ReportStaleTopology()
		time.Sleep(RetryInterval)
		l.ObserveLeader(2, successorAddress, nil)
		time.Sleep(2 * RetryInterval)
		if epoch := l.GetTopology().Epoch; epoch != 2 {
			t.Errorf("epoch %d after the change of the leader, expected its successor's 2", epoch)
		}
	})
}

// In a cold start, a node may need the topology before any node can join.
func TestSeedThatHasNotJoinedCountsUnderAnotherNameButNotAsACopy(t *testing.T) {
	const seedAddress, advertisedAddress = "alias:1", "advertised:1"
	for advertisedProcessID, expectsTopology := range map[uint64]bool{1: true, 2: false} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			startSequencer(t, network.NewHost("follower"), followerAddress, 1)
			for address, processID := range map[string]uint64{seedAddress: 1, advertisedAddress: advertisedProcessID} {
				server := rpc.NewServer(network.NewHost(strings.TrimSuffix(address, ":1")).Listen(address))
				t.Cleanup(server.Close)
				wire.DescribeNode.Handle(server, func(context.Context, struct{}) (wire.NodeDescription, error) {
					return wire.NodeDescription{Node: wire.Node{Address: advertisedAddress, ProcessID: processID}, Sequencers: []string{followerAddress}}, nil
				})
			}
			client := rpc.NewClient(network.NewHost("api").Dial)
			defer client.Close()
			l := New(client, []string{seedAddress})
			defer l.Close()
			time.Sleep(wire.WatchTimeout / 4)
			if hasTopology := l.GetTopology().Epoch == 1; hasTopology != expectsTopology {
				t.Errorf("with process %d at the advertised address, hasTopology is %v", advertisedProcessID, hasTopology)
			}
		})
	}
}
