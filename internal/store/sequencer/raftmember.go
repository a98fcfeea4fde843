package sequencer

import (
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/ordering"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftnode"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// raftMember is one run of a Raft node, from reading the disk until Close or a
// disk error. Only turnJob uses it while it is Sequencer.running.
type raftMember struct {
	*Sequencer
	self membership.Member
	node *raftnode.Node
	// memory, hardState and claims run ahead of the disk. Messages that promise
	// durability wait in writer. memory has the entries after recordLog.memoryStart.
	memory    *raft.MemoryStorage
	snapshot  *raftpb.Snapshot // nil without state
	blocks    blockCache
	hardState raftlog.HardState
	claims    claimSet
	writer    *logWriter
	// isCorrupt means that the disk held state that could not be read.
	isCorrupt bool

	state     state
	recordLog orderRecordLog
	// recentChanges holds the changes of the last epochs, up to the applied one.
	recentChanges [][]wire.Change
	voterSets     [][]wire.Voter
	addresses     map[uint64]string // by Raft id
	// probeSources holds, by node name, the addresses that cold starts came from.
	probeSources map[string]string
	// announcedAddresses holds, by node name, the last address of Sequencer.AnnounceAddress. It may be stale.
	announcedAddresses map[string]string
	outbox             []*raftpb.Message
	buffer             []byte

	gate appendGate
	// synced is the last entry that self.RaftID has acknowledged, and the term of that message. offer is the last commit offer.
	synced, offer       membership.LogPosition
	lastAcknowledgement acknowledgement
	reservation         voterReservation

	// ended receives the error that ends the run.
	ended chan error
	// nextProposalTime is zero unless the leader waits to propose.
	nextTickTime, nextProposalTime time.Time

	// sleepTickCount is the count of ticks after which turnJob runs at the latest.
	sleepTickCount int

	tickCount, lastBatchTick, lastRecordTick int
	leaderID                                 uint64
	election                                 electionTimer
	// minColdStartTime lets other nodes go first after a disk error. A leader that
	// depends on this disk would soon fail, and delay their cold starts until then.
	minColdStartTime time.Time
	leadership       leadership.Policy
	reachRounds      reachRounds
	// minCandidateLog is set by a cold start.
	minCandidateLog membership.LogPosition
	leader          *leader // nil unless this node leads
	subscriptions   relay.Subscriptions
	// hasUnservedSubscriber means that serveSubscriptions is due.
	hasUnservedSubscriber bool
}

// generateID returns a random id that is not reserved by the Raft library and
// is exact as a JSON number.
func generateID() uint64 { return 1 + rand.Uint64N(1<<53-1) }

func openRaftMember(s *Sequencer) (*raftMember, error) {
	self := &s.config.Self
	r := &raftMember{
		Sequencer: s, memory: raft.NewMemoryStorage(), state: newState(), recordLog: newOrderRecordLog(newState()), probeSources: map[string]string{},
		ended: make(chan error, 1), blocks: blockCache{results: make(chan blockResult, maxCachedBlockCount)},
		announcedAddresses: map[string]string{},
		self: membership.Member{
			Name: self.Name, Zone: self.Zone, Address: self.Address,
			IsPreferred: self.HasRole(wire.RoleSequencer),
		},
	}
	log, content, err := raftlog.Open(s.config.FS, s.config.Directory)
	r.isCorrupt = errors.Is(err, raftlog.ErrCorrupt) && !isOnlyCopy(content.Snapshot)
	if r.isCorrupt {
		s.config.Logger.Error("sequencer state is unreadable; waiting for a leader to replace it", "error", err)
		log, content = raftlog.New(s.config.FS, s.config.Directory), raftlog.Content{}
	} else if err != nil {
		return nil, err
	}
	r.writer = &logWriter{log: log, disk: s.disk, turnJob: s.turnJob, metrics: s.metrics, results: make(chan error, 1)}
	if err := r.loadContent(&content); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	r.startNode(generateID())
	r.publishView()
	return r, nil
}

func isOnlyCopy(snapshot *raftpb.Snapshot) bool {
	decoded, err := decodeState(snapshot)
	return err == nil && decoded.TargetVoterCount == 1
}

func (r *raftMember) loadContent(content *raftlog.Content) error {
	if content.Snapshot == nil {
		return nil
	}
	r.hardState, r.claims = content.HardState, content.Claims
	if err := r.installSnapshot(content.Snapshot); err != nil {
		return err
	}
	return r.writer.log.ReadEntries(r.state.Index+1, content.LastIndex, func(entry *raftpb.Entry) error {
		if err := r.memory.Append([]*raftpb.Entry{entry}); err != nil || entry.GetIndex() > content.Commit {
			return err
		}
		if _, err := r.applyEntry(entry); err != nil {
			return err
		}
		r.evictEntries(r.state.Index)
		return nil
	})
}

// startNode replaces the Raft node, which must have no unprocessed output, by
// a follower with raftID. All ids of a node share one log and one hard state.
func (r *raftMember) startNode(raftID uint64) {
	r.self.RaftID, r.synced, r.offer = raftID, membership.LogPosition{}, membership.LogPosition{}
	r.node = raftnode.New(raftnode.Config{
		ID: raftID, Log: raftStorage{r.memory, r}, HardState: r.hardState,
		ConfState: r.state.Configuration.BuildConfState(), AppliedIndex: r.state.Index,
		HeartbeatTicks: heartbeatTicks, QuorumTimeoutTicks: quorumTimeoutTicks, Logger: r.config.Logger,
	})
	r.refreshAddresses()
	r.scheduleCampaign(firstCampaignTicks)
}

func (r *raftMember) stop() {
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

func (r *raftMember) queueSubmission(submitted *ordering.Submission) {
	switch {
	case r.leader == nil:
		r.failQueuedSubmission(submitted, errNotLeader)
	case len(r.leader.queue) >= maxQueuedBatchCount:
		r.failQueuedSubmission(submitted, errOverloaded)
	default:
		submitted.ArrivalTime = time.Now()
		r.leader.queue = append(r.leader.queue, submitted)
	}
}

func (r *raftMember) getLastEntry() membership.LogPosition {
	index, _ := r.memory.LastIndex() // neither call can fail for the last entry
	term, _ := r.memory.Term(index)
	return membership.LogPosition{Term: term, Index: index}
}
