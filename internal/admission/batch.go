package admission

import (
	"container/heap"
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

// Batch work runs on goroutines and in the store, where nothing orders it behind interactive calls.
// So while a resource has a queue, its flows share a rate of cost, which falls until the queue is gone.

const (
	// The work of one probeInterval starts at once, so an interactive call can wait that long behind it.
	probeInterval = 4 * time.Millisecond
	// A resource has a queue if work waits maxResourceDelay for it. A timer alone can be 1 ms late.
	maxResourceDelay = 2 * time.Millisecond
	// These factors apply once per probe, so about one probe in eight finds a queue under a steady load.
	rateGrowth    = 1.05
	rateReduction = 0.7
	// Beside interactive calls, batch work starts at initialBatchRate, which grows by initialRateGrowth
	// until a probe finds a queue. Otherwise it could start all that fits in memory before the first probe.
	initialBatchRate  = 64 << 20
	initialRateGrowth = 1.15
	// rateWeight is the weight of one probe in the moving averages of rates.
	rateWeight = 0.1
	// After idleProbeCount probes without a call of some kind, such calls have stopped.
	idleProbeCount = int(300 * time.Millisecond / probeInterval)
	// If minFrequentCallCount interactive calls have finished in the control interval before batch work
	// starts, silentProbeCount probes without one already show that they had stopped.
	minFrequentCallCount = 100
	silentProbeCount     = 4

	// Rates are costs per second. One core spends about 400 MB in that time, so maxRatePerThread is no limit.
	maxRatePerThread = 1 << 30
	// Batch work always gets minBatchRate plus minBatchShare of the interactive calls' rate, so that
	// expiry keeps up with the writes. A congested node gives it congestedShare of that.
	minBatchRate   = 16 << 20
	minBatchShare  = 0.25
	congestedShare = 0.25

	// One call delays the next of its flow by at most maxDebtShare of the request timeout, and at most
	// maxCallDebt. A wait's timeout is longer, so a client that makes one call at a time is never refused.
	maxDebtShare = 0.25
	maxCallDebt  = 1250 * time.Millisecond
)

// batchShare is the rate of batch work. bulkQueue.mutex guards it.
type batchShare struct {
	maxRate float64
	maxDebt time.Duration
	// used wakes the controller.
	used chan struct{}

	// rate is +Inf unless a recent probe has found a queue, or batch work has just started.
	rate, growth float64
	// startsLimited means that an interactive call has finished in the last control interval, or on another node.
	startsLimited atomic.Bool
	// hadFrequentCalls means that at least minFrequentCallCount have finished on this node in that interval.
	hadFrequentCalls atomic.Bool
	// remainingSilentCount counts down from silentProbeCount. It is 0 once an interactive call has finished beside the batch work.
	remainingSilentCount int
	// startedCost is what batch work has been charged since the last probe.
	startedCost float64
	// These are moving averages.
	usedRate, interactiveRate float64
	// These count the probes since the last batch work and the last interactive call.
	batchIdleCount, interactiveIdleCount int
}

// probe is the state of the resources after one probeInterval.
type probe struct {
	elapsed time.Duration
	// cpuDelay is the wait for this node's CPU, and storeDelay the mean wait of its reads at the storage nodes.
	cpuDelay, storeDelay time.Duration
	interactiveCost      int64
	peerInteractiveRate  int64
	// isCongested means that calls wait for a slot or long for the CPU, or that the store sheds load.
	isCongested bool
	// hasRunningCalls means that a call holds a slot, as interactive calls do that wait for a slow store.
	hasRunningCalls bool
}

func (s *batchShare) initialize(requestTimeout time.Duration, threadCount int) {
	s.maxRate, s.rate, s.used = float64(threadCount)*maxRatePerThread, math.Inf(1), make(chan struct{}, 1)
	s.maxDebt = min(maxCallDebt, time.Duration(maxDebtShare*float64(requestTimeout)))
	s.batchIdleCount, s.interactiveIdleCount = idleProbeCount, idleProbeCount
}

func (s *batchShare) isLimited() bool { return !math.IsInf(s.rate, 1) }

// noteBatchUse precedes the dispatch of batch work. The caller holds q.mutex.
func (q *bulkQueue) noteBatchUse() {
	s := &q.batch
	if s.batchIdleCount >= idleProbeCount && !s.isLimited() && s.startsLimited.Load() {
		s.rate, s.growth, s.interactiveIdleCount = initialBatchRate, initialRateGrowth, 0
		s.remainingSilentCount = 0
		if s.hadFrequentCalls.Load() {
			s.remainingSilentCount = silentProbeCount
		}
		q.divideRate(probeInterval)
	}
	s.batchIdleCount = 0
	select {
	case s.used <- struct{}{}:
	default:
	}
}

func (s *batchShare) updateRate(observed probe) {
	s.usedRate += rateWeight * (s.startedCost/observed.elapsed.Seconds() - s.usedRate)
	s.interactiveRate += rateWeight * (float64(observed.interactiveCost)/observed.elapsed.Seconds() - s.interactiveRate)
	s.startedCost, s.batchIdleCount, s.interactiveIdleCount = 0, s.batchIdleCount+1, s.interactiveIdleCount+1
	if observed.interactiveCost > 0 {
		s.interactiveIdleCount, s.remainingSilentCount = 0, 0
	} else if s.remainingSilentCount > 0 && !observed.hasRunningCalls {
		s.remainingSilentCount--
		if s.remainingSilentCount == 0 {
			s.interactiveIdleCount = idleProbeCount
		}
	}
	// The calls of other nodes share only the store with this node's batch work.
	hasInteractiveCalls, delay := observed.peerInteractiveRate > 0, observed.storeDelay
	if s.interactiveIdleCount < idleProbeCount {
		hasInteractiveCalls, delay = true, max(delay, observed.cpuDelay)
	}
	minRate := minBatchRate + minBatchShare*max(s.interactiveRate, float64(observed.peerInteractiveRate))
	reducedRate := rateReduction * min(s.rate, s.usedRate)
	switch {
	case observed.isCongested:
		s.rate, s.growth = max(reducedRate, congestedShare*minRate), rateGrowth
	case hasInteractiveCalls && delay >= maxResourceDelay:
		s.rate, s.growth = max(reducedRate, minRate), rateGrowth
	case hasInteractiveCalls && s.rate < s.maxRate:
		s.rate = max(s.growth*s.rate, minRate)
	default:
		s.rate = math.Inf(1)
	}
}

// controlBatchShare probes the resources while there is batch work or a limit on it, until ctx ends.
func (g *Gate) controlBatchShare(ctx context.Context) {
	for {
		select {
		case <-g.batch.used:
		case <-ctx.Done():
			return
		}
		for isActive := true; isActive && ctx.Err() == nil; {
			isActive = g.applyProbe(g.probeResources(ctx))
		}
	}
}

func (g *Gate) probeResources(ctx context.Context) (observed probe) {
	start, readQueues, earlierCost := time.Now(), g.getReadQueues(), g.interactiveCost.Load()
	if g.config.MeasureCPUDelay != nil {
		observed.cpuDelay = g.config.MeasureCPUDelay(ctx, probeInterval)
	} else {
		wait.Sleep(ctx, probeInterval)
	}
	observed.storeDelay = g.getReadQueues().getMeanWaitSince(readQueues)
	observed.peerInteractiveRate = g.peerInteractiveRate.Load()
	observed.elapsed = max(time.Since(start), probeInterval)
	observed.interactiveCost = g.interactiveCost.Load() - earlierCost
	observed.isCongested = g.isCongested.Load() || g.getStoreShare() < 1
	observed.hasRunningCalls = g.slots.takenCount.Load() > 0
	return observed
}

func (q *bulkQueue) applyProbe(observed probe) (isActive bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer q.dispatch()
	q.batch.updateRate(observed)
	if !q.batch.isLimited() {
		return q.batch.batchIdleCount < idleProbeCount
	}
	q.divideRate(observed.elapsed)
	return true
}

// divideRate divides the rate of the elapsed time equally among the flows of batch work.
func (q *bulkQueue) divideRate(elapsed time.Duration) {
	flowCount := 0
	for index := classBatch; index < classCount; index++ {
		queue := &q.classes[index]
		queue.removeIdleFlows(false)
		queue.virtualTime = max(queue.virtualTime, queue.maxStartTag)
		flowCount += len(queue.flows)
	}
	flowRate := q.batch.rate / float64(max(flowCount, 1))
	for index := classBatch; index < classCount; index++ {
		queue := &q.classes[index]
		queue.maxStartTag = queue.virtualTime + flowRate*elapsed.Seconds()
		if index != classJob {
			queue.limitDebts(flowRate * q.batch.maxDebt.Seconds())
		}
	}
}

func (q *fairQueue) limitDebts(maxDebt float64) {
	for _, limited := range q.flows {
		limited.startTag = min(limited.startTag, q.virtualTime+maxDebt)
	}
	heap.Init(&q.backlogged)
}
