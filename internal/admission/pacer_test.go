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

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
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

// queuedStore makes point reads wait at the resource.
type queuedStore struct {
	kv.Store
	resource *sharedResource
}

func (s *queuedStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	s.resource.use(100 * time.Microsecond)
	time.Sleep(3 * time.Millisecond)
	return s.Store.Get(ctx, version, keys)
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
	store := &queuedStore{kvtest.NewModel(), &cluster.resource}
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

func TestBackgroundWorkIsPacedButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		gate.setRate(minRate)
		go func() { // as Run does
			for range 200 {
				time.Sleep(controlInterval)
				gate.setRate(minRate)
			}
		}()
		start := time.Now()
		for range 3 {
			if err := Pace(WithGate(t.Context(), gate), 5*minRate); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed < 9*time.Second || elapsed > 11*time.Second {
			t.Errorf("the third batch of 5 s started after %v", elapsed)
		}
		time.Sleep(200 * controlInterval)
	})
}
