// Package peerhealth tracks which of several equivalent nodes are likely to
// answer soon. Everything that it reports is a hint, which affects only speed.
package peerhealth

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/ranking"
)

const (
	// A call is hedged after hedgeFactor times the mean latency, within these bounds.
	hedgeFactor   = 2
	minHedgeDelay = 4 * time.Millisecond
	// MaxHedgeDelay is long because a shorter one would repeat every call on a
	// congested network, and keep it congested.
	MaxHedgeDelay = time.Second

	// A peer is suspect after a failed call, and for avoidanceFactor times the
	// excess latency of a slow one, so a slow peer delays a bounded share of the calls.
	failureAvoidance = 250 * time.Millisecond
	avoidanceFactor  = 4
	maxAvoidance     = 2 * time.Second

	// failureMemory is how long a failure lowers the result of RankPeer.
	failureMemory = 30 * time.Second

	latencySampleWeight = 32
)

// Tracker covers the nodes that serve one kind of call. Its zero value is
// ready, and it is safe for concurrent use.
type Tracker struct {
	meanLatency atomic.Int64 // exponentially weighted, in nanoseconds

	mutex sync.Mutex
	peers map[string]*peer // by address
}

type peer struct {
	pendingCount int
	// lastProgress is the time of the last reply, or of the first call since.
	lastProgress time.Time
	slowUntil    time.Time
	failureTime  time.Time
}

// GetMeanLatency returns the recent latency of successful timed calls to all peers.
func (t *Tracker) GetMeanLatency() time.Duration { return time.Duration(t.meanLatency.Load()) }

// GetHedgeDelay returns the time after which a call should be repeated on another peer.
func (t *Tracker) GetHedgeDelay() time.Duration {
	return min(max(hedgeFactor*t.GetMeanLatency(), minHedgeDelay), MaxHedgeDelay)
}

func (t *Tracker) getPeerLocked(address string) *peer {
	if t.peers == nil {
		t.peers = map[string]*peer{}
	}
	p := t.peers[address]
	if p == nil {
		p = &peer{}
		t.peers[address] = p
	}
	return p
}

// IsSuspect reports whether address has just failed, been slow, or stopped
// answering. It suits frequent calls, which can try a peer again at little cost.
func (t *Tracker) IsSuspect(address string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeerLocked(address)
	isSilent := p.pendingCount > 0 && now.Sub(p.lastProgress) >= t.GetHedgeDelay()
	return isSilent || now.Before(p.slowUntil) || now.Sub(p.failureTime) < failureAvoidance
}

// RankPeer returns a lower value for a better peer. It suits a caller that stays
// with one peer until that fails. flags are the caller's own objections, the
// strongest first. Peers that have failed rank after all others, the most recent
// last, so such a caller tries every peer in turn.
func (t *Tracker) RankPeer(address string, flags ...bool) int64 {
	if age := time.Since(t.GetFailureTime(address)); age < failureMemory {
		return 1<<len(flags) + int64(failureMemory-age)
	}
	return int64(ranking.CombineFlags(flags...))
}

// RecordFailure notes that a call to address has failed or timed out.
func (t *Tracker) RecordFailure(address string) { t.setFailureTime(address, time.Now()) }

// ForgetFailure notes that address works again.
func (t *Tracker) ForgetFailure(address string) { t.setFailureTime(address, time.Time{}) }

func (t *Tracker) setFailureTime(address string, failureTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getPeerLocked(address).failureTime = failureTime
}

// GetFailureTime returns the time of the last failure of address, or the zero time.
func (t *Tracker) GetFailureTime(address string) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getPeerLocked(address).failureTime
}

// CallTimer measures one call of ordinary size. Its zero value measures nothing.
type CallTimer struct {
	tracker   *Tracker
	peer      *peer
	startTime time.Time
}

// StartTimer begins a timed call to address.
func (t *Tracker) StartTimer(address string) CallTimer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timer := CallTimer{t, t.getPeerLocked(address), time.Now()}
	if timer.peer.pendingCount == 0 {
		timer.peer.lastProgress = timer.startTime
	}
	timer.peer.pendingCount++
	return timer
}

// Stop ends the call. callErr keeps its latency out of the mean.
func (c CallTimer) Stop(callErr error) {
	if c.tracker == nil {
		return
	}
	now := time.Now()
	latency, hedgeDelay := now.Sub(c.startTime), c.tracker.GetHedgeDelay()
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.peer.pendingCount--
	c.peer.lastProgress = now
	if latency > hedgeDelay {
		c.peer.slowUntil = now.Add(min(avoidanceFactor*(latency-hedgeDelay), maxAvoidance))
	}
	if callErr == nil {
		// The cap keeps one stalled peer from raising the hedge delay for all.
		excess := min(latency, hedgeDelay) - c.tracker.GetMeanLatency()
		c.tracker.meanLatency.Add(int64(excess) / latencySampleWeight)
	}
}
