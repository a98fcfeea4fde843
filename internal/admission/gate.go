package admission

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// Defaults for the zero values of Config.
const (
	DefaultMaxSmallCalls = 4096
	DefaultMaxBulkBytes  = 256 << 20
)

// Config holds a Gate's settings. Every field is optional.
type Config struct {
	// MaxSmallCalls bounds the small calls that execute at once.
	MaxSmallCalls int
	// MaxBulkBytes bounds the total cost of the running bulk calls, unsent responses included.
	MaxBulkBytes int
	// Store carries the load reports of the API nodes. Without it, the node acts as if it were alone.
	Store kv.Store
	// HasTable and HasAccessKey report whether a name still exists, and so keeps its metrics.
	HasTable     func(ctx context.Context, name string) bool
	HasAccessKey func(id string) bool
	Registerer   prometheus.Registerer
}

// Gate admits the calls of one API node. It is safe for concurrent use.
type Gate struct {
	config Config
	bulkQueue
	smallCallCount atomic.Int64
	overload       *overloadControl
	// latencies holds the small calls that finished in the current control interval.
	latencies [KindOther]latencyCounts
	limits    limitSet
	usage     usageSet
	exchange  exchange
}

// NewGate returns a Gate. It paces no call and has no cluster-wide view until Run is called.
func NewGate(config Config) *Gate {
	g := &Gate{config: config, overload: newOverloadControl(cmp.Or(config.MaxSmallCalls, DefaultMaxSmallCalls), runtime.GOMAXPROCS(0))}
	g.maxBytes, g.rate = int64(cmp.Or(config.MaxBulkBytes, DefaultMaxBulkBytes)), unlimitedRate
	if config.Registerer != nil {
		g.registerMetrics(config.Registerer)
	}
	return g
}

func (g *Gate) acquireSmallSlot() bool {
	if g.smallCallCount.Add(1) > g.overload.limit.Load() {
		g.smallCallCount.Add(-1)
		return false
	}
	return true
}

// DelayRefusal waits before a refusal is sent, if refusals alone would overload the node.
func (g *Gate) DelayRefusal() { time.Sleep(g.overload.reserveRefusal(time.Now())) }

// Run controls the Gate until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.overload.run(ctx, &g.smallCallCount) })
	tasks.Go(func() {
		for wait.Sleep(ctx, usageSweepInterval) {
			g.usage.removeEnded(ctx, &g.config)
		}
	})
	if g.config.Store != nil {
		tasks.Go(func() { g.exchange.run(ctx, g.config.Store, &g.limits) })
	}

	defer g.setRate(unlimitedRate) // Calls that are draining must not wait for a stopped pacer.
	pacer := newPacer()
	for wait.Sleep(ctx, controlInterval) {
		observed := observation{bulkUse: g.takeBulkUse(), peers: g.exchange.getPeerLoad()}
		for kind := range g.latencies {
			observed.latencies[kind] = g.latencies[kind].take()
		}
		rate, load := pacer.update(time.Now(), &observed)
		g.setRate(rate)
		g.exchange.addOwnLoad(load)
		if pacer.needsProbes {
			g.sendProbeReads(ctx, &tasks)
		}
	}
}
