// Package bulk sends costly traffic, such as Scans and large transactions, on tables of
// its own. A payment workload runs beside it to show how much payments are delayed.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/bench/histogram"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// ListLoads returns the names that NewRunner accepts.
func ListLoads() (names []string) {
	for _, listed := range loads {
		names = append(names, listed.name)
	}
	return names
}

// Result is what one load achieved.
type Result struct {
	Load               string            `json:"load"`
	ClientCount        int               `json:"clients"`
	CallsPerSecond     float64           `json:"calls_per_second"`
	MegabytesPerSecond float64           `json:"megabytes_per_second"` // request and response bodies
	RetriedAttempts    int64             `json:"retried_attempts"`
	Latency            histogram.Summary `json:"latency"`
}

// WriteText writes r as one line.
func (r *Result) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "Bulk load:   %s with %d clients: %.1f calls/s, %.1f MB/s, p50 %.0f ms, p99 %.0f ms, %d attempts retried\n",
		r.Load, r.ClientCount, r.CallsPerSecond, r.MegabytesPerSecond, r.Latency.P50, r.Latency.P99, r.RetriedAttempts)
	return err
}

// Runner runs one load.
type Runner struct {
	load
	connection *wire.Client
	tableName  string
	clients    []*client

	byteCount, retryCount atomic.Int64
	latencies             histogram.Histogram
}

// NewRunner returns the Runner of a specification NAME or NAME:CLIENTS.
func NewRunner(connection *wire.Client, tablePrefix, specification string) (*Runner, error) {
	name, countText, hasCount := strings.Cut(specification, ":")
	index := slices.Index(ListLoads(), name)
	if index < 0 {
		return nil, fmt.Errorf("bulk load %q is not one of %v", name, ListLoads())
	}
	runner := &Runner{load: loads[index], connection: connection, tableName: tablePrefix + "-bulk-" + name}
	if hasCount {
		runner.clientCount, _ = strconv.Atoi(countText) // An error leaves 0.
	}
	if runner.clientCount < 1 {
		return nil, fmt.Errorf("bulk load %q must have the form NAME or NAME:CLIENTS, with at least 1 client", specification)
	}
	return runner, nil
}

// client is one sequence of calls.
type client struct {
	*Runner
	index         int
	caller        *wire.Caller
	createdTables []string
}

// Prepare creates and fills the load's table.
func (r *Runner) Prepare(ctx context.Context) error {
	if r.dataSet == nil {
		return nil
	}
	loader := client{Runner: r, caller: r.connection.AcquireCaller(), createdTables: []string{r.tableName}}
	r.clients = append(r.clients, &loader)
	return loader.fillTable(ctx)
}

// Run sends the load for duration. Calls that are unanswered by then do not count.
func (r *Runner) Run(ctx context.Context, duration time.Duration) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	group, groupContext := errgroup.WithContext(ctx)
	for index := range r.clientCount {
		c := &client{Runner: r, index: index, caller: r.connection.AcquireCaller()}
		r.clients = append(r.clients, c)
		group.Go(func() error { return r.runClient(groupContext, c) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return Result{}, fmt.Errorf("bulk load %s: %w", r.name, err)
	}
	latency := r.latencies.Summarize()
	return Result{
		Load: r.name, ClientCount: r.clientCount, RetriedAttempts: r.retryCount.Load(), Latency: latency,
		CallsPerSecond: float64(latency.Count) / duration.Seconds(), MegabytesPerSecond: float64(r.byteCount.Load()) / 1e6 / duration.Seconds(),
	}, nil
}

// DropTables deletes the tables that Prepare and Run created.
func (r *Runner) DropTables(ctx context.Context) error {
	for _, c := range r.clients {
		for _, name := range c.createdTables {
			if err := r.connection.DropTable(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendCall retries a call until it succeeds or ctx ends.
func (c *client) sendCall(ctx context.Context, operation wire.Operation, body string) ([]byte, error) {
	start := time.Now()
	response, err := c.caller.Call(ctx, wire.NewRequest(operation, []byte(body)))
	c.retryCount.Add(int64(response.RefusedAttempts + response.UnknownAttempts))
	if err != nil || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	c.recordCall(len(body)+len(response.Body), time.Since(start))
	return response.Body, nil
}

func (c *client) recordCall(byteCount int, latency time.Duration) {
	c.byteCount.Add(int64(byteCount))
	c.latencies.Record(latency)
}
