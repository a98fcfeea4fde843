package raftnode

import (
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
)

// Log is the library's storage with the Append of raft.MemoryStorage. Its Entries may
// return none for applied entries, and a later call then asks again (departure 9).
type Log interface {
	raft.Storage
	Append(entries []*raftpb.Entry) error
}

// Config describes a follower that starts at an applied state.
type Config struct {
	ID uint64
	// Log holds the entries. Only the Node may append to it.
	Log       Log
	HardState raftlog.HardState
	// ConfState is the configuration at AppliedIndex.
	ConfState    *raftpb.ConfState
	AppliedIndex uint64
	// QuorumTimeoutTicks is the interval of a leader's quorum check.
	HeartbeatTicks, QuorumTimeoutTicks int
	Logger                             *slog.Logger
}

// Node is one Raft id. Its output uses the library's asynchronous storage messages.
type Node struct {
	id  uint64
	raw *raft.RawNode
	log Log
	// hasForgedHeartbeat means that the output has a response to AdvanceCommit. No other has a context.
	hasForgedHeartbeat bool
}

// appliedStorage starts a RawNode at the applied state instead of the snapshot.
type appliedStorage struct {
	Log
	hardState raftlog.HardState
	confState *raftpb.ConfState
}

func (s *appliedStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: &s.hardState.Term, Vote: &s.hardState.Vote, Commit: &s.hardState.Commit}, s.confState, nil
}

// New returns a follower.
func New(config Config) *Node {
	storage := &appliedStorage{config.Log, config.HardState, config.ConfState}
	raw, _ := raft.NewRawNode(&raft.Config{ // it panics instead of returning an error
		ID:                        config.ID,
		ElectionTick:              config.QuorumTimeoutTicks,
		HeartbeatTick:             config.HeartbeatTicks,
		Storage:                   storage,
		Applied:                   config.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             128 << 10,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          2 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)},
	})
	return &Node{id: config.ID, raw: raw, log: storage}
}

// GetStatus returns the term, the role and the leader.
func (n *Node) GetStatus() raft.BasicStatus { return n.raw.BasicStatus() }

// GetMatchIndex returns the last index that a leader knows the member with id to have synced.
func (n *Node) GetMatchIndex(id uint64) (matchIndex uint64) {
	n.raw.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID == id {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

// HasOutput reports whether TakeOutput has something to return.
func (n *Node) HasOutput() bool { return n.raw.HasReady() }

// TakeOutput returns the hard state, or nil if it is unchanged, and the messages to process.
func (n *Node) TakeOutput() (*raftpb.HardState, []*raftpb.Message) {
	ready := n.raw.Ready()
	if n.hasForgedHeartbeat {
		n.hasForgedHeartbeat = false
		ready.Messages = slices.DeleteFunc(ready.Messages, func(message *raftpb.Message) bool {
			return message.GetType() == raftpb.MsgHeartbeatResp && len(message.GetContext()) > 0
		})
	}
	return ready.HardState, ready.Messages
}

// Step passes a message to the node, with departures 4 and 7. It may modify message.
func (n *Node) Step(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgPreVote:
		n.RaiseTerm(message.GetTerm() - 1)
	case raftpb.MsgSnap:
		members := message.GetSnapshot().GetMetadata().GetConfState()
		if !slices.Contains(slices.Concat(members.Voters, members.VotersOutgoing, members.Learners), n.id) {
			members.Learners = append(members.Learners, n.id)
		}
	}
	_ = n.raw.Step(message) // fails only for a response of a removed member
}

// AppendEntries stores the entries of a MsgStorageAppend in memory (departure 1).
// The caller must have installed its snapshot. deliverAfterSync receives the
// responses that must wait until the entries and the hard state are durable.
func (n *Node) AppendEntries(message *raftpb.Message, deliverAfterSync func(*raftpb.Message)) error {
	if err := n.log.Append(message.GetEntries()); err != nil {
		return err
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			n.Step(response)
		} else {
			deliverAfterSync(response)
		}
	}
	return nil
}

// ApplyConfChange applies a committed change. Unless staysJoint, it leaves the
// joint configuration that change may have entered (departure 6).
func (n *Node) ApplyConfChange(change *raftpb.ConfChangeV2, staysJoint bool) {
	result := n.raw.ApplyConfChange(change)
	if len(result.VotersOutgoing) > 0 && !staysJoint {
		n.raw.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
}

// TickLeader advances a leader's heartbeat timer. Other roles are never ticked (departure 2).
func (n *Node) TickLeader() { n.raw.Tick() }

// ForgetLeader lets a follower grant pre-votes again.
func (n *Node) ForgetLeader() { _ = n.raw.ForgetLeader() } // cannot fail

// Campaign starts a pre-vote.
func (n *Node) Campaign() { _ = n.raw.Campaign() } // cannot fail

// RaiseTerm makes the node a follower in term, unless its term is at least that (departure 3).
func (n *Node) RaiseTerm(term uint64) {
	if term > n.raw.BasicStatus().GetTerm() {
		n.stepLocalMessage(raftpb.MsgStorageAppendResp, term)
	}
}

// AdvanceCommit commits the entries up to index, if the node still follows the leader of term (departure 8).
// That leader's entries must be in the log up to index.
func (n *Node) AdvanceCommit(term, index uint64) {
	status := n.raw.BasicStatus()
	if status.GetTerm() == term && status.RaftState == raft.StateFollower && status.Lead != raft.None && index > status.GetCommit() {
		n.hasForgedHeartbeat = true
		n.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(status.Lead), To: new(n.id), Term: &term, Commit: &index, Context: []byte{1},
		})
	}
}

// StepDown makes a leader with other voters a follower in its term (departure 5).
func (n *Node) StepDown() {
	n.stepLocalMessage(raftpb.MsgCheckQuorum, 0) // marks every follower inactive
	n.stepLocalMessage(raftpb.MsgCheckQuorum, 0)
}

func (n *Node) stepLocalMessage(messageType raftpb.MessageType, term uint64) {
	n.Step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread), Term: &term})
}

// Propose appends an entry to a leader's log. It takes ownership of data.
func (n *Node) Propose(data []byte) error { return n.raw.Propose(data) }

// ProposeConfChange appends a configuration change to a leader's log.
func (n *Node) ProposeConfChange(change *raftpb.ConfChangeV2) error {
	return n.raw.ProposeConfChange(change)
}

// TransferLeadership makes a leader pass its role to the voter with id.
func (n *Node) TransferLeadership(id uint64) { n.raw.TransferLeader(id) }

// ReportSend takes the outcome of queueing message for the network.
func (n *Node) ReportSend(message *raftpb.Message, isQueued bool) {
	if !isQueued {
		n.raw.ReportUnreachable(message.GetTo())
	}
	if message.GetType() == raftpb.MsgSnap {
		// If it is lost, the follower rejects the next append and gets another.
		n.raw.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}
