package sequencer

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// replica is one run of a Raft node, from reading the disk until Close or a
// disk error. Only the goroutine in run uses it.
type replica struct {
	*Sequencer
	self membership.Member
	node *raft.RawNode
	// memory and hardState run ahead of the disk. Messages that promise
	// durability wait in writer.
	memory    *raft.MemoryStorage
	hardState raftlog.HardState
	writer    *logWriter
	// isCorrupt means that the disk held state that could not be read.
	isCorrupt bool

	state   state
	history history
	// recentChanges holds the changes of the last epochs, up to the applied one.
	recentChanges [][]wire.Change
	voterSets     [][]wire.Voter
	addresses     map[uint64]string // by Raft id
	// probeSources holds, by node name, the addresses that cold starts came from.
	probeSources map[string]string
	outbox       []*raftpb.Message
	buffer       []byte

	lastAcknowledgement acknowledgement

	tickCount int
	leaderID  uint64
	election  electionTimer
	// minCandidateLog is set by a cold start.
	minCandidateLog membership.LogPosition
	leader          *leader // nil unless this node leads
	subscriptions   []*subscription
}

// generateID returns a random id that is not reserved by the Raft library and
// is exact as a JSON number.
func generateID() uint64 { return 1 + rand.Uint64N(1<<53-1) }

func openReplica(s *Sequencer) (*replica, error) {
	self := &s.config.Self
	r := &replica{
		Sequencer: s, memory: raft.NewMemoryStorage(), state: newState(), history: newHistory(0), probeSources: map[string]string{},
		self: membership.Member{Name: self.Name, Zone: self.Zone, Address: self.Address, IsPreferred: self.HasRole(wire.RoleSequencer)},
	}
	log, content, err := raftlog.Open(s.config.FS, s.config.Directory)
	if r.isCorrupt = errors.Is(err, raftlog.ErrCorrupt) && !isOnlyCopy(content.Snapshot); r.isCorrupt {
		s.config.Logger.Error("sequencer state is unreadable; waiting for a leader to replace it", "error", err)
		log, content = raftlog.New(s.config.FS, s.config.Directory), raftlog.Update{}
	} else if err != nil {
		return nil, err
	}
	if err := r.loadContent(&content); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	r.writer = newLogWriter(log, s.metrics)
	r.startNode(generateID())
	r.publishView()
	return r, nil
}

func isOnlyCopy(snapshot *raftpb.Snapshot) bool {
	decoded, err := decodeState(snapshot)
	return err == nil && decoded.TargetVoterCount == 1
}

func (r *replica) loadContent(content *raftlog.Update) error {
	if content.Snapshot == nil {
		return nil
	}
	r.hardState = content.HardState
	if err := r.installSnapshot(content.Snapshot); err != nil {
		return err
	}
	for _, entry := range content.Entries[:content.Commit-r.state.Index] {
		if _, err := r.applyEntry(entry); err != nil {
			return err
		}
	}
	return r.memory.Append(content.Entries)
}

// raftStorage starts a Raft node at the applied state instead of the snapshot.
type raftStorage struct {
	*raft.MemoryStorage
	hardState raftlog.HardState
	confState *raftpb.ConfState
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: &s.hardState.Term, Vote: &s.hardState.Vote, Commit: &s.hardState.Commit}, s.confState, nil
}

// startNode replaces the Raft node, which must have no unprocessed output, by
// a follower with raftID. All ids of a node share one log and one hard state.
func (r *replica) startNode(raftID uint64) {
	r.self.RaftID = raftID
	r.node, _ = raft.NewRawNode(&raft.Config{ // it panics instead of returning an error
		ID:                        raftID,
		ElectionTick:              quorumTimeoutTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   &raftStorage{r.memory, r.hardState, r.state.Configuration.BuildConfState()},
		Applied:                   r.state.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             128 << 10,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          2 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(r.config.Logger.Handler(), slog.LevelDebug)},
	})
	r.refreshAddresses()
	r.scheduleCampaign(firstCampaignTicks)
}

// run returns at Close or at the first disk error.
func (r *replica) run() (err error) {
	defer r.stop()
	ticker, recordTimer := time.NewTicker(tickInterval), time.NewTimer(recordInterval)
	defer ticker.Stop()
	defer recordTimer.Stop()
	isPacing := false
	for {
		ticks, submissions := ticker.C, r.submissions
		if r.state.GroupID == 0 && r.leaderID == 0 {
			ticks = nil
		}
		if isPacing {
			submissions = nil // recordTimer collects them with one wakeup
		}
		select {
		case <-r.ctx.Done():
			return nil
		case received := <-r.messages:
			err = r.stepMessage(received)
			for count := len(r.messages); count > 0 && err == nil; count-- {
				err = r.stepMessage(<-r.messages)
			}
		case submitted := <-submissions:
			r.queueSubmission(submitted)
		case task := <-r.tasks:
			task(r)
		case err = <-r.writer.results:
			r.writer.finishWrite(err)
		case <-ticks:
			r.handleTick()
		case <-recordTimer.C:
			isPacing = false
		}
		if err != nil {
			return err
		}
		if err := r.processReady(); err != nil {
			return err
		}
		if isPacing {
			continue
		}
		for range len(r.submissions) {
			r.queueSubmission(<-r.submissions)
		}
		if r.leader == nil {
			continue
		}
		if delay := r.leader.proposeEntries(); delay > 0 {
			isPacing = true
			recordTimer.Reset(delay)
		}
		if err := r.processReady(); err != nil {
			return err
		}
	}
}

func (r *replica) stop() {
	r.setLeader(0)
	stopped := r.buildView()
	stopped.isStopped, stopped.voterID = true, 0
	r.storeView(stopped)
	r.serveSubscriptions()
	for range len(r.submissions) {
		r.queueSubmission(<-r.submissions)
	}
	if err := r.writer.close(); err != nil {
		r.config.Logger.Error("close sequencer log", "error", err)
	}
}

func (r *replica) queueSubmission(submitted *submission) {
	switch {
	case r.leader == nil:
		submitted.reply.Fail(errNotLeader)
	case len(r.leader.queue) >= queueCapacity:
		submitted.reply.Fail(errOverloaded)
	default:
		r.leader.queue = append(r.leader.queue, submitted)
	}
}

// processReady handles all output of the Raft node.
func (r *replica) processReady() error {
	hasOutput := false
	for ; r.node.HasReady(); hasOutput = true {
		ready := r.node.Ready()
		r.observeRole()
		if ready.HardState != nil {
			r.setHardState(raftlog.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()})
		}
		for _, message := range ready.Messages {
			var err error
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				err = r.appendToLog(message)
			case raftpb.MsgStorageApply:
				err = r.applyCommitted(message)
			case raftpb.MsgVote:
				r.deliverAfterSync(message) // a node whose disk hangs must not win
			default:
				r.outbox = append(r.outbox, message)
			}
			if err != nil {
				return err
			}
		}
	}
	// Read versions are served from the view. It must show a term before any
	// vote in it leaves, and a version before any verdict, order record or
	// commit index that reveals it.
	if hasOutput {
		r.publishView()
		if r.leader != nil {
			r.leader.sendVerdicts()
		}
		r.serveSubscriptions()
	}
	r.sendMessages()
	r.writer.startWrite(r.hardState)
	return nil
}

func (r *replica) appendToLog(message *raftpb.Message) error {
	if snapshot := message.GetSnapshot(); snapshot != nil {
		if err := r.installSnapshot(snapshot); err != nil {
			return err
		}
		r.writer.addSnapshot(snapshot, true)
	}
	if err := r.memory.Append(message.GetEntries()); err != nil {
		return err
	}
	r.writer.addEntries(message.GetEntries())
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			// This says only that the entries are in memory. It lets a node apply
			// what a majority has synced without waiting for its own disk.
			r.deliverMessage(response)
		} else {
			r.deliverAfterSync(response)
		}
	}
	return nil
}

func (r *replica) setHardState(next raftlog.HardState) {
	if next.Term != r.hardState.Term || next.Vote != r.hardState.Vote {
		// A node with no state is no voter, and its id ends with the process.
		r.writer.isDirty = r.writer.isDirty || r.state.GroupID != 0
		if next.Vote != 0 {
			r.waitForElection()
		}
	}
	r.hardState = next
}

func (r *replica) deliverAfterSync(message *raftpb.Message) {
	r.writer.runAfterSync(func(err error) {
		if err == nil {
			r.deliverMessage(message)
		}
	})
}

func (r *replica) deliverMessage(message *raftpb.Message) {
	if message.GetTo() == r.self.RaftID {
		_ = r.node.Step(message) // fails only if this node was removed
	} else {
		r.outbox = append(r.outbox, message)
	}
}

func (r *replica) installSnapshot(snapshot *raftpb.Snapshot) error {
	installed, err := decodeState(snapshot)
	if err != nil {
		return err
	}
	r.state, r.history, r.recentChanges = installed, newHistory(installed.Version), nil
	r.refreshAddresses()
	return r.memory.ApplySnapshot(snapshot)
}

func (r *replica) applyCommitted(message *raftpb.Message) error {
	for _, entry := range message.GetEntries() {
		applied, err := r.applyEntry(entry)
		if err != nil {
			return err
		}
		if applied.confChange != nil {
			if result := r.node.ApplyConfChange(applied.confChange); len(result.VotersOutgoing) > len(r.state.Configuration.Outgoing) {
				r.node.ApplyConfChange(&raftpb.ConfChangeV2{}) // see BuildConfChange
			}
			r.refreshAddresses()
		}
		if r.leader != nil && entry.GetTerm() == r.leader.term {
			r.leader.observeApplied(applied)
		}
	}
	for _, response := range message.GetResponses() {
		r.deliverMessage(response)
	}
	return r.compactLog()
}

func (r *replica) applyEntry(entry *raftpb.Entry) (command, error) {
	applied, err := r.state.applyEntry(entry)
	if applied.record != nil {
		r.history.addRecord(applied, &r.state)
		if changes := applied.record.Changes; len(changes) > 0 {
			r.recentChanges = append(r.recentChanges[max(0, len(r.recentChanges)+1-maxRecentEpochCount):], changes)
		}
	}
	return applied, err
}

func (r *replica) compactLog() error {
	base := r.history.compact(&r.state)
	if base == nil {
		return nil
	}
	snapshot := base.buildSnapshot()
	if _, err := r.memory.CreateSnapshot(base.Index, snapshot.GetMetadata().GetConfState(), snapshot.GetData()); err != nil {
		return err
	}
	r.writer.addSnapshot(snapshot, false)
	return r.memory.Compact(base.Index)
}

func (r *replica) getLastEntry() membership.LogPosition {
	index, _ := r.memory.LastIndex() // neither call can fail for the last entry
	term, _ := r.memory.Term(index)
	return membership.LogPosition{Term: term, Index: index}
}
