package sequencer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// corruptDisk damages a frame after the first in the log of a stopped node.
func (c *testCluster) corruptDisk(node *testNode) {
	file, err := node.disk.OpenReadWrite(testDirectory+"/000000000001.raft", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte("damage"), 3000)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func TestSingleVoterStartsQuickly(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		batch, node := c.commitUpdate("key"), c.nodes[0]
		c.crashNodes(node)
		node.Address = node.Name + ":2"
		c.startNodes(node)
		c.expectVerdict(batch)
		if elapsed := time.Since(c.startTime); elapsed > 100*time.Millisecond || node.GetState().Voters[0].Address != node.Address {
			t.Errorf("a bootstrap and a restart took %v and gave voters %v", elapsed, node.GetState().Voters)
		}
	})
}

func TestCorruptSingleVoterRefusesToOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes[0])
		c.corruptDisk(c.nodes[0])
		if err := c.openNode(c.nodes[0]); err == nil || !strings.Contains(err.Error(), "corrupt") {
			t.Errorf("error %v; expected corruption", err)
		}
	})
}

func TestBootstrapRefusesExistingCluster(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		c.crashNodes(c.nodes[0])
		c.nodes[0].disk = vfs.NewCrashableMem()
		c.startNodes(c.nodes[0])
		if err := c.nodes[0].Bootstrap(c.newContext(time.Second), c.buildBootstrapRequest()); !errors.Is(err, ErrHasState) {
			t.Errorf("on an erased voter: error %v; expected ErrHasState", err)
		}
		if err := c.nodes[1].Bootstrap(c.newContext(time.Second), wire.BootstrapRequest{Voters: []wire.Node{c.nodes[1].Node}}); !errors.Is(err, ErrHasState) {
			t.Errorf("on a voter: error %v; expected ErrHasState", err)
		}
	})
}

func TestInterruptedBootstrapWaitsForAllVoters(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 3 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 0)
			if c.nodes[0].Bootstrap(c.newContext(delay), c.buildBootstrapRequest()) == nil && len(c.nodes[0].GetState().Voters) != 3 {
				t.Fatalf("serving with voters %v", c.nodes[0].GetState().Voters)
			}
			c.restartNodes(c.nodes...)
			if !c.nodes[0].HasState() {
				if err := c.nodes[0].Bootstrap(c.newContext(time.Second), c.buildBootstrapRequest()); err != nil {
					t.Fatal(err)
				}
			}
			if state := c.waitForLeader().GetState(); len(state.Voters) != 3 || state.Topology.Epoch != 1 {
				t.Errorf("after a crash at %v: %+v", delay, state)
			}
		})
	}
}

func TestRestartsWithOneFaultyDisk(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		for restartCount := 1; restartCount <= voterCount; restartCount++ {
			for _, fault := range []string{"rolled back", "erased", "corrupt"} {
				t.Run(fmt.Sprintf("%d of %d/%s", restartCount, voterCount, fault), func(t *testing.T) {
					runCluster(t, voterCount, 0, func(t *testing.T, c *testCluster) {
						time.Sleep(2 * time.Second)
						faulty := c.nodes[0]
						oldDisk, batch := faulty.copyDisk(), c.commitUpdate("key")
						c.crashNodes(c.nodes[:restartCount]...)
						switch fault {
						case "rolled back":
							faulty.disk = oldDisk
						case "erased":
							faulty.disk = vfs.NewCrashableMem()
						default:
							c.corruptDisk(faulty)
						}
						for _, node := range c.nodes[:restartCount] {
							time.Sleep(300 * time.Millisecond)
							c.startNodes(node)
						}
						t.Log("leader after", c.waitUntil("a leader", time.Second, func() bool { return c.findLeader() != nil }))
						c.waitUntilHealthy()
						c.restartNodes(c.nodes...)
						c.expectVerdict(batch)
					})
				})
			}
		}
	}
}

func TestColdStartAtEachStepOfARejoin(t *testing.T) {
	t.Parallel()
	for delay := range 20 {
		runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
			batch, leader := c.commitUpdate("key"), c.findLeader()
			rejoining, erased := c.getOthers(leader)[0], c.getOthers(leader)[1]
			c.restartNodes(rejoining)
			c.waitUntil("a learner", time.Second, func() bool { return len(leader.view.Load().state.Configuration.Learners) > 0 })
			time.Sleep(time.Duration(delay) * 4 * time.Millisecond)
			c.crashNodes(c.nodes...)
			erased.disk = vfs.NewCrashableMem()
			c.startNodes(c.nodes...)
			c.expectVerdict(batch)
		})
	}
}

// loseAcknowledgement commits a batch on the leader and one of two followers,
// stops both and rolls the follower's disk back. The other follower lacks the batch.
func (c *testCluster) loseAcknowledgement() (batch committedBatch, leader, rolledBack, lagging *testNode) {
	time.Sleep(time.Second)
	leader = c.findLeader()
	rolledBack, lagging = c.getOthers(leader)[0], c.getOthers(leader)[1]
	oldDisk := rolledBack.copyDisk()
	c.partitionNodes(lagging)
	batch = c.commitUpdate("key")
	c.crashNodes(leader, rolledBack)
	c.network.ResetConnections(lagging.Name)
	c.network.Heal()
	rolledBack.disk = oldDisk
	return batch, leader, rolledBack, lagging
}

func TestRolledBackVoterFormsNoMajority(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		batch, leader, rolledBack, _ := c.loseAcknowledgement()
		c.startNodes(rolledBack)
		c.expectNoLeader(15 * time.Second)
		if response, err := callMethod(c, rolledBack.Address, wire.MethodGetTerm, nil, time.Second, wire.DecodeTermResponse); err != nil || response.RaftID != 0 {
			t.Errorf("term response %+v, error %v; expected Raft id 0", response, err)
		}
		c.startNodes(leader)
		c.expectVerdict(batch)
	})
}

func TestColdStartElectsOnlyTheMostAdvancedLog(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(_ *testing.T, c *testCluster) {
		batch, leader, rolledBack, _ := c.loseAcknowledgement()
		time.Sleep(time.Second)
		// The old leader reports its log, then fails before it can campaign.
		leader.syncDelay.Store(int64(100 * time.Millisecond))
		c.startNodes(leader, rolledBack)
		c.waitUntil("a cold start", 5*time.Second, func() (isVoter bool) {
			c.inspectRaftMember(rolledBack, func(r *raftMember) { isVoter = r.state.Configuration.IsVoter(r.self.RaftID) })
			return isVoter
		})
		c.crashNodes(leader)
		c.expectNoLeader(10 * time.Second)
		c.startNodes(leader)
		c.expectVerdict(batch)
	})
}

func (c *testCluster) inspectRaftMember(node *testNode, inspect func(*raftMember)) {
	if err := node.runTask(c.t.Context(), func(r *raftMember, finish func(error)) { inspect(r); finish(nil) }); err != nil {
		c.t.Fatal(err)
	}
}

// The model check in package membership shows why a cold start needs these rules.
func TestTermRulesOfAColdStart(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		node := c.nodes[2]
		c.restartNodes(c.nodes...)
		c.waitUntil("a cold start", time.Second, func() (isVoter bool) {
			c.inspectRaftMember(node, func(r *raftMember) {
				isVoter = r.state.Configuration.IsVoter(r.self.RaftID)
				if isVoter && r.hardState.Vote == 0 {
					t.Error("the node can still vote in the fence term")
				}
			})
			return isVoter
		})
		c.crashNodes(c.getOthers(node)...)
		expectDurableTerm := func(cause string, expected uint64) {
			c.restartNodes(node)
			if node.GetState().Term != expected {
				t.Errorf("term %d after %s; expected %d", node.GetState().Term, cause, expected)
			}
		}
		c.inspectRaftMember(node, func(r *raftMember) {
			message := &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: new(uint64(1)), To: new(r.self.RaftID), Term: new(uint64(101)), LogTerm: new(uint64(100))}
			r.messages <- envelope{message: message}
		})
		time.Sleep(tickInterval)
		expectDurableTerm("a pre-vote", 100)
		node.syncDelay.Store(int64(time.Second))
		if _, err := node.handleProbe(t.Context(), probeRequest{FenceTerm: 200}); err != nil {
			t.Fatal(err)
		}
		expectDurableTerm("a fence", 200)
	})
}

func TestColdStartOfFiveNeedsFour(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 0, func(_ *testing.T, c *testCluster) {
		batch := c.commitUpdate("key")
		c.crashNodes(c.nodes...)
		c.nodes[2].Address = c.nodes[2].Name + ":2"
		c.startNodes(c.nodes[2:]...)
		c.expectNoLeader(5 * time.Second)
		c.startNodes(c.nodes[1])
		c.expectVerdict(batch)
	})
}

func TestVotersCatchUpFromASnapshot(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		leader := c.findLeader()
		lagging, erased := c.getOthers(leader)[0], c.getOthers(leader)[1]
		c.partitionNodes(lagging)
		c.proposeChanges(wire.Change{Split: []byte("m")})
		time.Sleep(verdictRetention + 2*checkpointInterval)
		batch := c.commitUpdate("key")
		if err := c.trimOrder(leader); err != nil {
			t.Fatal(err)
		}
		c.network.Heal()
		c.waitUntilHealthy()
		c.crashNodes(erased)
		erased.disk = vfs.NewCrashableMem()
		c.startNodes(erased)
		c.waitUntilHealthy()
		c.crashNodes(c.findLeader())
		c.expectVerdict(batch)
		if ranges := c.findLeader().GetState().Topology.Ranges; len(ranges) != 2 {
			t.Errorf("ranges %v; expected two", ranges)
		}
	})
}

func TestFullDiskIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 2, func(_ *testing.T, c *testCluster) {
		batch := c.commitUpdate("key")
		c.nodes[0].isDiskFull.Store(true)
		c.nodes[3].isDiskFull.Store(true) // the first choice of replacement
		time.Sleep(time.Second)
		c.waitUntilHealthy()
		for _, isFull := range []bool{true, false} {
			for _, node := range c.nodes {
				node.isDiskFull.Store(isFull)
			}
			time.Sleep(3 * time.Second)
		}
		c.waitUntil("node0 to vote again", 20*time.Second, func() bool { return c.nodes[0].view.Load().isServing })
		c.expectVerdict(batch)
	})
}

func TestForceRecovery(t *testing.T) {
	t.Parallel()
	for _, acceptsDiverged := range []bool{false, true} {
		runCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
			kept := c.commitUpdate("key")
			lost, formerLeader, lostVoter, survivor := c.loseAcknowledgement()
			c.crashNodes(c.nodes...)
			options := RecoveryOptions{NodeName: survivor.Name, Now: time.Now(), AcceptsDivergedStorage: acceptsDiverged}
			if _, err := ForceRecovery(c.nodes[3].disk, testDirectory, options); err == nil {
				t.Error("a node with no state was recovered")
			}
			summary, err := ForceRecovery(survivor.disk, testDirectory, options)
			if err != nil || summary.LastVersion < kept.response.Version || summary.LastVersion >= lost.response.Version {
				t.Fatalf("summary %+v, error %v", summary, err)
			}
			lostVoter.disk = vfs.NewCrashableMem()
			c.startNodes(c.nodes...)
			if version := c.waitForLeader().GetState().Version; version <= lost.response.State.Version+wire.VersionsIn(time.Second) {
				t.Errorf("version %d is not well past the lost version %d", version, lost.response.State.Version)
			}
			c.waitUntilHealthy()
			c.expectVerdict(kept)
			if response := c.submitToLeader(lost.request); response.Outcome != wire.OutcomeUnknown {
				t.Errorf("lost batch: %+v; expected OutcomeUnknown", response)
			}
			// The former leader must have dropped the lost records from its own log.
			for _, node := range []*testNode{survivor, formerLeader} {
				if records, _, err := c.readOrder(node.Address, summary.LastVersion, callTimeout); err != nil || len(records) == 0 {
					t.Errorf("consistent subscriber of %s: %d records, error %v", node.Name, len(records), err)
				}
				records, _, err := c.readOrder(node.Address, lost.response.State.Version, callTimeout)
				if isServed := len(records) > 0 && records[0].PreviousVersion == lost.response.State.Version; isServed != acceptsDiverged || (err == nil) != acceptsDiverged {
					t.Errorf("diverged subscriber of %s: %d records, error %v", node.Name, len(records), err)
				}
			}
		})
	}
}
