package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

type tableID int

const (
	accountsTable tableID = iota
	paymentsTable
	tableCount
)

const (
	loadBatchSize   = 25
	loadConcurrency = 128
)

// indexDefinition describes a secondary index of the payments table.
type indexDefinition struct {
	name     string
	local    bool
	key      []attribute
	included []attribute
}

const (
	payerIndex = iota
	statusIndex
	orderIndex
	deviceIndex
	merchantIndex
	indexCount
)

var paymentIndexes = [indexCount]indexDefinition{
	payerIndex:    {name: "by_payer", local: true, key: []attribute{attributePayerID, attributeCreatedAt}},
	statusIndex:   {name: "by_status", key: []attribute{attributeStatus, attributeCreatedAt}},
	orderIndex:    {name: "by_order", key: []attribute{attributeOrderID}},
	deviceIndex:   {name: "by_device", key: []attribute{attributeDeviceID, attributeCreatedAt}},
	merchantIndex: {name: "by_merchant", key: []attribute{attributeMerchantID, attributeCreatedAt}, included: []attribute{attributeAmount, attributeStatus}},
}

// hashProjection returns the hash of the entry that item must have in the index.
func (d *indexDefinition) hashProjection(item *image, workload Workload) uint64 {
	if workload == LargeItems {
		return item.hash
	}
	hash := item.hashes[attributePayerID] + item.hashes[attributePaymentID]
	for _, name := range d.key {
		if name != attributePayerID {
			hash += item.hashes[name]
		}
	}
	for _, name := range d.included {
		hash += item.hashes[name]
	}
	return hash
}

func listAttributeNames(attributes []attribute) []string {
	var names []string
	for _, name := range attributes {
		names = append(names, attributeNames[name])
	}
	return names
}

func newStreamSpecification() wire.Object {
	return wire.Object{"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"}
}

// enableStream follows the load, whose rate would otherwise set the number of shards.
func (g *generator) enableStream(ctx context.Context, name string) error {
	table, err := g.client.DescribeTable(ctx, name)
	if err != nil || table.StreamSpecification.StreamEnabled {
		return err
	}
	return g.client.CallJSON(ctx, wire.UpdateTable, wire.Object{"TableName": name, "StreamSpecification": newStreamSpecification()}, nil)
}

// createTables replaces the tables of an earlier run.
func (g *generator) createTables(ctx context.Context) error {
	// Both are checked before either changes, and reused accounts are written too.
	for _, name := range g.tableNames {
		if err := g.client.CheckOwnership(ctx, name); err != nil {
			return err
		}
	}
	if g.config.ReuseHistory {
		if isComplete, err := g.hasHistory(ctx); !isComplete {
			return cmp.Or(err, fmt.Errorf("--reuse-history: table %s has no complete history of %d payments for %d accounts; load it with --workload history",
				g.tableNames[paymentsTable], g.config.HistoryCount, g.config.AccountCount))
		}
	} else if err := g.createPaymentsTable(ctx); err != nil {
		return err
	}
	if g.config.ReuseAccounts {
		return nil
	}
	accounts := wire.NewTableDefinition(g.tableNames[accountsTable], "account_id")
	accounts["WarmThroughput"] = g.newWarmThroughput(8, 12)
	if key := g.data.accountIndexKey; key != nil {
		accounts["AttributeDefinitions"] = wire.DefineStringAttributes(append([]string{"account_id"}, key...)...)
		accounts["GlobalSecondaryIndexes"] = []wire.Object{{
			"IndexName": accountIndexName, "KeySchema": wire.NewKeySchema(key...),
			"Projection": wire.Object{"ProjectionType": "ALL"}, "WarmThroughput": g.newWarmThroughput(0, 6),
		}}
	}
	return g.client.RecreateTable(ctx, accounts)
}

// newWarmThroughput takes capacity units per callsPerMix calls; a transactional write costs two.
func (g *generator) newWarmThroughput(readUnits, writeUnits float64) wire.Object {
	peakRate := g.config.findPeakRate()
	return wire.Object{
		"ReadUnitsPerSecond":  max(int64(peakRate*readUnits/callsPerMix), 12_000),
		"WriteUnitsPerSecond": max(int64(peakRate*writeUnits/callsPerMix), 4_000),
	}
}

func (g *generator) createPaymentsTable(ctx context.Context) error {
	var localIndexes, globalIndexes []wire.Object
	for _, index := range paymentIndexes {
		projection := wire.Object{"ProjectionType": "KEYS_ONLY"}
		if g.config.Workload == LargeItems {
			projection = wire.Object{"ProjectionType": "ALL"}
		} else if len(index.included) > 0 {
			projection = wire.Object{"ProjectionType": "INCLUDE", "NonKeyAttributes": listAttributeNames(index.included)}
		}
		definition := wire.Object{"IndexName": index.name, "KeySchema": wire.NewKeySchema(listAttributeNames(index.key)...), "Projection": projection}
		if index.local {
			localIndexes = append(localIndexes, definition)
		} else {
			definition["WarmThroughput"] = g.newWarmThroughput(1, 6)
			globalIndexes = append(globalIndexes, definition)
		}
	}
	payments := wire.NewTableDefinition(g.tableNames[paymentsTable], "payer_id", "payment_id")
	payments["AttributeDefinitions"] = wire.DefineStringAttributes("payer_id", "payment_id", "created_at", "status", "order_id", "device_id", "merchant_id")
	payments["LocalSecondaryIndexes"] = localIndexes
	payments["GlobalSecondaryIndexes"] = globalIndexes
	if g.config.HistoryCount == 0 {
		payments["StreamSpecification"] = newStreamSpecification()
	}
	payments["WarmThroughput"] = g.newWarmThroughput(6, 12)
	return g.client.RecreateTable(ctx, payments)
}

// loadAccounts writes this generator's share of the accounts and returns their summary.
func (g *generator) loadAccounts(ctx context.Context) (*tableSummary, error) {
	return g.loadItems(ctx, accountsTable, g.config.AccountCount, g.data.appendAccountItem)
}

// loadItems writes this generator's share of the items with the indexes below count, and returns their summary.
func (g *generator) loadItems(ctx context.Context, table tableID, count int64, appendItem func(buffer []byte, index int64) []byte) (*tableSummary, error) {
	first, end := divideEvenly(count, g.config.GeneratorIndex, g.config.GeneratorCount)
	bar := g.newProgressBar("Loading "+g.tableNames[table], end-first)

	var (
		batchCount atomic.Int64
		mutex      sync.Mutex // guards total
		total      tableSummary
	)
	group, ctx := errgroup.WithContext(ctx)
	for range loadConcurrency {
		group.Go(func() error {
			caller := g.client.AcquireCaller()
			defer caller.Release()
			var (
				summary tableSummary
				body    []byte
				item    image
			)
			for {
				start := first + (batchCount.Add(1)-1)*loadBatchSize
				if start >= end {
					break
				}
				itemCount := min(loadBatchSize, end-start)
				body = wire.Append(body[:0], `{"RequestItems":{"`, g.tableNames[table], `":[`)
				for offset := range itemCount {
					body = append(body, `{"PutRequest":{"Item":`...)
					itemOffset := len(body)
					body = appendItem(body, start+offset)
					item.decode(wire.NewDecoder(body[itemOffset:]))
					summary.addItem(g.data, table, &item)
					body = append(body, "}},"...)
				}
				body = append(body[:len(body)-1], "]}}"...)
				if err := caller.WriteBatch(ctx, body); err != nil {
					return fmt.Errorf("load %s: %w", g.tableNames[table], err)
				}
				_ = bar.Add64(itemCount) // A failure to show progress does not fail the run.
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.merge(&summary)
			return nil
		})
	}
	return &total, group.Wait()
}

// newProgressBar returns a bar that is drawn only if g.progress is a terminal.
func (g *generator) newProgressBar(description string, itemCount int64) *progressbar.ProgressBar {
	file, isFile := g.progress.(*os.File)
	return progressbar.NewOptions64(itemCount,
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetWriter(g.progress), progressbar.OptionSetDescription(description), progressbar.OptionThrottle(500*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("items"))
}
