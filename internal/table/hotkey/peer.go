package hotkey

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// replyTimeout is the longest stall that an unresponsive peer causes.
	replyTimeout = 200 * time.Millisecond
	// An unresponsive peer is skipped for minSuspension, doubled for each
	// consecutive suspension up to maxSuspensionDoublings times.
	minSuspension          = 2 * time.Second
	maxSuspensionDoublings = 4
)

// Peer is another API node.
type Peer struct {
	Address     string
	addressHash uint64
	createdAt   time.Time
	// lastReply and suspendedUntil are durations since createdAt.
	lastReply, suspendedUntil atomic.Int64
	suspensionCount           atomic.Int32
}

func (p *Peer) getAge() time.Duration { return time.Since(p.createdAt) }

func (p *Peer) isSuspended() bool {
	until := time.Duration(p.suspendedUntil.Load())
	return until != 0 && p.getAge() < until
}

// WithReplyTimeout returns a context for one call to the peer. It ends when the
// peer has answered no call at all for replyTimeout: moving the lanes of a peer
// that is merely overloaded would add conflicts and duplicate work to the load.
func (p *Peer) WithReplyTimeout(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	timer := time.AfterFunc(replyTimeout, func() {
		for ctx.Err() == nil {
			remaining := time.Duration(p.lastReply.Load()) + replyTimeout - p.getAge()
			if remaining <= 0 {
				cancel()
			}
			select {
			case <-ctx.Done():
			case <-time.After(remaining):
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// ReportFailure suspends the peer, so that its lanes go to their next owners. It
// returns false if the peer was already suspended.
func (p *Peer) ReportFailure() bool {
	now, until := p.getAge(), p.suspendedUntil.Load()
	duration := minSuspension << min(p.suspensionCount.Load(), maxSuspensionDoublings)
	if now < time.Duration(until) || !p.suspendedUntil.CompareAndSwap(until, int64(now+duration)) {
		return false
	}
	p.suspensionCount.Add(1)
	return true
}

// ReportSuccess records a reply from the peer.
func (p *Peer) ReportSuccess() {
	p.lastReply.Store(int64(p.getAge()))
	p.suspensionCount.Store(0)
}
