package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
)

const (
	// One call in samplePeriod also goes directly at once. The hedge delay follows only direct
	// calls, so a relay that becomes slower cannot raise it.
	samplePeriod = 64
	// Samples are rare, so each weighs more than those of a peerhealth.Tracker.
	sampleWeight = 8
	// A relayed call has twice the hops, and is hedged after hedgeFactor times the direct latency.
	hedgeFactor   = 4
	minHedgeDelay = 8 * time.Millisecond
	// In the long run about a tenth of a route's calls are hedged for being late. The
	// burst detects a failed relay, whose other calls are then hedged without the budget.
	hedgeCreditPerCall = 1
	hedgeBurst         = 64
)

// route estimates the latency of the direct calls of one method to one destination. It is safe for concurrent use.
type route struct {
	// pushCount counts the relayed pushes.
	pushCount atomic.Uint64
	// hedges keeps a slow destination from getting every call twice.
	hedges peerhealth.HedgeBudget

	mutex       sync.Mutex
	callCount   uint64
	sampleCount int
	meanLatency time.Duration
}

// countCall reports whether the next call is a sample.
func (r *route) countCall() (isSample bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.callCount++
	return r.callCount%samplePeriod == 0
}

func (r *route) addSample(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The cap keeps one stall, which makes many hedges and so many samples, from raising the hedge delay for long.
	latency = min(latency, r.getHedgeDelayLocked())
	r.sampleCount = min(r.sampleCount+1, sampleWeight)
	r.meanLatency += (latency - r.meanLatency) / time.Duration(r.sampleCount)
}

func (r *route) getHedgeDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getHedgeDelayLocked()
}

func (r *route) getHedgeDelayLocked() time.Duration {
	return min(max(hedgeFactor*r.meanLatency, minHedgeDelay), peerhealth.MaxHedgeDelay)
}
