package admission

import (
	"context"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const (
	// New connections may use a share of the node's threads, up to maxConnectionShare of what the small
	// calls leave. It falls while requests queue and the node has no spare CPU time.
	maxConnectionShare       = 0.8
	minConnectionShare       = 0.03
	connectionShareGrowth    = 1.15
	connectionShareReduction = 0.5
	// There is none if the process uses exhaustedCPUShare of its threads, or if a queue outlasts
	// maxSaturatedIntervals, as it does when other processes take the cores.
	exhaustedCPUShare     = 0.8
	maxSaturatedIntervals = 5
	// A busy event loop still has room, because its batches grow.
	busyConnectionShare = 0.2
	// Below sheddingConnectionShare the node has enough connections to keep it busy, and each further
	// one lengthens its queue. So one then counts as at least minSheddingCost.
	sheddingConnectionShare = 0.1
	minSheddingCost         = time.Millisecond

	// acceptCost is the CPU time of a connection besides its TLS handshake.
	acceptCost = 50 * time.Microsecond
	// initialHandshakeCost is that of an RSA certificate, and applies until handshakes have been measured.
	initialHandshakeCost = 1500 * time.Microsecond
	// acceptBurst is how much unused budget may be saved up.
	acceptBurst = 10 * time.Millisecond
)

// connectionBudget bounds the CPU time for new connections. A client opens a connection for
// each call that finds none idle, and a TLS handshake costs as much as 5 to 30 calls.
// Without a bound, slow calls cause handshakes, which keep the calls slow.
type connectionBudget struct {
	mutex sync.Mutex
	share float64
	// saturatedIntervalCount counts the consecutive control intervals in which requests queued for the CPU.
	saturatedIntervalCount int
	// handshakeCost is a moving average over full and resumed handshakes.
	handshakeCost time.Duration
	// costCorrection is the measured minus the estimated CPU time of the handshakes since the last accept.
	costCorrection time.Duration
	// nextAcceptTime is when the earlier connections have been paid for.
	nextAcceptTime time.Time
	// permits has an element for each handshake that is computing. The Go scheduler has no priorities,
	// so without this bound each step of a call would wait for all runnable handshakes.
	permits chan struct{}
}

func (b *connectionBudget) initialize(threadCount int, usesTLS bool) {
	b.share = maxConnectionShare
	b.permits = make(chan struct{}, max(int(maxConnectionShare*float64(threadCount)), 1))
	if usesTLS {
		b.handshakeCost = initialHandshakeCost
	}
}

// AcquireHandshakePermit waits until a handshake may compute. The caller releases the permit before it blocks.
func (g *Gate) AcquireHandshakePermit() { g.connections.permits <- struct{}{} }

// ReleaseHandshakePermit follows AcquireHandshakePermit.
func (g *Gate) ReleaseHandshakePermit() { <-g.connections.permits }

func (b *connectionBudget) adjustShare(cpu CPULoad, threadCount float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.saturatedIntervalCount++
	if !cpu.IsSaturated {
		b.saturatedIntervalCount = 0
	} else if cpu.ProcessThreadCount > exhaustedCPUShare*threadCount || b.saturatedIntervalCount > maxSaturatedIntervals {
		b.share *= connectionShareReduction
	}
	idleShare := 1 - cpu.LoopThreadCount/threadCount
	b.share = max(min(b.share*connectionShareGrowth, max(maxConnectionShare*idleShare, busyConnectionShare)), minConnectionShare)
}

// GetAcceptInterval returns the current minimum of the mean time between two new connections.
func (g *Gate) GetAcceptInterval() time.Duration {
	budget := &g.connections
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	cost := acceptCost + budget.handshakeCost
	if budget.share < sheddingConnectionShare {
		cost = max(cost, minSheddingCost)
	}
	return g.convertToIntervalLocked(cost)
}

// convertToIntervalLocked returns the time in which the budget grows by cpuTime.
func (g *Gate) convertToIntervalLocked(cpuTime time.Duration) time.Duration {
	return time.Duration(float64(cpuTime) / g.connections.share / float64(g.threadCount))
}

// applyCostCorrection charges the error of handshakeCost, which lags behind a change of the real cost.
func (g *Gate) applyCostCorrection() {
	budget := &g.connections
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.nextAcceptTime = budget.nextAcceptTime.Add(g.convertToIntervalLocked(budget.costCorrection))
	budget.costCorrection = 0
}

// WaitToAccept returns true when the node may take one more connection, or false if ctx ends
// first. Only one goroutine may call it.
func (g *Gate) WaitToAccept(ctx context.Context) bool {
	// While handshakes wait for a permit, connections stay in the listen backlog, whose age is bounded.
	g.AcquireHandshakePermit()
	g.ReleaseHandshakePermit()
	g.applyCostCorrection()
	now := time.Now()
	delay := max(g.connections.nextAcceptTime.Sub(now), -acceptBurst)
	g.connections.nextAcceptTime = now.Add(delay + g.GetAcceptInterval())
	return delay <= 0 || wait.Sleep(ctx, delay)
}

// RecordHandshake reports the CPU time of a TLS handshake.
func (g *Gate) RecordHandshake(cpuTime time.Duration) {
	budget := &g.connections
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.costCorrection += cpuTime - budget.handshakeCost
	budget.handshakeCost += (cpuTime - budget.handshakeCost) / 8
}
