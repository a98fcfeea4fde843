package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A call is hedged after hedgeFactor times the mean latency, within these bounds.
	hedgeFactor   = 2
	minHedgeDelay = 4 * time.Millisecond
	// A smaller maximum would repeat every call on a congested network, and keep it congested.
	maxHedgeDelay = time.Second
	// fixedHedgeDelay applies where the mean latency is no guide.
	fixedHedgeDelay = 100 * time.Millisecond

	// A peer is avoided after a failed call, and for avoidanceFactor times the
	// latency of a slow one, so a slow peer delays a bounded share of the calls.
	failureAvoidance = 250 * time.Millisecond
	avoidanceFactor  = 4
	maxAvoidance     = 2 * time.Second

	// A peer whose recent calls exceed the mean latency by slowPeerPercent is
	// avoided for slowPeerAvoidance, and then measured again.
	slowPeerPercent   = 60
	slowPeerAvoidance = 100 * time.Millisecond

	latencySampleWeight = 32
	excessSampleWeight  = 8
)

// peerSet tracks the responsiveness of the nodes that serve one kind of call.
type peerSet struct {
	meanLatency atomic.Int64 // exponentially weighted, in nanoseconds

	mu    sync.Mutex
	peers map[string]*peer // by address
}

type peer struct {
	pendingCount int
	// lastProgress is the time of the last reply, or of the first call since.
	lastProgress time.Time
	avoidUntil   time.Time
	// excessLatency is the exponentially weighted difference from the mean latency.
	excessLatency time.Duration
}

func (s *peerSet) getMeanLatency() time.Duration { return time.Duration(s.meanLatency.Load()) }

func (s *peerSet) getHedgeDelay() time.Duration {
	return min(max(hedgeFactor*s.getMeanLatency(), minHedgeDelay), maxHedgeDelay)
}

func (s *peerSet) getPeerLocked(address string) *peer {
	if s.peers == nil {
		s.peers = map[string]*peer{}
	}
	p := s.peers[address]
	if p == nil {
		p = &peer{}
		s.peers[address] = p
	}
	return p
}

// isSuspect reports whether address has recently failed, been slow, or stopped answering.
func (s *peerSet) isSuspect(address string, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.getPeerLocked(address)
	return now.Before(p.avoidUntil) || (p.pendingCount > 0 && now.Sub(p.lastProgress) >= s.getHedgeDelay())
}

func (s *peerSet) recordFailure(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.getPeerLocked(address).avoidUntil = time.Now().Add(failureAvoidance)
}

// callTimer measures one call of ordinary size. Its zero value measures nothing.
type callTimer struct {
	set   *peerSet
	peer  *peer
	start time.Time
}

func (s *peerSet) startTimer(address string) callTimer {
	s.mu.Lock()
	defer s.mu.Unlock()
	timer := callTimer{s, s.getPeerLocked(address), time.Now()}
	if timer.peer.pendingCount++; timer.peer.pendingCount == 1 {
		timer.peer.lastProgress = timer.start
	}
	return timer
}

func (t callTimer) stop(callErr error) {
	if t.set == nil {
		return
	}
	now := time.Now()
	latency, hedgeDelay := now.Sub(t.start), t.set.getHedgeDelay()
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	t.peer.pendingCount--
	t.peer.lastProgress = now
	if latency > hedgeDelay {
		t.peer.avoidUntil = now.Add(min(avoidanceFactor*(latency-hedgeDelay), maxAvoidance))
	}
	if callErr != nil {
		return
	}
	// The cap keeps one stalled peer from raising the hedge delay for all.
	meanLatency := t.set.getMeanLatency()
	excess := min(latency, hedgeDelay) - meanLatency
	t.set.meanLatency.Add(int64(excess) / latencySampleWeight)
	t.peer.excessLatency += (excess - t.peer.excessLatency) / excessSampleWeight
	if t.peer.excessLatency > max(meanLatency*slowPeerPercent/100, minTick) && now.After(t.peer.avoidUntil) {
		t.peer.excessLatency, t.peer.avoidUntil = 0, now.Add(slowPeerAvoidance)
	}
}
