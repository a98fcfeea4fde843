// Package breadth times every operation through HTTP, on small and large items
// and pages, and the rates of index backfill and TTL deletion.
//
// Each case runs alone in a closed loop, and the number of items in every read
// response is checked.
package breadth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/bench"
	"github.com/beacon-ledger/lamina/internal/bench/histogram"
	"github.com/beacon-ledger/lamina/internal/bench/usage"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	reportFormatVersion = 1
	caseTimeout         = 10 * time.Minute // in addition to CaseDuration
)

// Config configures a run.
type Config struct {
	ItemCount    int // small items; there is one large item per largeItemRatio of them
	CaseDuration time.Duration
	Concurrency  int
	Seed         uint64 // 0 selects a random seed
	TablePrefix  string
	// CasePattern selects, by name, among the cases on which no other depends.
	CasePattern string
	NodesFile   string // optional nodes.json of a cluster on this machine
}

// Report is the result of a run.
type Report struct {
	FormatVersion int    `json:"format_version"`
	Command       string `json:"command"` // set by the caller of Run
	Hardware      string `json:"generator_hardware"`
	Seed          uint64 `json:"seed"`
	Rows          []Row  `json:"cases"`
}

// Row holds the measurements of one case.
type Row struct {
	Name               string            `json:"name"`
	Concurrency        int               `json:"concurrency"`
	CallsPerSecond     float64           `json:"calls_per_second"`
	ItemsPerSecond     float64           `json:"items_per_second"`
	MegabytesPerSecond float64           `json:"megabytes_per_second"` // request and response bodies
	ServerCPUPerCall   float64           `json:"server_cpu_us_per_call,omitempty"`
	Latency            histogram.Summary `json:"latency"`
}

// transfer is what one call moved.
type transfer struct{ itemCount, byteCount int }

// benchmarkCase is one row of the report.
type benchmarkCase struct {
	name string
	// callCount is the exact number of calls; 0 repeats the call for CaseDuration.
	callCount  int
	sequential bool
	isRequired bool
	call       func(ctx context.Context, caller *wire.Caller, callIndex int) (transfer, error)
}

// Run creates its tables, times each case, and deletes the tables.
func Run(ctx context.Context, client *wire.Client, config Config, progress io.Writer) (*Report, error) {
	if config.ItemCount < minItemCount {
		return nil, fmt.Errorf("--items must be at least %d, got %d", minItemCount, config.ItemCount)
	}
	if config.CaseDuration <= 0 || config.Concurrency < 1 {
		return nil, errors.New("--duration and --concurrency must be positive")
	}
	casePattern, err := regexp.Compile(config.CasePattern)
	if err != nil {
		return nil, fmt.Errorf("--cases: %w", err)
	}
	monitor, err := usage.NewMonitor(config.NodesFile)
	if err != nil {
		return nil, err
	}
	config.Seed = bench.ResolveSeed(config.Seed)
	report := &Report{FormatVersion: reportFormatVersion, Hardware: bench.DescribeHardware(), Seed: config.Seed}
	cases := slices.DeleteFunc(listCases(client, &config), func(benchmark benchmarkCase) bool {
		return !benchmark.isRequired && !casePattern.MatchString(benchmark.name)
	})
	for index, benchmark := range cases {
		fmt.Fprintf(progress, "[%d/%d] %s\n", index+1, len(cases), benchmark.name)
		row, err := measureCase(ctx, client, monitor, &config, benchmark)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", benchmark.name, err)
		}
		report.Rows = append(report.Rows, row)
	}
	return report, nil
}

func measureCase(ctx context.Context, client *wire.Client, monitor *usage.Monitor, config *Config, benchmark benchmarkCase) (Row, error) {
	ctx, cancel := context.WithTimeout(ctx, config.CaseDuration+caseTimeout)
	defer cancel()
	row := Row{Name: benchmark.name, Concurrency: config.Concurrency}
	if benchmark.sequential {
		row.Concurrency = 1
	}
	var latencies histogram.Histogram
	var startedCount, itemCount, byteCount atomic.Int64
	monitor.Sample()
	start := time.Now()
	hasCall := func(callIndex int) bool {
		return callIndex < max(benchmark.callCount, 1) || benchmark.callCount == 0 && time.Since(start) < config.CaseDuration
	}
	group, ctx := errgroup.WithContext(ctx)
	for range row.Concurrency {
		group.Go(func() error {
			caller := client.AcquireCaller()
			defer caller.Release()
			for {
				callIndex := int(startedCount.Add(1) - 1)
				if !hasCall(callIndex) {
					return nil
				}
				callStart := time.Now()
				moved, err := benchmark.call(ctx, caller, callIndex)
				if err != nil {
					return err
				}
				latencies.Record(time.Since(callStart))
				itemCount.Add(int64(moved.itemCount))
				byteCount.Add(int64(moved.byteCount))
			}
		})
	}
	if err := group.Wait(); err != nil {
		return row, err
	}
	seconds, resources := time.Since(start).Seconds(), monitor.Sample()
	row.Latency = latencies.Summarize()
	row.CallsPerSecond = float64(row.Latency.Count) / seconds
	row.ItemsPerSecond = float64(itemCount.Load()) / seconds
	row.MegabytesPerSecond = float64(byteCount.Load()) / 1e6 / seconds
	row.ServerCPUPerCall = resources.SumServerCPUSeconds() * 1e6 / float64(row.Latency.Count)
	return row, nil
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	fmt.Fprintf(output, "Command:    %s\nSeed:       %d\nGenerator:  %s\n\n", r.Command, r.Seed, r.Hardware)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%-48s\tclients\tcalls\tcalls/s\titems/s\tMB/s\tp50 ms\tp99 ms\tserver CPU µs/call\t\n", "Case")
	for _, row := range r.Rows {
		serverCPU := "-"
		if row.ServerCPUPerCall > 0 {
			serverCPU = fmt.Sprintf("%.0f", row.ServerCPUPerCall)
		}
		fmt.Fprintf(table, "%-48s\t%d\t%d\t%.1f\t%.0f\t%.1f\t%.2f\t%.2f\t%s\t\n", row.Name, row.Concurrency, row.Latency.Count,
			row.CallsPerSecond, row.ItemsPerSecond, row.MegabytesPerSecond, row.Latency.P50, row.Latency.P99, serverCPU)
	}
	return table.Flush()
}
