package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// sharedResource is a core or a storage node. It serves its users in order.
type sharedResource struct {
	mutex    sync.Mutex
	idleTime time.Time
	queues   ReadQueues
}

func (r *sharedResource) getQueues() ReadQueues {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queues
}

// useFor returns how long the use has waited.
func (r *sharedResource) useFor(duration time.Duration) time.Duration {
	r.mutex.Lock()
	delay := max(time.Until(r.idleTime), 0)
	r.idleTime = time.Now().Add(delay + duration)
	r.mutex.Unlock()
	time.Sleep(delay + duration)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queues.MessageCount++
	r.queues.TotalWait += delay
	return delay
}

func (r *sharedResource) measureDelay(_ context.Context, interval time.Duration) time.Duration {
	time.Sleep(interval)
	return r.useFor(0)
}

// sharedNode is a Gate whose calls and jobs use one sharedResource.
type sharedNode struct {
	gate     *Gate
	resource *sharedResource
	running  sync.WaitGroup
	// batchTime is the time for which batch work has used the resource.
	batchTime atomic.Int64
}

func startSharedNode(t *testing.T) *sharedNode {
	resource := new(sharedResource)
	return &sharedNode{resource: resource, gate: startGate(t, Config{MeasureCPUDelay: resource.measureDelay})}
}

const pageCost, pageTime = mebibyte, 2 * time.Millisecond

func (n *sharedNode) processPage() {
	n.resource.useFor(pageTime)
	n.batchTime.Add(int64(pageTime))
}

func (n *sharedNode) scanPage(caller Caller) error {
	return runOperation(n.gate, caller, KindBatch, func(ctx context.Context) error {
		err := Prepay(ctx, pageCost)
		if err == nil {
			n.processPage()
		}
		return err
	})
}

// startPayments sends 500 calls a second, each of which uses the resource for 0.1 ms and then waits for latency.
func (n *sharedNode) startPayments(duration time.Duration, cost int, latency func() time.Duration) *callSeries {
	payments := new(callSeries)
	payments.startCalls(&n.running, 500, duration, func() error {
		return runOperation(n.gate, Caller{}, KindWrite, func(ctx context.Context) error {
			n.resource.useFor(100 * time.Microsecond)
			return spendFor(cost, latency())(ctx)
		})
	})
	return payments
}

func getNoLatency() time.Duration { return 0 }

// Without a limit, a payment would wait 100 ms behind the pages of the 50 workers.
func TestBatchWorkYieldsToPaymentsAndUsesMostOfTheRest(t *testing.T) {
	for name, runStep := range map[string]func(context.Context, *sharedNode){
		"scans":        func(_ context.Context, n *sharedNode) { _ = n.scanPage(Caller{}) },
		"low priority": func(_ context.Context, n *sharedNode) { _ = n.scanPage(Caller{Priority: PriorityLow}) },
		"jobs":         func(ctx context.Context, n *sharedNode) { _ = Pace(ctx, pageCost); n.processPage() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const warmup, duration = 2 * time.Second, 5 * time.Second
				node := startSharedNode(t)
				node.startPayments(warmup, slotCost, getNoLatency)
				repeatUntil(&node.running, time.Now().Add(warmup+duration), 50, func() {
					runStep(WithGate(t.Context(), node.gate), node)
				})
				time.Sleep(warmup)
				node.batchTime.Store(0)
				payments := node.startPayments(duration, slotCost, getNoLatency)
				time.Sleep(duration)
				batchTime := time.Duration(node.batchTime.Load())
				node.running.Wait()
				payments.requireServed(t, 20*time.Millisecond)
				if batchTime < duration/2 {
					t.Errorf("batch work used the resource for %v of %v, expected half", batchTime, duration)
				}
			})
		})
	}
}

const quietP99 = 6 * time.Millisecond

// newNetworkLatency returns a source of latencies of 3 ms to quietP99.
func newNetworkLatency() func() time.Duration {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		return quietP99/2 + time.Duration(random.Int64N(int64(quietP99/2)))
	}
}

// With a quiet start, the measured payments include those beside the first pages.
func TestBatchWorkKeepsPaymentsWithinTwiceTheirQuietLatency(t *testing.T) {
	for _, hasQuietStart := range []bool{true, false} {
		t.Run(fmt.Sprint("hasQuietStart=", hasQuietStart), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const warmup, duration = time.Second, 4 * time.Second
				node, latency := startSharedNode(t), newNetworkLatency()
				node.startPayments(warmup, slotCost, latency)
				end := time.Now().Add(warmup + duration)
				if hasQuietStart {
					time.Sleep(warmup)
				}
				repeatUntil(&node.running, end, 50, func() { _ = node.scanPage(Caller{}) })
				time.Sleep(time.Until(end) - duration)
				node.batchTime.Store(0)
				payments := node.startPayments(duration, slotCost, latency)
				node.running.Wait()
				payments.requireServed(t, 2*quietP99)
				if batchTime := time.Duration(node.batchTime.Load()); batchTime < duration/2 {
					t.Errorf("batch work used the resource for %v of %v, expected half", batchTime, duration)
				}
			})
		})
	}
}

func TestNodeWithOnlyBatchWorkYieldsToThePaymentsOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * time.Second
		resource := new(sharedResource)
		store, config := kvtest.NewModel(), Config{GetReadQueues: resource.getQueues}
		batchNode := &sharedNode{resource: resource, gate: startGateOnStore(t, config, store)}
		paymentNode := &sharedNode{resource: resource, gate: startGateOnStore(t, config, store)}
		paymentNode.startPayments(duration, slotCost, newNetworkLatency())
		repeatUntil(&batchNode.running, time.Now().Add(2*duration), 50, func() { _ = batchNode.scanPage(Caller{}) })
		time.Sleep(duration)
		payments := paymentNode.startPayments(duration, slotCost, newNetworkLatency())
		paymentNode.running.Wait()
		batchNode.running.Wait()
		payments.requireServed(t, 2*quietP99)
		if batchTime := time.Duration(batchNode.batchTime.Load()); batchTime < duration {
			t.Errorf("batch work used the resource for %v of %v, expected half", batchTime, 2*duration)
		}
	})
}

func TestBatchWorkYieldsOnlyTheStoreToAnotherNodeAndOnlyWhileItHasPayments(t *testing.T) {
	for name, test := range map[string]struct {
		isStoreShared bool
		startDelay    time.Duration
	}{
		"its own CPU is busy":     {false, time.Second},
		"the payments have ended": {true, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, batchNode := kvtest.NewModel(), &sharedNode{resource: new(sharedResource)}
				config := Config{MeasureCPUDelay: batchNode.resource.measureDelay}
				if test.isStoreShared {
					config = Config{GetReadQueues: batchNode.resource.getQueues}
				}
				batchNode.gate = startGateOnStore(t, config, store)
				paymentNode := &sharedNode{resource: new(sharedResource), gate: startGateOnStore(t, Config{}, store)}
				paymentNode.startPayments(4*time.Second, slotCost, getNoLatency)
				time.Sleep(test.startDelay)
				start, scanPage := time.Now(), func() { _ = batchNode.scanPage(Caller{}) }
				repeatUntil(&batchNode.running, start.Add(2*time.Second), 50, scanPage)
				batchNode.running.Wait()
				if batchTime := time.Duration(batchNode.batchTime.Load()); batchTime < time.Since(start)*95/100 {
					t.Errorf("batch work used the resource for %v of %v, expected all", batchTime, time.Since(start))
				}
				paymentNode.running.Wait()
			})
		})
	}
}

func TestBatchWorkYieldsToAQueueAtTheStorageNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const warmup, duration = 2 * time.Second, 3 * time.Second
		node := &sharedNode{resource: new(sharedResource)}
		node.gate = startGate(t, Config{GetReadQueues: node.resource.getQueues})
		node.startPayments(warmup, slotCost, getNoLatency)
		repeatUntil(&node.running, time.Now().Add(warmup+duration), 50, func() { _ = node.scanPage(Caller{}) })
		time.Sleep(warmup)
		payments := node.startPayments(duration, slotCost, getNoLatency)
		node.running.Wait()
		payments.requireServed(t, 20*time.Millisecond)
	})
}

func TestBatchWorkAloneIsNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, start := startSharedNode(t), time.Now()
		repeatUntil(&node.running, start.Add(2*time.Second), 50, func() {
			laminatest.RequireNoError(t, node.scanPage(Caller{}))
		})
		node.running.Wait()
		laminatest.RequireEqual(t, "busy time", time.Duration(node.batchTime.Load()), time.Since(start))
	})
}

func TestBatchWorkSoonHasNoLimitOnlyIfFrequentCallsHaveEnded(t *testing.T) {
	const frequentRate = 2 * minFrequentCallCount * int(time.Second/controlInterval)
	for name, test := range map[string]struct {
		callRate        int
		hasStalledCall  bool
		expectsTheLimit bool
	}{
		"frequent calls":              {frequentRate, false, false},
		"frequent calls, one stalled": {frequentRate, true, true},
		"rare calls":                  {20, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := startSharedNode(t)
				new(callSeries).startCalls(&node.running, test.callRate, time.Second+controlInterval/2, func() error {
					return runOperation(node.gate, Caller{}, KindWrite, spendFor(slotCost, 0))
				})
				node.running.Wait()
				if test.hasStalledCall {
					node.running.Go(func() { _ = runOperation(node.gate, Caller{}, KindWrite, spendFor(slotCost, time.Second)) })
				}
				repeatUntil(&node.running, time.Now().Add(controlInterval), 8, func() { _ = node.scanPage(Caller{}) })
				time.Sleep((silentProbeCount + 4) * probeInterval)
				node.gate.mutex.Lock()
				isLimited := node.gate.batch.isLimited()
				node.gate.mutex.Unlock()
				node.running.Wait()
				laminatest.RequireEqual(t, "whether batch work is limited", isLimited, test.expectsTheLimit)
			})
		})
	}
}

func TestRisingLatencyWithoutAQueueDelaysNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 3 * time.Second
		node, start := startSharedNode(t), time.Now()
		node.startPayments(duration, slotCost, func() time.Duration { return time.Since(start) / 30 })
		var scans callSeries
		scans.startCalls(&node.running, 1000, duration, func() error {
			return runOperation(node.gate, Caller{}, KindBatch, spendFor(pageCost, 0))
		})
		node.running.Wait()
		scans.requireServed(t, 0)
	})
}

func TestInteractiveCallsAreNotLimitedAtAnyModerateCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := startCongestedGate(t, callTimeout)
		laminatest.RequireNoError(t, runCall(gate, Caller{}, func(ctx context.Context) error {
			// Its debt must delay no moderate call.
			return errors.Join(Spend(ctx, 2*SmallCallCost), Prepay(ctx, 32*mebibyte))
		}))
		start, high := time.Now(), Caller{Priority: PriorityHigh}
		for range 100 {
			laminatest.RequireNoError(t, runOperation(gate, Caller{}, KindRead, spendFor(maxModerateCost, 0)))
			laminatest.RequireNoError(t, runOperation(gate, Caller{}, KindWrite, spendFor(maxModerateCost, 0)))
			laminatest.RequireNoError(t, runOperation(gate, high, KindBatch, spendFor(mebibyte, 0)))
		}
		laminatest.RequireEqual(t, "wait", time.Since(start), 0)
	})
}

func TestLimitEndsSoonAfterTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSharedNode(t)
		node.startPayments(5*time.Second, slotCost, getNoLatency)
		repeatUntil(&node.running, time.Now().Add(time.Second), 50, func() { _ = node.scanPage(Caller{}) })
		isLimitedAfter := func(duration time.Duration) bool {
			time.Sleep(duration)
			node.gate.mutex.Lock()
			defer node.gate.mutex.Unlock()
			return node.gate.batch.isLimited()
		}
		laminatest.RequireEqual(t, "isLimited beside the scans", isLimitedAfter(time.Second), true)
		laminatest.RequireEqual(t, "isLimited after them", isLimitedAfter(3*time.Second), false)
		node.running.Wait()
	})
}

func TestCongestedNodeDividesTheMinimumRateAmongFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		gate, end := startCongestedGate(t, callTimeout), time.Now().Add(duration)
		var running sync.WaitGroup
		var costs [3]atomic.Int64
		startFlow := func(index, workerCount, cost int, runStep func(cost int) error) {
			repeatUntil(&running, end, workerCount, func() {
				if runStep(cost) == nil && time.Now().Before(end) {
					costs[index].Add(int64(cost))
				}
			})
		}
		scanAs := func(accessKeyID string) func(int) error {
			return func(cost int) error {
				return runOperation(gate, Caller{AccessKeyID: accessKeyID}, KindBatch, spendFor(cost, 0))
			}
		}
		startFlow(0, 50, mebibyte, scanAs("many"))
		startFlow(1, 1, 2*SmallCallCost, scanAs("serial"))
		startFlow(2, 2, mebibyte/2, func(cost int) error { return Pace(WithGate(t.Context(), gate), cost) })
		running.Wait()
		expected := congestedShare * minBatchRate * duration.Seconds() / 3
		for index := range costs {
			if actual := float64(costs[index].Load()); actual < 0.9*expected || actual > 1.1*expected {
				t.Errorf("flow %d started a cost of %.0f, expected %.0f", index, actual, expected)
			}
		}
	})
}

func TestMinimumRateFollowsTheInteractiveCalls(t *testing.T) {
	var share batchShare
	share.initialize(callTimeout, 1)
	for range 200 {
		share.updateRate(probe{elapsed: time.Second, cpuDelay: maxResourceDelay, interactiveCost: 400 * mebibyte})
	}
	laminatest.RequireEqual(t, "rate in MiB", int(share.rate/mebibyte+0.5), 116)
}

func TestCallWithALimitedDelayPassesItsFlowsDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := startCongestedGate(t, callTimeout)
		for priority, isExpectedToPass := range map[Priority]bool{PriorityNormal: true, PriorityLow: false} {
			laminatest.RequireNoError(t, runCall(gate, Caller{Priority: priority}, spendFor(32*mebibyte, 0)))
			start := time.Now()
			laminatest.RequireNoError(t, runCall(gate, Caller{Priority: priority}, func(ctx context.Context) error {
				LimitDelay(ctx, 5*time.Millisecond)
				return Prepay(ctx, mebibyte)
			}))
			laminatest.RequireEqual(t, "has passed", time.Since(start) == 5*time.Millisecond, isExpectedToPass)
		}
	})
}
