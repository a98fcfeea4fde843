package sequencer

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// transferRequestLifetime exceeds the interval at which a relay repeats its request.
const transferRequestLifetime = 5 * time.Second

// transferRequests replaces a leader that a majority of the voters cannot open a connection to.
// The requests of a minority prove nothing, since the fault may be their own.
// Only the replica's tasks use term and timesByName.
type transferRequests struct {
	sequencer   *Sequencer
	term        uint64
	timesByName map[string]time.Time
}

func (t *transferRequests) handleRequest(ctx context.Context, request wire.TransferRequest) (struct{}, error) {
	return struct{}{}, t.sequencer.runTask(ctx, func(r *replica, finish func(error)) {
		if r.leader != nil && !r.leader.isTransferring() {
			t.recordRequest(r.leader, request.NodeName)
		}
		finish(nil)
	})
}

// recordRequest chooses the successor among the requesters, because a client has just reached each of them.
func (t *transferRequests) recordRequest(l *leader, nodeName string) {
	if t.term != l.term {
		t.term, t.timesByName = l.term, map[string]time.Time{}
	}
	t.timesByName[nodeName] = time.Now()
	isRequester := func(voter membership.Member) bool {
		return voter.RaftID != l.self.RaftID && time.Since(t.timesByName[voter.Name]) < transferRequestLifetime
	}
	if l.state.Configuration.HasQuorum(isRequester) && l.startTransferAmong(isRequester) {
		l.config.Logger.Warn("sequencer transfers its leadership, because a client and a majority of the voters cannot open a connection to it")
	}
}
