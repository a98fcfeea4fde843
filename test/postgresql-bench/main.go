// Command postgresql-bench runs the peak workload of `lamina bench` as SQL on
// PostgreSQL, checks the results, and prints one JSON line. It needs Linux.
// The script `run` starts a primary and two standbys for it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/arrival"
)

// ctx is never cancelled: a cancellable context costs both client libraries CPU on every call.
var ctx = context.Background()

type config struct {
	Seed         uint64        `json:"seed"`
	AccountCount int           `json:"accounts"`
	Rate         float64       `json:"offered_calls_per_second"`
	ReaderCount  int           `json:"readers"`
	WriterCount  int           `json:"writers"`
	Warmup       time.Duration `json:"-"`
	Duration     time.Duration `json:"-"`
	URL          string        `json:"-"`
	ServerPIDs   string        `json:"-"`
}

// getConnectionCount includes connections for concurrent duplicates.
func (c *config) getConnectionCount() int { return c.ReaderCount + c.WriterCount + c.WriterCount/8 + 2 }

// The results that a token record stores.
const (
	resultCommitted = "committed"
	resultDeclined  = "declined"
)

// requestToken is an idempotency token and the hash of the request that it belongs to.
type requestToken struct {
	id          [16]byte
	requestHash int64
}

// image holds the checked attributes of a row in a stream record. It is zero for an absent row.
type image struct {
	accountID string
	balance   int64
	status    string
	updatedAt time.Time
}

type change struct{ oldImage, newImage image }

func main() {
	var c config
	flag.StringVar(&c.URL, "url", "", "connection URL of an empty database (required)")
	flag.StringVar(&c.ServerPIDs, "server-pids", "", "space-separated process ids whose CPU time counts, with their descendants")
	flag.Uint64Var(&c.Seed, "seed", uint64(rand.Uint32()), "seed of the data and the arrivals")
	flag.IntVar(&c.AccountCount, "accounts", 200_000, "number of accounts")
	flag.Float64Var(&c.Rate, "rate", 0, "calls per second (3 of 22 are payments); 0 selects a closed loop")
	flag.DurationVar(&c.Warmup, "warmup", 5*time.Second, "checked but unmeasured time")
	flag.DurationVar(&c.Duration, "duration", time.Minute, "measured time")
	flag.IntVar(&c.ReaderCount, "readers", 16, "limit on concurrent reads")
	flag.IntVar(&c.WriterCount, "writers", 32, "limit on concurrent writes")
	flag.Parse()
	debug.SetGCPercent(800)
	if err := runBenchmark(&c); err != nil {
		log.Fatal(err)
	}
}

func validateConfig(c *config) error {
	switch {
	case c.AccountCount < accountsPerMerchant:
		return fmt.Errorf("-accounts is %d, expected at least %d", c.AccountCount, accountsPerMerchant)
	case c.ReaderCount < 1 || c.WriterCount < 1 || c.Duration <= 0:
		return fmt.Errorf("-readers %d, -writers %d and -duration %s must be positive", c.ReaderCount, c.WriterCount, c.Duration)
	case c.Rate < 0:
		return fmt.Errorf("-rate %g must not be negative", c.Rate)
	}
	return nil
}

func runBenchmark(c *config) error {
	if err := validateConfig(c); err != nil {
		return err
	}
	db, err := openPostgreSQL(c)
	if err != nil {
		return err
	}
	data := newDataset(c)
	if err := db.loadAccounts(data); err != nil {
		return fmt.Errorf("load accounts: %w", err)
	}
	g := newGenerator(data, db)
	consumeChanges, err := db.openChangeStream(g.checkChange)
	if err != nil {
		return fmt.Errorf("open change stream: %w", err)
	}
	log.Printf("loaded %d accounts, seed %d", c.AccountCount, c.Seed)

	timer, err := arrival.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	g.measureStart = time.Now().Add(c.Warmup)
	g.measureEnd = g.measureStart.Add(c.Duration)
	go func() { log.Fatalf("consume changes: %v", consumeChanges()) }()
	usage := make(chan cpuUsage, 1)
	go func() { usage <- measureCPU(c.ServerPIDs, g.measureStart, g.measureEnd) }()
	g.driveLoad(timer)
	if err := g.auditDatabase(); err != nil {
		return fmt.Errorf("audit database: %w", err)
	}
	if err := json.NewEncoder(os.Stdout).Encode(g.buildReport(<-usage)); err != nil {
		return err
	}
	if g.violationCount.Load() > 0 {
		return fmt.Errorf("the run had %d violations", g.violationCount.Load())
	}
	return nil
}
