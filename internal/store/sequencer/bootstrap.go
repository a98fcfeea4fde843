package sequencer

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ErrHasState means that Bootstrap found the state of an existing cluster.
var ErrHasState = errors.New("sequencer state already exists")

// Bootstrap creates the group, and returns once all of request.Voters vote and
// the first order record is committed. It refuses if any of them has state or
// does not answer. Once this node has stored the request, it completes the
// bootstrap even if ctx ends or the process restarts.
func (s *Sequencer) Bootstrap(ctx context.Context, request wire.BootstrapRequest) error {
	if err := s.reserveFirstVoters(ctx, request.Voters); err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	err := s.runTask(ctx, func(r *raftMember, finish func(error)) {
		if r.HasState() || r.hardState.Term > 0 {
			finish(ErrHasState)
			return
		}
		first := newState()
		first.Index, first.Term, first.GroupID = 1, 1, generateID()
		first.TargetVoterCount, first.Bootstrap = len(request.Voters), &request
		first.Configuration.Voters = membership.Set{r.self}
		content := raftlog.Content{HardState: raftlog.HardState{Term: first.Term, Commit: first.Index}, Snapshot: first.buildSnapshot()}
		if err := r.loadContent(&content); err != nil {
			finish(err)
			return
		}
		r.startNode(r.self.RaftID)
		r.publishView()
		r.writer.addSnapshot(content.Snapshot, r.claims, true)
		r.writer.runAfterSync(func(err error) {
			if err == nil {
				// With the id 0, the process would serve the clients of any cluster until its locator has found this one.
				s.config.Client.GetGroup().AdoptID(first.GroupID)
			}
			finish(err)
		})
	})
	for v := s.view.Load(); err == nil && !v.isServing; v = s.view.Load() {
		err = s.waitForChange(ctx, v)
	}
	if err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	return nil
}
