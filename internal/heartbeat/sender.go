package heartbeat

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// checkInterval is the delay with which a node announces new load, and the
	// interval of the summary while it has demands.
	checkInterval time.Duration = Interval / 4
	// demandInterval is the interval of a node that has demands.
	demandInterval    time.Duration = Interval / 2
	withdrawalTimeout time.Duration = 500 * time.Millisecond
	// writtenLoadCount covers the heartbeats that a node writes within loadLifetime.
	writtenLoadCount int = int(loadLifetime/checkInterval) + 1
)

// Sender writes the heartbeats of one process. Only ListProblems is safe for concurrent use.
type Sender struct {
	store kv.Store
	self  Node
	id    uint64
	key   []byte
	// setPeers receives the other live nodes that have an address.
	setPeers func([]Node)

	// nodesHash is that of the last scan, and 0 before the first.
	nodesHash uint64
	// writtenLoads holds this node's last heartbeats, oldest first.
	writtenLoads []writtenLoad
	// interval is the time until the next heartbeat, unless the node has new load.
	interval time.Duration
	gaps     auditGaps
}

type writtenLoad struct {
	Load
	version kv.Version
}

// NewSender returns the Sender of self. It calls setPeers at least whenever the live nodes have changed.
func NewSender(store kv.Store, self Node, setPeers func([]Node)) *Sender {
	s := &Sender{store: store, self: self, id: 1 + rand.Uint64N(1<<53), setPeers: setPeers}
	s.key = keys.Heartbeat(self.Address)
	if self.Address == "" {
		s.key = keys.AnonymousHeartbeat(s.id)
	}
	return s
}

// Run sends heartbeats until ctx ends, and then withdraws the node. source may be nil.
func (s *Sender) Run(ctx context.Context, source LoadSource, logger *slog.Logger) {
	var dueTime time.Time
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = min(checkInterval, time.Until(dueTime)) {
		if time.Now().Before(dueTime) && (source == nil || !source.HasNewLoad()) {
			continue
		}
		var own Load
		if source != nil {
			own = source.TakeLoad()
		}
		sendContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		peerLoad, err := s.SendHeartbeat(sendContext, own)
		cancel()
		s.gaps.logGaps(ctx, logger)
		if err != nil && ctx.Err() == nil {
			logger.Warn("periodic task failed", "task", "send heartbeat", "error", err)
		}
		if source != nil { // After a failure the node acts on what it did read, at worst as if it were alone.
			source.SetPeerLoad(peerLoad)
		}
		dueTime = time.Now().Add(s.interval)
	}
	if len(s.writtenLoads) > 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
		defer cancel()
		_ = s.withdrawNode(ctx) // Otherwise the heartbeat times out.
	}
}

// SendHeartbeat publishes own, which it may change, and returns the sum of the other nodes' loads.
func (s *Sender) SendHeartbeat(ctx context.Context, own Load) (peerLoad Load, err error) {
	own.limitDemands(maxNodeDemandCount)
	s.interval = Interval*3/4 + rand.N(Interval/2)
	if len(own.Demands) > 0 {
		s.interval = demandInterval
	}
	for {
		peerLoad, err = s.attemptHeartbeat(ctx, own)
		if !kv.IsAborted(err) || ctx.Err() != nil { // A new leader aborts even a commit that has read nothing.
			return peerLoad, err
		}
	}
}

func (s *Sender) attemptHeartbeat(ctx context.Context, own Load) (peerLoad Load, err error) {
	at, err := s.store.GetReadVersion(ctx)
	if err != nil {
		return peerLoad, err
	}
	stored, err := readSummary(ctx, s.store, at)
	if err != nil {
		return peerLoad, err
	}
	// A node that sheds commits must still send heartbeats.
	commit := kv.CommitRequest{ReadVersion: at.Version, Priority: kv.PriorityCleanup}
	mustSummarize := stored.WriterID == 0 || stored.WriterID == s.id || stored.Load.lacksKindOf(own)
	if mustSummarize || stored.NodesHash != s.nodesHash {
		scan, err := scanHeartbeats(ctx, s.store, at, s.self, s.key)
		if err != nil {
			return peerLoad, err
		}
		s.setPeers(scan.peers)
		s.gaps.recordPredecessor(scan.own)
		s.nodesHash, peerLoad = scan.nodesHash, scan.peerLoad
		if mustSummarize || stored.NodesHash != s.nodesHash {
			commit.Mutations = s.buildSummaryMutations(at, &scan, own)
			s.gaps.unlogged = append(s.gaps.unlogged, scan.expiredNodes...)
		}
	} else {
		peerLoad = stored.Load
		peerLoad.addLoad(s.findLoadAt(stored.ReadVersion), -1)
	}
	if s.self.Address == "" && own.isEmpty() && s.findLoadAt(at.Version).isEmpty() {
		return peerLoad, nil // No other node needs to know of this one.
	}
	value := Heartbeat{Identity: s.self.Identity, Load: own}.encode(at.StoreTime)
	commit.Mutations = append(commit.Mutations, kv.Set(s.key, value).WithoutConflict())
	stamp, err := s.store.Commit(ctx, &commit)
	if err == nil {
		s.writtenLoads = s.writtenLoads[max(0, len(s.writtenLoads)+1-writtenLoadCount):]
		s.writtenLoads = append(s.writtenLoads, writtenLoad{own, stamp.Version()})
	}
	return peerLoad, err
}

// buildSummaryMutations makes this node the summary's writer, which also deletes old heartbeats.
func (s *Sender) buildSummaryMutations(at kv.ReadVersion, scan *scanResult, own Load) []kv.Mutation {
	next := summary{
		Version: summaryFormatVersion, WriterID: s.id,
		ReadVersion: at.Version, StoreTime: at.StoreTime, NodesHash: scan.nodesHash,
	}
	next.Load.addLoad(scan.peerLoad, 1)
	next.Load.addLoad(own, 1)
	next.Load.limitDemands(maxSummaryDemandCount)
	if len(scan.peerLoad.Demands) > 0 {
		s.interval = checkInterval
	}
	encoded, _ := json.Marshal(next) // It has only finite numbers.
	mutations := []kv.Mutation{kv.Set(keys.LoadSummary(), encoded).WithoutConflict()}
	for _, key := range scan.expiredKeys {
		mutations = append(mutations, kv.Clear(key).WithoutConflict())
	}
	return mutations
}

// findLoadAt returns the load in this node's heartbeat at version.
func (s *Sender) findLoadAt(version kv.Version) (load Load) {
	for _, written := range s.writtenLoads {
		if written.version <= version {
			load = written.Load
		}
	}
	return load
}

// withdrawNode also deletes the summary, so that each other node notices at its next heartbeat.
func (s *Sender) withdrawNode(ctx context.Context) error {
	return kv.RunTransaction(ctx, s.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Clear(s.key).WithoutConflict(), kv.Clear(keys.LoadSummary()).WithoutConflict())
		return nil
	})
}
