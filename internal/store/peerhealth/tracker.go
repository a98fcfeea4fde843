// Package peerhealth tracks which of several equivalent nodes are likely to
// answer soon. Everything that it reports is a hint, which affects only speed.
package peerhealth

import (
	"maps"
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
	// peerRetention is how long a peer with no call is kept, at least. Its address may have gone for good.
	peerRetention = time.Hour

	latencySampleWeight = 32
	// firstRemoteHedgeDelay applies to a remote group until one of its peers has answered.
	firstRemoteHedgeDelay = 200 * time.Millisecond
	// The mean of a remote group that has had no call for maxGroupIdleTime is replaced by its next sample.
	maxGroupIdleTime = time.Second
)

// Tracker covers the nodes that serve one kind of call. Its zero value is
// ready, and it is safe for concurrent use.
//
// A peer is compared with its group, which the caller names: "" for the caller's region, or another region.
type Tracker struct {
	local group

	mutex        sync.Mutex
	peers        map[string]*peer // by address
	remoteGroups map[string]*group
}

type group struct {
	isRemote bool
	// These are in nanoseconds. meanLatency is exponentially weighted.
	meanLatency, minHedgeDelay atomic.Int64
	// callTime is the start of the last timed call. It is guarded by Tracker.mutex.
	callTime time.Time
}

func (g *group) isStale(now time.Time) bool {
	return g.isRemote && now.Sub(g.callTime) > maxGroupIdleTime
}

func (g *group) getMeanLatency() time.Duration { return time.Duration(g.meanLatency.Load()) }

func (g *group) getHedgeDelay() time.Duration {
	mean := g.getMeanLatency()
	if g.isRemote && mean == 0 {
		return firstRemoteHedgeDelay
	}
	return min(max(hedgeFactor*mean, minHedgeDelay, time.Duration(g.minHedgeDelay.Load())), MaxHedgeDelay)
}

func (t *Tracker) getGroup(name string) *group {
	if name == "" {
		return &t.local
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.remoteGroups == nil {
		t.remoteGroups = map[string]*group{}
	}
	if t.remoteGroups[name] == nil {
		t.remoteGroups[name] = &group{isRemote: true}
	}
	return t.remoteGroups[name]
}

type peer struct {
	group        *group // of the last timed call
	pendingCount int
	// lastProgress is the time of the last reply, or of the first call since, or else of the peer's first use.
	lastProgress time.Time
	slowUntil    time.Time
	failureTime  time.Time
}

// GetMeanLatency returns the recent latency of successful timed calls to the peers of group "".
func (t *Tracker) GetMeanLatency() time.Duration { return t.local.getMeanLatency() }

// GetRemoteLatency is GetMeanLatency for another group. It is 0 for group "", and before the first answer.
func (t *Tracker) GetRemoteLatency(groupName string) time.Duration {
	if groupName == "" {
		return 0
	}
	return t.getGroup(groupName).getMeanLatency()
}

// GetHedgeDelay returns the time after which a call to a peer of group "" should be repeated on another.
func (t *Tracker) GetHedgeDelay() time.Duration { return t.local.getHedgeDelay() }

// GetGroupHedgeDelay is GetHedgeDelay for any group.
func (t *Tracker) GetGroupHedgeDelay(groupName string) time.Duration {
	return t.getGroup(groupName).getHedgeDelay()
}

// NeedsSample reports whether a remote group has had no recent call. A caller
// that prefers the nearest group must call this one too, or a high mean would last.
func (t *Tracker) NeedsSample(groupName string, now time.Time) bool {
	if groupName == "" {
		return false
	}
	peerGroup := t.getGroup(groupName)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return peerGroup.isStale(now)
}

// SetMinHedgeDelay bounds GetHedgeDelay, and so the latency at which a peer of group "" becomes suspect.
func (t *Tracker) SetMinHedgeDelay(delay time.Duration) { t.local.minHedgeDelay.Store(int64(delay)) }

func (t *Tracker) getPeerLocked(address string) *peer {
	if t.peers == nil {
		t.peers = map[string]*peer{}
	}
	p := t.peers[address]
	if p == nil {
		now := time.Now()
		maps.DeleteFunc(t.peers, func(_ string, other *peer) bool {
			return other.pendingCount == 0 && min(now.Sub(other.lastProgress), now.Sub(other.failureTime)) > peerRetention
		})
		p = &peer{group: &t.local, lastProgress: now}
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
	isSilent := p.pendingCount > 0 && now.Sub(p.lastProgress) >= p.group.getHedgeDelay()
	return isSilent || now.Before(p.slowUntil) || now.Sub(p.failureTime) < failureAvoidance
}

// HasJustFailed reports whether address is suspect because of a failure.
func (t *Tracker) HasJustFailed(address string, now time.Time) bool {
	return now.Sub(t.GetFailureTime(address)) < failureAvoidance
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
	tracker      *Tracker
	group        *group
	peer         *peer
	startTime    time.Time
	replacesMean bool
	// maxRemoteLatency is the latency above which a remote call shows an outage, and not the distance.
	maxRemoteLatency time.Duration
}

// StartTimer begins a timed call to address, which is in group "".
func (t *Tracker) StartTimer(address string) CallTimer { return t.StartGroupTimer(address, "") }

// StartGroupTimer is StartTimer for a peer in any group.
func (t *Tracker) StartGroupTimer(address, groupName string) CallTimer {
	peerGroup := t.getGroup(groupName)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, maxLatency := time.Now(), max(firstRemoteHedgeDelay, hedgeFactor*peerGroup.getHedgeDelay())
	timer := CallTimer{t, peerGroup, t.getPeerLocked(address), now, peerGroup.isStale(now), maxLatency}
	timer.peer.group, peerGroup.callTime = peerGroup, now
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
	latency, hedgeDelay := now.Sub(c.startTime), c.group.getHedgeDelay()
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.peer.pendingCount--
	c.peer.lastProgress = now
	if latency > hedgeDelay {
		c.peer.slowUntil = now.Add(min(avoidanceFactor*(latency-hedgeDelay), maxAvoidance))
	}
	// After a cut between regions, a burst of late answers would raise the mean to the limit.
	if callErr == nil && (!c.group.isRemote || latency <= c.maxRemoteLatency) {
		// The cap keeps one stalled peer from raising the hedge delay for all.
		mean := c.group.getMeanLatency()
		excess := min(latency, hedgeDelay) - mean
		if !c.replacesMean && (!c.group.isRemote || mean > 0) {
			excess /= latencySampleWeight
		}
		c.group.meanLatency.Add(int64(excess))
	}
}
