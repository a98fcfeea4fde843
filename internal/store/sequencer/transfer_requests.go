package sequencer

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// transferRequestLifetime exceeds the interval at which a relay repeats its request.
	transferRequestLifetime = 5 * time.Second
	// disconnectedVoterDelay exceeds the time in which a restarted voter rejoins, or a spare node replaces it.
	disconnectedVoterDelay = 10 * time.Second
)

// transferRequests replaces a leader that a majority of the voters cannot open a connection to.
// The requests of a minority prove nothing, since the fault may be their own.
// Only the raftMember's tasks use the fields after sequencer.
type transferRequests struct {
	sequencer   *Sequencer
	term        uint64
	timesByName map[string]time.Time
	// At each request from majorityStartTime to lastRequestTime, the requesters and the disconnected voters were a majority.
	majorityStartTime, lastRequestTime time.Time
}

func (t *transferRequests) handleRequest(ctx context.Context, request wire.TransferRequest) (struct{}, error) {
	return struct{}{}, t.sequencer.runTask(ctx, func(r *raftMember, finish func(error)) {
		if r.leader != nil && !r.leader.isTransferring() {
			t.recordRequest(r.leader, request.NodeName)
		}
		finish(nil)
	})
}

// recordRequest chooses the successor among the requesters, because a client has just reached each of them.
func (t *transferRequests) recordRequest(l *leader, nodeName string) {
	if t.term != l.term {
		t.term, t.timesByName, t.lastRequestTime = l.term, map[string]time.Time{}, time.Time{}
	}
	t.timesByName[nodeName] = time.Now()
	isRequester := func(voter membership.Member) bool {
		return voter.RaftID != l.self.RaftID && time.Since(t.timesByName[voter.Name]) < transferRequestLifetime
	}
	hasMajority := l.state.Configuration.HasQuorum(func(voter membership.Member) bool { return isRequester(voter) || l.isDisconnected(voter) })
	if !hasMajority || time.Since(t.lastRequestTime) >= transferRequestLifetime {
		t.majorityStartTime = time.Now()
	}
	t.lastRequestTime = time.Now()
	needsTransfer := l.state.Configuration.HasQuorum(isRequester) || time.Since(t.majorityStartTime) >= disconnectedVoterDelay
	if needsTransfer && l.leaveRole(leadership.ReasonConnections, isRequester) {
		l.leadership.RecordRefusal(time.Now())
	}
}

// isDisconnected reports whether voter answers probes, which take the leader's connection, but no Raft message, whose
// response takes its own. A voter that has restarted and cannot open a connection to the leader cannot send a request.
func (l *leader) isDisconnected(voter membership.Member) bool {
	sender := l.peers[voter.Name]
	return sender != nil && l.tickCount-sender.replyTick < probeTimeoutTicks && !l.isActive(voter)
}
