package raftnode

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
)

// member is a Node whose disk syncs at once, unless isDiskStalled.
type member struct {
	*Node
	isDiskStalled bool
	appliedIndex  uint64
}

// group delivers messages between its members. The others are lost.
type group map[uint64]*member

func newMember(t *testing.T, id uint64) *member {
	log, voters := raft.NewMemoryStorage(), &raftpb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}
	if err := log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: voters}}); err != nil {
		t.Fatal(err)
	}
	return &member{Node: New(Config{
		ID: id, Log: log, HardState: raftlog.HardState{Term: 1, Commit: 1}, ConfState: voters, AppliedIndex: 1,
		HeartbeatTicks: 1, QuorumTimeoutTicks: 10, Logger: slog.New(slog.DiscardHandler),
	})}
}

// newGroup returns three voters, of which member 1 leads in term 2 and has applied index 2.
func newGroup(t *testing.T) group {
	g := group{1: newMember(t, 1), 2: newMember(t, 2), 3: newMember(t, 3)}
	g[1].Campaign()
	g.deliverAll(t)
	g.expectLeader(t, 1)
	return g
}

func (g group) deliverAll(t *testing.T) {
	for hasOutput := true; hasOutput; {
		hasOutput = false
		for id := range uint64(5) {
			if m := g[id]; m != nil && m.HasOutput() {
				hasOutput = true
				g.processOutput(t, m)
			}
		}
	}
}

func (g group) deliver(message *raftpb.Message) {
	if receiver := g[message.GetTo()]; receiver != nil {
		receiver.Step(message)
	}
}

func (g group) processOutput(t *testing.T, m *member) {
	_, messages := m.TakeOutput()
	for _, message := range messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			err := m.AppendEntries(message, func(response *raftpb.Message) {
				if !m.isDiskStalled {
					g.deliver(response)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		case raftpb.MsgStorageApply:
			m.appliedIndex = message.GetEntries()[len(message.GetEntries())-1].GetIndex()
			g.deliver(message.GetResponses()[0])
		default:
			g.deliver(message)
		}
	}
}

func (g group) expectLeader(t *testing.T, id uint64) {
	t.Helper()
	if state := g[id].GetStatus().RaftState; state != raft.StateLeader {
		t.Fatalf("member %d is in %v, expected it to lead", id, state)
	}
}

func (g group) proposeEntry(t *testing.T) {
	if err := g[1].Propose([]byte("entry")); err != nil {
		t.Fatal(err)
	}
	g.deliverAll(t)
}

func TestEntryIsAppliedOnceAnyMajorityHasSyncedIt(t *testing.T) {
	g := newGroup(t)
	g[1].isDiskStalled = true
	g.proposeEntry(t)
	if g[1].appliedIndex != 3 {
		t.Fatalf("applied index %d after both followers synced, expected 3", g[1].appliedIndex)
	}
	g[2].isDiskStalled = true
	g.proposeEntry(t)
	if g[1].appliedIndex != 3 {
		t.Fatalf("applied index %d after only one voter synced index 4, expected 3", g[1].appliedIndex)
	}
}

func TestFollowersElectWithoutTicksOnceTheyForgetTheLeader(t *testing.T) {
	g := newGroup(t)
	delete(g, 1)
	g[2].Campaign()
	g.deliverAll(t)
	if term := g[3].GetStatus().GetTerm(); term != 2 {
		t.Fatalf("term %d while member 3 still follows its leader, expected 2", term)
	}
	g[3].ForgetLeader()
	g[2].Campaign()
	g.deliverAll(t)
	g.expectLeader(t, 2)
}

func TestRaiseTermDeposesALeaderAndIsStored(t *testing.T) {
	leader := newGroup(t)[1]
	leader.RaiseTerm(7)
	leader.RaiseTerm(5)
	hardState, _ := leader.TakeOutput()
	if state := leader.GetStatus().RaftState; state != raft.StateFollower || hardState.GetTerm() != 7 || hardState.GetCommit() != 2 {
		t.Errorf("%v with hard state %v, expected a follower in term 7 at commit index 2", state, hardState)
	}
}

func TestPreVoteRaisesTheTermToOneBelowTheCandidates(t *testing.T) {
	voter := newMember(t, 1)
	voter.Step(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(9))})
	if term := voter.GetStatus().GetTerm(); term != 8 {
		t.Errorf("term %d after a pre-vote for term 9, expected 8", term)
	}
}

func TestStepDownActsAtOnceAndKeepsTheTerm(t *testing.T) {
	leader := newGroup(t)[1]
	leader.StepDown()
	if status := leader.GetStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != 2 {
		t.Errorf("%v in term %d, expected a follower in term 2", status.RaftState, status.GetTerm())
	}
}

func TestVoterIsReplacedInOneStepUnlessTheChangeStaysJoint(t *testing.T) {
	for _, staysJoint := range []bool{false, true} {
		node := newMember(t, 1)
		node.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(4))},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))},
		}}, staysJoint)
		voters := node.raw.Status().Config.Voters
		if !slices.Equal(voters[0].Slice(), []uint64{1, 2, 4}) || (len(voters[1]) > 0) != staysJoint {
			t.Errorf("voters %v with staysJoint %t, expected 1, 2 and 4", voters, staysJoint)
		}
	}
}

func TestSnapshotThatPrecedesTheLearnerIsAcceptedAndGivesNoVote(t *testing.T) {
	learner := newMember(t, 4)
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(9)), Term: new(uint64(2)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}, AutoLeave: new(false)}}
	learner.Step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(1)), To: new(uint64(4)), Term: new(uint64(2)), Snapshot: &raftpb.Snapshot{Metadata: metadata}})
	status := learner.raw.Status()
	if _, isVoter := status.Config.Voters.IDs()[4]; status.GetCommit() != 9 || isVoter {
		t.Errorf("commit index %d and voters %v, expected index 9 without voter 4", status.GetCommit(), status.Config.Voters)
	}
}

func TestFollowerCommitsAheadOfItsLeaderWithoutAResponse(t *testing.T) {
	g := newGroup(t)
	g[2].isDiskStalled, g[3].isDiskStalled = true, true
	g.proposeEntry(t)
	g[3].AdvanceCommit(1, 3)
	if g[3].HasOutput() {
		t.Fatal("a commit index of an earlier term had an effect")
	}
	g[2].AdvanceCommit(2, 3)
	hardState, messages := g[2].TakeOutput()
	isForLeader := func(message *raftpb.Message) bool { return message.GetTo() == 1 }
	if hardState.GetCommit() != 3 || slices.ContainsFunc(messages, isForLeader) || g[1].appliedIndex != 2 {
		t.Fatalf("hard state %v and messages %v, expected commit index 3 and nothing for the leader", hardState, messages)
	}
	g[2].isDiskStalled = false
	g.proposeEntry(t)
	if g[1].appliedIndex != 4 {
		t.Errorf("the leader's applied index is %d, expected 4", g[1].appliedIndex)
	}
}

// unreadLog returns no entry before endIndex.
type unreadLog struct {
	Log
	endIndex uint64
}

func (l unreadLog) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if firstIndex < l.endIndex {
		return nil, nil
	}
	return l.Log.Entries(firstIndex, endIndex, maxBytes)
}

func TestLeaderAsksAgainForEntriesThatAreBeingRead(t *testing.T) {
	g := newGroup(t)
	lagging, storage := g[3], g[1].log.(*appliedStorage)
	delete(g, 3)
	g.proposeEntry(t)
	g[3], storage.Log = lagging, unreadLog{storage.Log, 4}
	g.proposeEntry(t)
	if g[1].appliedIndex != 4 || lagging.appliedIndex != 2 {
		t.Fatalf("applied indexes %d and %d during the read, expected 4 and 2", g[1].appliedIndex, lagging.appliedIndex)
	}
	storage.Log = storage.Log.(unreadLog).Log
	g[1].TickLeader()
	g.deliverAll(t)
	if lagging.appliedIndex != 4 {
		t.Errorf("applied index %d after a heartbeat, expected 4", lagging.appliedIndex)
	}
}
