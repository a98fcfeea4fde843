package sequencer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const firstContactTimeout = 3 * time.Second

// ErrHasState means that Bootstrap found the state of an existing cluster.
var ErrHasState = errors.New("sequencer state already exists")

// Bootstrap creates the group, and returns once all of request.Voters vote and
// the first order record is committed. It refuses if any of them has state or
// does not answer. Once this node has stored the request, it completes the
// bootstrap even if ctx ends or the process restarts.
func (s *Sequencer) Bootstrap(ctx context.Context, request wire.BootstrapRequest) error {
	if err := s.checkFirstVoters(ctx, request.Voters); err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	err := s.runTask(ctx, func(r *replica, finish func(error)) {
		if r.HasState() || r.hardState.Term > 0 {
			finish(ErrHasState)
			return
		}
		first := newState()
		first.Index, first.Term, first.GroupID = 1, 1, generateID()
		first.TargetVoterCount, first.Bootstrap = len(request.Voters), &request
		first.Configuration.Voters = membership.Set{r.self}
		content := raftlog.Update{HardState: raftlog.HardState{Term: first.Term, Commit: first.Index}, Snapshot: first.buildSnapshot()}
		if err := r.loadContent(&content); err != nil {
			finish(err)
			return
		}
		r.startNode(r.self.RaftID)
		r.publishView()
		r.writer.addSnapshot(content.Snapshot, r.claims, true)
		r.writer.runAfterSync(finish)
	})
	for v := s.view.Load(); err == nil && !v.isServing; v = s.view.Load() {
		err = s.waitForChange(ctx, v)
	}
	if err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	return nil
}

func (s *Sequencer) checkFirstVoters(ctx context.Context, voters []wire.Node) error {
	names, deadline := map[string]bool{}, time.Now().Add(firstContactTimeout)
	for _, voter := range voters {
		if names[voter.Name] {
			return fmt.Errorf("voter %q is listed twice", voter.Name)
		}
		names[voter.Name] = true
		if voter.Name == s.config.Self.Name {
			continue
		}
		response, err := probeNode.Call(ctx, s.config.Client, voter.Address, probeRequest{})
		// A call fails at once for a short time after a dial that preceded the voter's start.
		for err != nil && time.Now().Before(deadline) && wait.Sleep(ctx, coldStartInterval) {
			response, err = probeNode.Call(ctx, s.config.Client, voter.Address, probeRequest{})
		}
		switch {
		case err != nil:
			return fmt.Errorf("voter %q: %w", voter.Name, err)
		case response.Name != voter.Name:
			return fmt.Errorf("the node at %s is named %q, not %q", voter.Address, response.Name, voter.Name)
		case response.HasState:
			return fmt.Errorf("voter %q: %w", voter.Name, ErrHasState)
		}
	}
	if !names[s.config.Self.Name] {
		return fmt.Errorf("this node, %q, is not one of the voters", s.config.Self.Name)
	}
	return nil
}
