// Package bench runs the payment workloads against a cluster and checks every answer.
//
// Apart from IngestHistory, it uses only the DynamoDB and DynamoDB Streams protocols. A run creates and
// loads the tables (tables.go), sends calls in an open loop (driver.go, writes.go,
// reads.go) while it consumes both streams (consumer.go, chain.go), then scans the
// tables and indexes and compares them with what was acknowledged (audit.go).
// Memory does not grow with the number of payments. Several generator processes
// share a run through a table on the cluster (coordinator.go).
//
// # Resources of a generator
//
// A generator uses 2 threads plus 1 per 12,000 calls a second, unless
// GOMAXPROCS is set.
//
// Before the load, a generator opens as many connections as its highest rate
// needs at a latency of 50 ms, and keeps them open. A call's attempt timeout
// applies to its wait for one, and again to the request.
//
// After four large pages in a row, a stream consumer reads up to six
// consecutive intervals of its shard's sequence numbers at once.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/arrival"
)

// Workload names a variant of the payment workload.
type Workload string

// The payment workloads; docs/develop/benchmark.md describes them.
const (
	Peak              Workload = "peak"
	Uniform           Workload = "uniform"
	TokenOnly         Workload = "token-only"
	HotAccount        Workload = "hot-account"
	HotProjected      Workload = "hot-projected"
	HotOrdinary       Workload = "hot-ordinary"
	LargeItems        Workload = "large-items"
	HighVarietyStatus Workload = "high-variety-status"
	Writes            Workload = "writes"
	PartiQLWrites     Workload = "partiql-writes"
	FeeShards         Workload = "fee-shards"
	FeeShardsEdited   Workload = "fee-shards-edited"
	FeeShardsChecked  Workload = "fee-shards-checked"
	FeeShardsNested   Workload = "fee-shards-nested"
	Wallets           Workload = "wallets"
	WalletsTotals     Workload = "wallets-totals"
	WalletsIndexed    Workload = "wallets-indexed"
	Transfers         Workload = "transfers"
	Ledger            Workload = "ledger"
)

// Workloads lists every payment workload.
var Workloads = []Workload{
	Peak, Uniform, TokenOnly, HotAccount, HotProjected, HotOrdinary, LargeItems, HighVarietyStatus, Writes, PartiQLWrites,
	FeeShards, FeeShardsEdited, FeeShardsChecked, FeeShardsNested, Wallets, WalletsTotals, WalletsIndexed, Transfers, Ledger,
}

// hasHotAccount reports whether every payment credits or debits one account.
func (w Workload) hasHotAccount() bool {
	return w == HotAccount || w == HotProjected || w == HotOrdinary || w == Ledger
}

// hasReads reports whether the GetItem and Query calls of arrivalMix are sent.
func (w Workload) hasReads() bool { return w != Writes && w != PartiQLWrites && w != Transfers }

// Step is a period of constant offered load.
type Step struct {
	Rate     float64 // calls per second, over all generators
	Duration time.Duration
}

// ParseStep parses RATE:DURATION, such as 5000:30s.
func ParseStep(text string) (Step, error) {
	rateText, durationText, _ := strings.Cut(strings.TrimSpace(text), ":")
	rate, rateErr := strconv.ParseFloat(rateText, 64)
	duration, durationErr := time.ParseDuration(durationText)
	if rateErr != nil || durationErr != nil {
		return Step{}, fmt.Errorf("schedule step %q must have the form RATE:DURATION, such as 5000:30s", text)
	}
	return Step{rate, duration}, nil
}

// Plan is the part of the configuration on which all generators of a run must agree.
type Plan struct {
	Workload      Workload
	AccountCount  int64
	HistoryCount  int64 // settled payments that are loaded first
	Steps         []Step
	Warmup        time.Duration // precedes Steps; checked but not measured
	SettleDelay   time.Duration
	Seed          uint64 // 0 selects a random seed
	TablePrefix   string
	ReuseAccounts bool
	// ReuseHistory keeps the payments table. The final checks then read only the run's own payments and a sample.
	ReuseHistory   bool
	Timeline       bool
	GeneratorCount int
}

// Config configures one generator process.
type Config struct {
	Plan
	GeneratorIndex int
	RunID          string // identifies a run with several generators
	MaxInFlight    int
	AttemptTimeout time.Duration
	Gates          string // a key of gateProfiles
	NodesFile      string // optional nodes.json of a cluster on this machine
	// Timer waits for the arrivals of the open loop.
	Timer arrival.Timer
	// OnMeasured, if set, receives the merged figures on generator 0 before the final
	// checks run. That report has no data size, and counts no violation yet.
	OnMeasured func(*Report) error
	// RunBeside, if set, runs during the workload, which began its warm-up at start.
	RunBeside func(ctx context.Context, start time.Time) error
}

// NewConfig returns the default configuration.
func NewConfig() Config {
	return Config{
		Plan: Plan{
			Workload:       Peak,
			AccountCount:   100_000,
			Steps:          []Step{{Rate: 5000, Duration: time.Minute}},
			Warmup:         5 * time.Second,
			SettleDelay:    2 * time.Second,
			TablePrefix:    "lamina-bench",
			GeneratorCount: 1,
		},
		MaxInFlight:    4096,
		AttemptTimeout: 2 * time.Second,
		Gates:          "one-machine",
	}
}

func (c *Config) validate() error {
	for _, step := range c.Steps {
		if !(step.Rate >= 1) || math.IsInf(step.Rate, 0) || step.Duration <= 0 {
			return fmt.Errorf("the rate must be at least 1 and the duration positive, got rate %g and duration %s", step.Rate, step.Duration)
		}
	}
	_, knownGates := gateProfiles[c.Gates]
	switch {
	case !slices.Contains(Workloads, c.Workload):
		return fmt.Errorf("--workload must be breadth, bulk or one of %v, got %q", Workloads, c.Workload)
	case len(c.Steps) == 0:
		return errors.New("--schedule needs at least one step")
	case c.AccountCount < 2*accountsPerMerchant:
		return fmt.Errorf("--accounts must be at least %d, got %d", 2*accountsPerMerchant, c.AccountCount)
	case c.countOfferedCalls()/float64(c.AccountCount) > maxCallsPerAccount:
		return fmt.Errorf("%.0f calls would exhaust the balances of %d accounts; raise --accounts", c.countOfferedCalls(), c.AccountCount)
	case c.HistoryCount < 0 || c.HistoryCount > maxHistoryCount:
		return fmt.Errorf("--history must be between 0 and %d, got %d", maxHistoryCount, c.HistoryCount)
	case c.ReuseHistory && (c.HistoryCount == 0 || c.Workload == LargeItems || c.Workload == HighVarietyStatus):
		return fmt.Errorf("a history that is ingested or reused needs --history, and a workload other than %s and %s", LargeItems, HighVarietyStatus)
	case c.Warmup < 0 || c.SettleDelay < 0:
		return errors.New("--warmup and --settle-delay must not be negative")
	case c.GeneratorIndex < 0 || c.GeneratorIndex >= c.GeneratorCount:
		return fmt.Errorf("--generator-index must be at least 0 and below --generator-count %d, got %d", c.GeneratorCount, c.GeneratorIndex)
	case c.GeneratorCount > 1 && c.RunID == "":
		return errors.New("--generator-count above 1 needs --run-id, the same for all generators and new for each run")
	case c.MaxInFlight < 1 || c.AttemptTimeout <= 0:
		return errors.New("--max-in-flight and --attempt-timeout must be positive")
	case !knownGates:
		return fmt.Errorf("--gates must be one-machine or many-machines, got %q", c.Gates)
	}
	return nil
}

func (p *Plan) listTableNames() [tableCount]string {
	return [tableCount]string{p.TablePrefix + "-accounts", p.TablePrefix + "-payments"}
}

// listPeriods returns the warm-up, which is period 0, followed by the steps.
func (p *Plan) listPeriods() []Step {
	return append([]Step{{p.Steps[0].Rate, p.Warmup}}, p.Steps...)
}

// listPeriodEnds returns the run time at which each period ends.
func (p *Plan) listPeriodEnds() []time.Duration {
	var ends []time.Duration
	var end time.Duration
	for _, period := range p.listPeriods() {
		end += period.Duration
		ends = append(ends, end)
	}
	return ends
}

// countOfferedCalls returns the expected number of calls after the warm-up.
func (p *Plan) countOfferedCalls() float64 {
	var total float64
	for _, step := range p.Steps {
		total += step.Rate * step.Duration.Seconds()
	}
	return total
}

func (p *Plan) findPeakRate() float64 {
	var peakRate float64
	for _, step := range p.Steps {
		peakRate = max(peakRate, step.Rate)
	}
	return peakRate
}

// EstimateThreadCount returns a GOMAXPROCS that leaves a generator about half idle at its
// peak rate. With many more threads, waking them costs a third of the generator's CPU time.
func (p *Plan) EstimateThreadCount() int {
	const callsPerThreadSecond = 12_000
	return 2 + int(p.findPeakRate()/float64(max(p.GeneratorCount, 1))/callsPerThreadSecond)
}
