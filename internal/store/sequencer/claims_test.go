package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// startClone runs a second process with the name and the disk of original, which it cannot reach.
func (c *testCluster) startClone(original *testNode) *testNode {
	clone := &testNode{Node: original.Node, hostName: "clone", disk: original.copyDisk()}
	clone.Address = "clone:1"
	clone.syncDelay.Store(original.syncDelay.Load())
	c.nodes = append(c.nodes, clone)
	c.blockPair(original, clone)
	c.startNodes(clone)
	return clone
}

func (c *testCluster) blockPair(first, second *testNode) {
	c.network.Block(first.hostName, second.hostName)
	c.network.Block(second.hostName, first.hostName)
}

// coldStartClone gives the Raft id of the first of three voters to its clone. The original stays isolated.
func (c *testCluster) coldStartClone() (original, clone *testNode, raftID uint64) {
	original, raftID = c.nodes[0], c.nodes[0].view.Load().voterID
	clone = c.startClone(original)
	c.partitionNodes(original)
	c.blockPair(c.nodes[1], c.nodes[2])
	c.waitUntil("a cold start of the clone", 30*time.Second, func() bool { return clone.view.Load().voterID == raftID })
	c.network.Unblock(c.nodes[1].hostName, c.nodes[2].hostName)
	c.network.Unblock(c.nodes[2].hostName, c.nodes[1].hostName)
	return original, clone, raftID
}

// Clients still reach the original, whose term no longer rises. It would confirm a deposed leader.
func TestReplacedProcessConfirmsNoLaterTerm(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		original, _, raftID := c.coldStartClone()
		leaderTerm := c.waitForLeader().GetState().Term
		response, err := callMethod(c, original.Address, wire.MethodGetTerm, nil, time.Second, wire.DecodeTermResponse)
		if err != nil || response.RaftID != raftID || response.ConfirmsTerm(raftID, leaderTerm) {
			t.Errorf("term response %+v, error %v; expected Raft id %d and no confirmation of term %d", response, err, raftID, leaderTerm)
		}
	})
}

func TestReplacedProcessIsIgnoredAndStopsVoting(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		original, clone, raftID := c.coldStartClone()
		c.crashNodes(clone, c.nodes[2])
		c.restartNodes(c.nodes[1]) // it has the claim only from its disk
		c.expectIgnoredProcess(c.nodes[1], original, raftID)
		c.network.Heal()
		c.waitUntil("the original to stop voting", 5*time.Second, func() bool { return original.view.Load().voterID == 0 })
	})
}

// The leader may have counted acknowledgements of the process that the claim excludes.
func TestLeaderStepsDownWhenAFollowerHasANewClaim(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 0, func(_ *testing.T, c *testCluster) {
		leader := c.findLeader()
		term, fenced, replaced := leader.GetState().Term, c.getOthers(leader)[0], c.getOthers(leader)[1]
		c.partitionNodes(replaced)
		c.inspectRaftMember(fenced, func(r *raftMember) {
			r.mergeClaims(r.claims.assignName(newProcess(replaced.Name, 1), term))
		})
		c.waitUntil("an election", time.Second, func() bool { return leader.GetState().Term > term })
	})
}

func TestClaimsOutliveLogCompaction(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		c.restartNodes(c.nodes...)
		leader := c.waitUntilHealthy()
		var expected claimSet
		c.inspectRaftMember(leader, func(r *raftMember) { expected = r.claims })
		time.Sleep(verdictRetention + 2*checkpointInterval)
		if err := c.trimOrder(leader); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		c.crashNodes(c.nodes...)
		c.startNodes(leader)
		c.inspectRaftMember(leader, func(r *raftMember) {
			if len(expected) == 0 || !slices.Equal(r.claims, expected) {
				t.Errorf("claims %+v after the restart, expected %+v", r.claims.decodeClaims(), expected.decodeClaims())
			}
		})
	})
}

func TestRandomFaultsWithAClone(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3+seed%2*2, seed/2%2, func(_ *testing.T, c *testCluster) {
				original, random := c.nodes[seed/4%3], rand.New(rand.NewPCG(uint64(seed), 1))
				clone := c.startClone(original)
				w := c.startWorkload(50 * time.Millisecond)
				for range 30 {
					chosen := slices.DeleteFunc(c.getOthers(original, clone), func(*testNode) bool { return random.IntN(2) == 0 })
					duplicate := []*testNode{original, clone}[random.IntN(2)]
					c.network.Heal()
					c.blockPair(original, clone)
					switch random.IntN(6) {
					case 0:
						c.restartNodes(append(chosen, duplicate)...)
					case 1, 2:
						c.restartNodes(c.getOthers(original, clone)...)
					default:
						c.partitionNodes(append(chosen, duplicate)...)
					}
					time.Sleep(20 * time.Millisecond << random.IntN(8))
				}
				c.crashNodes(clone)
				c.network.Heal()
				c.waitUntilHealthy()
				w.verifyHistory()
			})
		})
	}
}

// The voter sets before and after the exchange have disjoint majorities if both processes count.
func TestLeaderExcludesAVoterBeforeItsCloneReplacesIt(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		others := c.getOthers(c.findLeader())
		original, follower := others[0], others[1]
		raftID, clone := original.view.Load().voterID, c.startClone(original)
		c.partitionNodes(original)
		registered := *c.findLeader().GetState().Topology.FindNodeByName(original.Name)
		registered.Address = clone.Address
		c.proposeChanges(wire.Change{PutNode: &registered})
		c.waitUntil("the clone to vote", 5*time.Second, func() bool { return clone.view.Load().isServing })
		c.expectIgnoredProcess(follower, original, raftID)
	})
}

func (c *testCluster) expectIgnoredProcess(receiver, sender *testNode, raftID uint64) {
	const highTerm = 1000
	c.inspectRaftMember(receiver, func(r *raftMember) {
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &raftID, To: new(r.self.RaftID), Term: new(uint64(highTerm))}
		err := r.stepMessage(envelope{sender: sender.process, message: heartbeat})
		if err != nil || r.node.GetStatus().GetTerm() == highTerm {
			c.t.Errorf("%s follows a heartbeat of the replaced process; error %v", receiver.Name, err)
		}
	})
}

func TestClaimSetKeepsTheNewestClaims(t *testing.T) {
	var claims claimSet
	for index := range uint64(2 * maxClaimCount) {
		claims = claims.assignName(process{NameHash: index, ID: 1}, 1).assignName(process{NameHash: index, ID: 2}, 1)
	}
	if count := len(claims.decodeClaims()); count != maxClaimCount || !claims.excludesProcess(process{NameHash: maxClaimCount, ID: 1}) {
		t.Errorf("claims %+v, expected the last %d", claims.decodeClaims(), maxClaimCount)
	}
}

// A voter whose log is behind sends no message after its cold start, so only a probe shows its new address.
func TestLeaderLearnsAVotersAddressFromAProbe(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		leader := c.findLeader()
		moved := c.getOthers(leader)[0]
		raftID := moved.view.Load().voterID
		c.inspectRaftMember(moved, func(r *raftMember) { r.minCandidateLog.Term = r.hardState.Term + 1 })
		for range 10 { // a response that is in flight would correct the address
			c.inspectRaftMember(leader, func(r *raftMember) { r.addresses[raftID] = "former:1" })
			time.Sleep(tickInterval)
		}
		version := leader.GetState().Version
		c.waitUntil("the voter to follow the leader", 3*time.Second, func() bool { return moved.GetState().Version > version })
	})
}

// The node ignores the leader, so only a probe can bring the claim to it.
func TestNodeWhoseClaimExcludesTheLeaderRejoins(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		leader := c.findLeader()
		node := c.getOthers(leader)[0]
		c.inspectRaftMember(node, func(r *raftMember) { r.mergeClaims(r.claims.assignName(newProcess(leader.Name, 1), r.hardState.Term)) })
		time.Sleep(tickInterval)
		c.restartNodes(node)
		c.waitUntilHealthy()
	})
}
