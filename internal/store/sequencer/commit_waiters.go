package sequencer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxCommitWaiterCount exceeds the calls of 400 clients in a wide-area round trip.
	maxCommitWaiterCount int = 1 << 15
	// maxFollowerDelay exceeds the time by which the applied version of a current follower trails a proposed one.
	maxFollowerDelay time.Duration = 2 * (wire.IdleTickInterval + wire.MaxRegionRoundTrip)
)

var (
	errUnconfirmed = errors.New("sequencer cannot confirm the commit in the term of its proposal")
	errLagging     = errors.New("sequencer is too far behind the leader to confirm the commit")
)

// commitWaiter is a call that is answered once this node has applied position.
type commitWaiter struct {
	position wire.CommitPosition
	reply    rpc.Reply
	// response is nil for the state at that time.
	response []byte
}

// commitWaiters is safe for concurrent use. Its calls end at the latest when this node loses its leader.
type commitWaiters struct {
	mutex   sync.Mutex
	waiters []commitWaiter
}

func (s *Sequencer) handleWaitForCommit(payload []byte, reply rpc.Reply) {
	position, err := wire.DecodeCommitPosition(payload)
	if v := s.view.Load(); err == nil && !v.isLeader && position.Version > v.state.Version+wire.VersionsIn(maxFollowerDelay) {
		err = errLagging
	}
	if err != nil {
		reply.Fail(err)
		return
	}
	s.waitForCommit(commitWaiter{position: position, reply: reply})
}

func (s *Sequencer) waitForCommit(waiter commitWaiter) {
	w := &s.commitWaiters
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case s.finishWaiter(&waiter, s.view.Load()): // under the lock, so that serveCommitWaiters follows any later view
	case len(w.waiters) >= maxCommitWaiterCount:
		waiter.reply.Fail(errOverloaded)
	default:
		w.waiters = append(w.waiters, waiter)
	}
}

// serveCommitWaiters follows each new view.
func (s *Sequencer) serveCommitWaiters() {
	w, v := &s.commitWaiters, s.view.Load()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter commitWaiter) bool { return s.finishWaiter(&waiter, v) })
}

// finishWaiter reports whether it has answered waiter. An applied entry of the position's
// term is from the same leader, and so follows every record that this has proposed before it.
func (s *Sequencer) finishWaiter(waiter *commitWaiter, v *view) bool {
	position := waiter.position
	isSameGroup := v.state.GroupID == position.GroupID
	switch {
	case isSameGroup && v.state.Term == position.Term && v.state.Version >= position.Version:
		if waiter.response == nil {
			waiter.response = new(s.getLeaderState(v)).Encode()
		}
		waiter.reply.Send(waiter.response)
	case !isSameGroup || v.term != position.Term || !v.isServing || v.isStopped:
		waiter.reply.Fail(errUnconfirmed)
	default:
		return false
	}
	return true
}
