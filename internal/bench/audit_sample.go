package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// This file has the final checks of a payments table that is too large to scan. Their time
// depends on the run, not on the history.
//
// The status index lists the run's own payments, whose items are then all read. So those items
// and that index are compared in full. The other indexes, and the history, are checked by sample.

const (
	// Each generator samples about samplesPerGenerator payments of the run, and as many of the history.
	samplesPerGenerator = 5000
	keysPerBatch        = 100
)

// readOwnPayments summarizes this generator's windows of the run, and checks its samples.
func (g *generator) readOwnPayments(ctx context.Context) (*tableSummary, error) {
	group, ctx := newSummaryGroup(ctx)
	tableName, bounds := g.tableNames[paymentsTable], g.listWindowBounds()
	for window := g.config.GeneratorIndex; window+1 < len(bounds); window += g.config.GeneratorCount {
		for _, status := range []string{statusSettled, statusPending} {
			group.startPart(tableName, func() (*tableSummary, error) { return g.readWindow(ctx, status, bounds[window], bounds[window+1]) })
		}
	}
	// One payment from each of equal intervals, so that every part of the history has its share.
	intervalCount := int(min(g.config.HistoryCount, int64(samplesPerGenerator*g.config.GeneratorCount)))
	random := rand.New(rand.NewPCG(g.data.seed, uint64(g.config.GeneratorIndex)))
	var numbers []int64
	for interval := g.config.GeneratorIndex; interval < intervalCount; interval += g.config.GeneratorCount {
		begin, end := divideEvenly(g.config.HistoryCount, interval, intervalCount)
		numbers = append(numbers, begin+random.Int64N(end-begin)-g.config.HistoryCount)
	}
	for batch := range slices.Chunk(numbers, keysPerBatch) {
		group.startPart(tableName, func() (*tableSummary, error) {
			return &tableSummary{SampledCount: int64(len(batch))}, g.checkHistorySample(ctx, batch)
		})
	}
	return &group.total, group.Wait()
}

func formatPaymentKey(item *image) string {
	return fmt.Sprintf(`{"payer_id":{"S":"%s"},"payment_id":{"S":"%s"}}`, item.values[attributePayerID], item.values[attributePaymentID])
}

// readWindow summarizes the entries of one window of the status index, and their items.
func (g *generator) readWindow(ctx context.Context, status, begin, end string) (*tableSummary, error) {
	var summary tableSummary
	var itemKeys []string
	err := g.readPages(ctx, wire.Query, g.formatWindowQuery(status, begin, end), func(entry *image) {
		summary.Entries[statusIndex].Add(g.data.newElement(paymentsTable, entry), 1)
		itemKeys = append(itemKeys, formatPaymentKey(entry))
	}, nil)
	if err != nil {
		return nil, err
	}
	slices.Sort(itemKeys)
	sampleInterval := 1 + g.audit.AcknowledgedPayments.Count()/samplesPerGenerator
	return &summary, g.getPayments(ctx, slices.Compact(itemKeys), func(item *image) error {
		summary.addItem(g.data, paymentsTable, item)
		if item.hash%uint64(sampleInterval) != 0 {
			return nil
		}
		summary.SampledCount++
		return g.checkEntries(ctx, item)
	})
}

// getPayments visits those of the items with itemKeys that exist, in any order.
func (g *generator) getPayments(ctx context.Context, itemKeys []string, visit func(*image) error) error {
	caller := g.client.AcquireCaller()
	defer caller.Release()
	var item image
	for batch := range slices.Chunk(itemKeys, keysPerBatch) {
		for requested := fmt.Sprintf(`{%q:{"ConsistentRead":true,"Keys":[%s]}}`, g.tableNames[paymentsTable], strings.Join(batch, ",")); requested != "{}"; {
			response, err := caller.Call(ctx, wire.NewRequest(wire.BatchGetItem, wire.Append(nil, `{"RequestItems":`, requested, "}")))
			if err != nil {
				return err
			}
			decoder := wire.NewDecoder(response.Body)
			requested = "{}"
			for member := range decoder.Members() {
				if string(member) == "UnprocessedKeys" {
					requested = string(decoder.SkipValue())
					continue
				}
				for range decoder.Members() { // Responses has one table.
					for range decoder.Elements() {
						item.decode(decoder)
						err = errors.Join(err, visit(&item))
					}
				}
			}
			if err := errors.Join(err, decoder.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkEntries adds a violation for each index that lacks exactly one right entry of item under its key.
func (g *generator) checkEntries(ctx context.Context, item *image) error {
	for _, definition := range paymentIndexes {
		var conditions []string
		for _, name := range definition.key {
			conditions = append(conditions, fmt.Sprintf(`%q:{"ComparisonOperator":"EQ","AttributeValueList":[{"S":%q}]}`, attributeNames[name], item.values[name]))
		}
		prefix := fmt.Sprintf(`{"TableName":%q,"IndexName":%q,"KeyConditions":{%s}`, g.tableNames[paymentsTable], definition.name, strings.Join(conditions, ","))
		var hashes []uint64
		err := g.readPages(ctx, wire.Query, prefix, func(entry *image) {
			if bytes.Equal(entry.values[attributePaymentID], item.values[attributePaymentID]) {
				hashes = append(hashes, entry.hash)
			}
		}, nil)
		if err != nil {
			return err
		}
		if !slices.Equal(hashes, []uint64{definition.hashProjection(item, g.config.Workload)}) {
			g.violations.addViolation(CheckIndex, "%s has %d entries of %s, expected one that equals its projection", definition.name, len(hashes), item.values[attributePaymentID])
		}
	}
	return nil
}

// findHistory returns the expected items of the payments with numbers, and whether the table has each.
func (g *generator) findHistory(ctx context.Context, numbers []int64) (expected []image, isStored []bool, err error) {
	expected, isStored = make([]image, len(numbers)), make([]bool, len(numbers))
	var itemKeys []string
	for i, number := range numbers {
		expected[i].decode(wire.NewDecoder(g.data.appendHistoryItem(nil, new(g.data.newHistoryPayment(number)))))
		itemKeys = append(itemKeys, formatPaymentKey(&expected[i]))
	}
	return expected, isStored, g.getPayments(ctx, itemKeys, func(actual *image) error {
		for i := range expected {
			isStored[i] = isStored[i] || expected[i].hash == actual.hash
		}
		return nil
	})
}

func (g *generator) checkHistorySample(ctx context.Context, numbers []int64) error {
	expected, isStored, err := g.findHistory(ctx, numbers)
	for i := 0; i < len(expected) && err == nil; i++ {
		if !isStored[i] {
			g.violations.addViolation(CheckAppliedOnce, "%s of the history is missing or has changed", expected[i].values[attributePaymentID])
		}
		err = g.checkEntries(ctx, &expected[i])
	}
	return err
}

// hasHistory reports whether the table is active and has the oldest and the newest payment
// of the history. Their accounts depend on the counts of both payments and accounts.
func (g *generator) hasHistory(ctx context.Context) (bool, error) {
	_, isStored, err := g.findHistory(ctx, slices.Compact([]int64{-g.config.HistoryCount, -1}))
	if wire.HasErrorCode(err, "ResourceNotFoundException") {
		return false, nil
	}
	return !slices.Contains(isStored, false), err
}
