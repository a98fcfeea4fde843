package write

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

// This file reports a call to admission control, on the node that received it.

// MaxResultJSONSize bounds the JSON of the items that a write returns. A response omits further ones.
const MaxResultJSONSize int = 64 << 20

// The result of a committed write is paced only above maxUnpacedResultSize of JSON, for at most maxResultDelay.
const (
	maxUnpacedResultSize int           = 512 << 10
	maxResultDelay       time.Duration = time.Second
)

// declareUsage attributes a bound call to its tables, and refuses it above their limits.
func (c *call) declareUsage(ctx context.Context) error {
	for i := range c.targets {
		table := c.targets[i].Table
		isWrite := c.writesTable(table)
		if err := admission.UseTable(ctx, bind.DescribeUse(table, nil, isWrite)); err != nil {
			return err
		}
		for _, descriptor := range table.Indexes {
			if !isWrite || !hasWriteLimit(descriptor) {
				continue
			}
			if err := admission.UseTable(ctx, bind.DescribeUse(table, descriptor, true)); err != nil {
				return err
			}
		}
	}
	return nil
}

// writesTable chooses the limit by which the call is both admitted and charged. A table
// with only ConditionChecks is read, so a key that cannot write it cannot throttle its writers.
func (c *call) writesTable(table *catalog.Table) bool {
	for i := range c.targets {
		if c.targets[i].Table.ID == table.ID && c.request.Actions[i].Kind != ActionConditionCheck {
			return true
		}
	}
	return false
}

func hasWriteLimit(descriptor *catalog.Index) bool { return descriptor.Capacity.OnDemand.Write > 0 }

func hasAnyWriteLimit(table *catalog.Table) bool {
	return table.Capacity.OnDemand.Write > 0 || slices.ContainsFunc(table.Indexes, hasWriteLimit)
}

// chargeUsage counts an answered call against the limits of its tables. A call that was
// declined, or that another node executed, is charged by the items in its request.
func (c *call) chargeUsage(ctx context.Context) {
	// After a token mismatch, c.usage may be that of an aborted attempt, on other tables.
	if c.state.Phase != outcome.Answered || c.isReplay || c.cause != nil {
		return
	}
	usage := c.usage
	for i := range c.targets {
		table := c.targets[i].Table
		if !c.writesTable(table) {
			admission.ChargeUnits(ctx, bind.DescribeUse(table, nil, false), consumed.TransactionFactor)
		} else if c.usage == nil && hasAnyWriteLimit(table) {
			addWriteCapacity(&usage, table, nil, c.request.Actions[i].Item, c.request.Operation == TransactWriteItems)
		}
	}
	for _, capacity := range usage {
		i := slices.IndexFunc(c.targets, func(target bind.Target) bool { return target.Table.Name == capacity.TableName })
		table, tableUnits := c.targets[i].Table, capacity.TableUnits
		if !c.writesTable(table) {
			continue
		}
		for _, part := range capacity.Indexes {
			if part.IsLocal {
				tableUnits += part.Units
			} else {
				admission.ChargeUnits(ctx, bind.DescribeUse(table, table.FindIndex(part.IndexName), true), part.Units)
			}
		}
		admission.ChargeUnits(ctx, bind.DescribeUse(table, nil, true), tableUnits)
	}
}

// chargeReturnedItems pays for the JSON of the items in c.result, those of failed
// conditions included, except what an earlier attempt has paid.
func (c *call) chargeReturnedItems(ctx context.Context) error {
	jsonSize := c.result.getAttributes(c.request).MeasureJSON()
	for i := 0; i < len(c.result.failures) && jsonSize < MaxResultJSONSize; i++ {
		jsonSize = min(jsonSize+c.result.failures[i].oldImage.Item.MeasureJSON(), MaxResultJSONSize)
	}
	if jsonSize-c.chargedJSONSize <= admission.SmallCallCost {
		return nil
	}
	if c.state.IsFinal() { // The write has committed, so only a lack of memory may refuse its result.
		if jsonSize <= maxUnpacedResultSize {
			admission.SkipPacing(ctx)
		}
		admission.LimitDelay(ctx, maxResultDelay)
	}
	err := admission.Prepay(ctx, jsonSize-c.chargedJSONSize)
	if err == nil {
		c.chargedJSONSize = jsonSize
	}
	return err
}
