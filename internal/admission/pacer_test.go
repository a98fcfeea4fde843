package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// sharedResource stands for whatever all nodes' calls queue at. It serves them in order.
type sharedResource struct {
	mutex    sync.Mutex
	idleTime time.Time
}

func (r *sharedResource) use(duration time.Duration) {
	r.mutex.Lock()
	r.idleTime = time.Now().Add(max(time.Until(r.idleTime), 0) + duration)
	delay := time.Until(r.idleTime)
	r.mutex.Unlock()
	time.Sleep(delay)
}

// simulatedCluster has API nodes that share one resource, in simulated time.
type simulatedCluster struct {
	gates    []*Gate
	resource sharedResource
	running  sync.WaitGroup
	// bulkTime is the time for which bulk calls have used the resource.
	bulkTime atomic.Int64
}

func startCluster(t *testing.T, nodeCount int) *simulatedCluster {
	cluster := &simulatedCluster{}
	store := kvtest.NewModel()
	for range nodeCount {
		cluster.gates = append(cluster.gates, startGate(t, Config{Store: store}))
	}
	return cluster
}

// startBulkCalls keeps 50 calls of 2 ms open on each of gates.
func (c *simulatedCluster) startBulkCalls(gates []*Gate, duration time.Duration) {
	const workTime = 2 * time.Millisecond
	for _, gate := range gates {
		repeatUntil(&c.running, time.Now().Add(duration), 50, func() {
			_ = runCall(gate, Caller{}, func(ctx context.Context) error {
				err := Prepay(ctx, mebibyte)
				if err == nil {
					c.resource.use(workTime)
					c.bulkTime.Add(int64(workTime))
				}
				return err
			})
		})
	}
}

// measureSmallCalls sends 500 calls a second, of 3 to 6 ms when the resource is idle, and returns their p99.
func (c *simulatedCluster) measureSmallCalls(t *testing.T, gates []*Gate, duration time.Duration) time.Duration {
	random, latencies := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, duration/(2*time.Millisecond))
	var running sync.WaitGroup
	for i := range latencies {
		networkTime := 3*time.Millisecond + time.Duration(random.Int64N(int64(3*time.Millisecond)))
		running.Go(func() {
			start := time.Now()
			if err := runCall(gates[i%len(gates)], Caller{}, func(context.Context) error {
				c.resource.use(100 * time.Microsecond)
				time.Sleep(networkTime)
				return nil
			}); err != nil {
				t.Errorf("a small call was refused: %v", err)
			}
			latencies[i] = time.Since(start)
		})
		time.Sleep(2 * time.Millisecond)
	}
	running.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func TestBulkCallsKeepSmallOnesWithinTwiceTheirQuietLatency(t *testing.T) {
	for _, test := range []struct {
		// Small calls go to the first smallNodeCount nodes, and bulk calls to the last bulkNodeCount.
		nodeCount, smallNodeCount, bulkNodeCount int
		hasQuietStart                            bool
	}{{1, 1, 1, true}, {1, 1, 1, false}, {4, 4, 4, true}, {4, 4, 4, false}, {2, 1, 1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const quietP99, duration = 6 * time.Millisecond, time.Minute
				cluster := startCluster(t, test.nodeCount)
				smallGates := cluster.gates[:test.smallNodeCount]
				if test.hasQuietStart {
					cluster.measureSmallCalls(t, smallGates, 3*time.Second)
				}
				cluster.startBulkCalls(cluster.gates[test.nodeCount-test.bulkNodeCount:], 2*duration)
				cluster.measureSmallCalls(t, smallGates, duration) // A baseline that rises would have done so.
				cluster.bulkTime.Store(0)
				p99 := cluster.measureSmallCalls(t, smallGates, duration)
				cluster.running.Wait()
				bulkShare := float64(cluster.bulkTime.Load()) / float64(duration)
				t.Logf("p99 is %v, and bulk calls have %.0f%% of the resource", p99, 100*bulkShare)
				if p99 > 2*quietP99 || bulkShare < 0.2 {
					t.Errorf("expected a p99 of at most %v and a share of at least 20%%", 2*quietP99)
				}
			})
		})
	}
}

func TestBulkCallsAloneAreNotPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		cluster := startCluster(t, 2)
		cluster.startBulkCalls(cluster.gates, duration)
		cluster.running.Wait()
		if used := time.Duration(cluster.bulkTime.Load()); used < duration {
			t.Errorf("bulk calls used the resource for %v of %v", used, duration)
		}
	})
}

func isPaced(gate *Gate) bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.rates != newUnlimitedRates()
}

func TestPacingEndsSoonAfterTheLastSmallCall(t *testing.T) {
	for smallNodeCount, maxDelay := range map[int]time.Duration{3: 140 * time.Millisecond, 1: reportInterval + 2*controlInterval} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, 3)
			cluster.measureSmallCalls(t, cluster.gates[:smallNodeCount], time.Second)
			cluster.startBulkCalls(cluster.gates[1:], 12*time.Second)
			cluster.measureSmallCalls(t, cluster.gates[:smallNodeCount], 10*time.Second)
			laminatest.RequireEqual(t, "pacing beside small calls", isPaced(cluster.gates[2]), true)
			time.Sleep(maxDelay)
			if slices.ContainsFunc(cluster.gates[1:], isPaced) {
				t.Errorf("a node is paced %v after the last small call of %d nodes", maxDelay, smallNodeCount)
			}
			cluster.running.Wait()
		})
	}
}

func TestPacingContinuesThroughStallsAndRegularGaps(t *testing.T) {
	for _, test := range []struct{ callDuration, gap time.Duration }{{150 * time.Millisecond, 0}, {time.Millisecond, 150 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			gate := startGate(t, Config{})
			for burstIndex := range 20 {
				var running sync.WaitGroup
				for range 10 {
					running.Go(func() { _ = runCall(gate, Caller{}, spendFor(1, test.callDuration)) })
				}
				running.Wait()
				time.Sleep(test.gap)
				if burstIndex > 0 && !isPaced(gate) {
					t.Fatalf("%+v: pacing ended after burst %d", test, burstIndex)
				}
			}
		})
	}
}

func TestBackgroundWorkIsPacedButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		gate.setRates(newRates(congestedRate, congestedRate))
		go func() { // as Run does
			for range 200 {
				time.Sleep(controlInterval)
				gate.setRates(newRates(congestedRate, congestedRate))
			}
		}()
		start := time.Now()
		for range 3 {
			if err := Pace(WithGate(t.Context(), gate), 5*congestedRate); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed < 9*time.Second || elapsed > 11*time.Second {
			t.Errorf("the third batch of 5 s started after %v", elapsed)
		}
		time.Sleep(200 * controlInterval)
	})
}

func TestSequentialClientIsNeverRefusedAndSoonUnpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := startGate(t, Config{})
		for range 200 {
			laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(1, 5*time.Millisecond)))
		}
		start := time.Now()
		for range 10 {
			laminatest.RequireNoError(t, runCall(gate, Caller{}, spendFor(100*mebibyte, 0)))
		}
		if elapsed := time.Since(start); elapsed > 5*controlInterval {
			t.Errorf("the bulk calls waited %v on a node with no other call", elapsed)
		}
	})
}

func TestOnlyCongestionSlowsJobs(t *testing.T) {
	pacer := newPacer(2)
	for _, step := range []struct {
		latency                           time.Duration
		isCongested                       bool
		expectedCallRate, expectedJobRate float64
	}{
		{time.Millisecond, false, initialCallRate, jobRate},
		{20 * time.Millisecond, false, minCallRate, jobRate},
		{20 * time.Millisecond, true, congestedRate, congestedRate},
	} {
		var actual rates
		for range 10 {
			actual, _ = pacer.update(observation{latencySample: latencySample{100, 100 * step.latency}, isCongested: step.isCongested})
		}
		laminatest.RequireEqual(t, fmt.Sprintf("rates for %+v", step), actual, newRates(step.expectedCallRate, step.expectedJobRate))
	}
}

func TestLoadYieldsToSlowSmallCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, workTime = 10 * time.Second, 10 * time.Millisecond
		cluster := startCluster(t, 1)
		cluster.measureSmallCalls(t, cluster.gates, time.Second)
		repeatUntil(&cluster.running, time.Now().Add(duration), 4, func() {
			_ = PaceLoad(WithGate(t.Context(), cluster.gates[0]), mebibyte)
			cluster.resource.use(workTime)
			cluster.bulkTime.Add(int64(workTime))
		})
		cluster.measureSmallCalls(t, cluster.gates, duration)
		cluster.running.Wait()
		if usedTime := time.Duration(cluster.bulkTime.Load()); usedTime < duration/20 || usedTime > duration/3 {
			t.Errorf("the load used the resource for %v of %v, expected a twentieth to a third", usedTime, duration)
		}
	})
}

func TestPartialSampleLowersTheRateOnceItsDelayMakesAFullSampleSlow(t *testing.T) {
	const baseline, callCount = 5 * time.Millisecond, minSampleCount / 4
	// The threshold is 6.5 ms, which a full sample exceeds if a quarter of its calls take over 11 ms.
	for latency, isExpectedSlow := range map[time.Duration]bool{10 * time.Millisecond: false, 12 * time.Millisecond: true} {
		pacer := newPacer(2)
		pacer.update(observation{latencySample: latencySample{minSampleCount, minSampleCount * baseline}})
		actual, _ := pacer.update(observation{latencySample: latencySample{callCount, callCount * latency}})
		laminatest.RequireEqual(t, fmt.Sprintf("rate reduction at %v", latency), actual[classLarge] < initialCallRate, isExpectedSlow)
	}
}

func TestRateDoesNotGrowWhileAPartialSampleExceedsTheThreshold(t *testing.T) {
	const baseline, callCount = 5 * time.Millisecond, minSampleCount / 4
	for latency, expectedRate := range map[time.Duration]float64{6 * time.Millisecond: initialCallRate * rateGrowth, 7 * time.Millisecond: initialCallRate} {
		pacer := newPacer(2)
		pacer.update(observation{latencySample: latencySample{minSampleCount, minSampleCount * baseline}})
		actual, _ := pacer.update(observation{latencySample: latencySample{callCount, callCount * latency}, bulkUse: bulkUse{wasUsed: true, wasPaced: true}})
		laminatest.RequireEqual(t, fmt.Sprintf("rate at %v", latency), actual[classLarge], expectedRate)
	}
}

func TestPartialSampleOfStoppedSmallCallsDoesNotSuspendGrowth(t *testing.T) {
	const baseline = 5 * time.Millisecond
	pacer := newPacer(2)
	pacer.update(observation{latencySample: latencySample{minSampleCount, minSampleCount * baseline}})
	pacer.update(observation{latencySample: latencySample{1, 2 * baseline}})
	var actual rates
	for i := range 200 {
		actual, _ = pacer.update(observation{
			hasStopped: true, bulkUse: bulkUse{wasUsed: true, wasPaced: true}, peers: load{HasSmallCalls: true, IsSlow: i < 10},
		})
	}
	laminatest.RequireEqual(t, "rate after the peers' latency has recovered", actual[classLarge], maxReportedCallRate)
}
