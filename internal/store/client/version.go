package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxRecentAge is the age up to which GetRecentReadVersion reuses a version.
	maxRecentAge     = 50 * time.Millisecond
	maxVersionRounds = 16
	roundTimeout     = time.Second
)

// versionRound is one read version request and its outcome.
type versionRound struct {
	waiterCount int
	done        chan struct{}
	result      kv.ReadVersion
	err         error
}

type observedState struct {
	wire.LeaderState
	receiveTime time.Time
}

type versionQueue struct {
	newest           atomic.Pointer[observedState]
	activeRoundCount atomic.Int32
	peers            peerSet

	mu sync.Mutex
	// next has not been sent. A call may share only such a round: one that was
	// sent earlier could miss a commit that was acknowledged before the call.
	next *versionRound
}

// GetReadVersion implements kv.Store.
func (c *Client) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	var roundError error
	for {
		c.versions.mu.Lock()
		if c.versions.next == nil {
			c.versions.next = &versionRound{done: make(chan struct{})}
		}
		round := c.versions.next
		round.waiterCount++
		c.versions.mu.Unlock()
		if !c.waitForFlush(ctx, round.done) {
			return kv.ReadVersion{}, wrapUnavailable(errors.Join(ctx.Err(), roundError))
		}
		if roundError = round.err; roundError == nil {
			return round.result, nil
		}
	}
}

// GetRecentReadVersion implements kv.Store.
func (c *Client) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	if state := c.versions.newest.Load(); state != nil && time.Since(state.receiveTime) < maxRecentAge {
		c.reads.expectCall()
		return state.ReadVersion(), nil
	}
	return c.GetReadVersion(ctx)
}

func (q *versionQueue) observeState(state wire.LeaderState) {
	observed := &observedState{state, time.Now()}
	for {
		current := q.newest.Load()
		if (current != nil && current.Version > state.Version) || q.newest.CompareAndSwap(current, observed) {
			return
		}
	}
}

func (c *Client) flushVersionRound() (hasStarted bool) {
	q := &c.versions
	if q.activeRoundCount.Load() == maxVersionRounds {
		return false
	}
	q.mu.Lock()
	round := q.next
	q.next = nil
	q.mu.Unlock()
	if round == nil {
		return false
	}
	q.activeRoundCount.Add(1)
	c.workers.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, roundTimeout)
		defer cancel()
		round.err = c.locator.RetryOnLeader(ctx, func(ctx context.Context, leader string) error {
			state, err := c.fetchConfirmedState(ctx, leader)
			if err == nil {
				q.observeState(state)
				round.result = state.ReadVersion()
			}
			return err
		})
		c.reads.mu.Lock()
		c.reads.expectedCallCount = round.waiterCount
		c.reads.mu.Unlock()
		close(round.done)
		if q.activeRoundCount.Add(-1) == maxVersionRounds-1 {
			c.requestFlush()
		}
	})
	return true
}

// sequencerReply is the answer of the leader or of one voter within a round.
type sequencerReply struct {
	isFromLeader bool
	payload      []byte
	err          error
}

// fetchConfirmedState asks the leader for its version and, in parallel, just
// enough voters for their terms. It asks the others if those do not confirm.
func (c *Client) fetchConfirmedState(ctx context.Context, leader string) (wire.LeaderState, error) {
	defer c.startStepTimer("version").ObserveDuration()
	const maxReplies = 32 // more than the voters of any three configurations
	replies := make(chan sequencerReply, maxReplies)
	c.transport.Start(leader, wire.MethodGetReadVersion, nil, func(payload []byte, err error) {
		replies <- sequencerReply{true, payload, err}
	})
	peers, asked := &c.versions.peers, append(make([]string, 0, 8), leader)
	askVoter := func(address string) {
		if slices.Contains(asked, address) || len(asked) == maxReplies {
			return
		}
		asked = append(asked, address)
		timer := peers.startTimer(address)
		c.transport.Start(address, wire.MethodGetTerm, nil, func(payload []byte, err error) {
			if timer.stop(err); err != nil {
				peers.recordFailure(address)
			}
			replies <- sequencerReply{false, payload, err}
		})
	}
	voters, now := c.locator.GetVoters(), time.Now()
	for i := range uint64(len(voters)) {
		if address := voters[(c.id/2+i)%uint64(len(voters))]; len(asked) <= len(voters)/2 && !peers.isSuspect(address, now) {
			askVoter(address)
		}
	}

	hedge := time.NewTimer(peers.getHedgeDelay())
	defer hedge.Stop()
	var tally termTally
	for replyCount, isHedging := 0, false; replyCount < len(asked); {
		select {
		case reply := <-replies:
			replyCount++
			if err := tally.addReply(reply); err != nil {
				return wire.LeaderState{}, err
			}
		case <-hedge.C:
			isHedging = true
		case <-ctx.Done():
			return wire.LeaderState{}, ctx.Err()
		}
		if tally.isConfirmed() {
			c.locator.ObserveLeader(tally.leader.Term, leader, tally.leader.VoterSets[0])
			return tally.leader.State, nil
		}
		if isHedging || replyCount == len(asked) {
			for _, voter := range slices.Concat(tally.leader.VoterSets...) {
				askVoter(voter.Address)
			}
		}
	}
	return wire.LeaderState{}, errors.New("no majority of the voters confirmed the leader's term")
}

// termTally collects the replies of one round.
type termTally struct {
	leader wire.ReadVersionResponse // has no VoterSets until the leader replies
	voters []wire.TermResponse
}

// addReply returns an error only if the leader failed.
func (t *termTally) addReply(reply sequencerReply) (err error) {
	switch {
	case reply.isFromLeader && reply.err != nil:
		return reply.err
	case reply.isFromLeader:
		t.leader, err = wire.DecodeReadVersionResponse(reply.payload)
	case reply.err == nil:
		if response, err := wire.DecodeTermResponse(reply.payload); err == nil {
			t.voters = append(t.voters, response)
		}
	}
	return err
}

// isConfirmed reports whether a majority of each voter set had not left the
// leader's term, which proves that no later leader had committed anything.
func (t *termTally) isConfirmed() bool {
	for _, set := range t.leader.VoterSets {
		confirmationCount := 0
		for _, voter := range set {
			confirms := func(r wire.TermResponse) bool { return r.RaftID == voter.RaftID && r.Term <= t.leader.Term }
			if voter.RaftID == t.leader.RaftID || slices.ContainsFunc(t.voters, confirms) {
				confirmationCount++
			}
		}
		if confirmationCount <= len(set)/2 {
			return false
		}
	}
	return len(t.leader.VoterSets) > 0
}
