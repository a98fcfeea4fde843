package read

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file tells admission control what a read will cost, before the cost is spent.

const (
	// Most Queries have few rows, but the request does not say so. So a page first reads
	// firstReadSize, as a small call, and becomes a bulk call only if more follows.
	firstReadSize = 32 << 10
	// With a Limit of up to maxShortPageRows, it first reads up to shortPageReadSize.
	maxShortPageRows  = 100
	shortPageReadSize = 128 << 10

	// filterStepCost is for CPU time. A step needs no memory.
	filterStepCost = 2
)

// reserveRead returns the byte limit of the page's next range read, once that is admitted.
func (p *pageReader) reserveRead(ctx context.Context, rowLimit int) (byteLimit int, err error) {
	isContinued, byteLimit := p.request.ExclusiveStartKey != nil, p.getRemainingSize()
	switch {
	case p.rowCount > 0:
		byteLimit = min(p.estimateStoredSize(byteLimit), 2*rowLimit*(p.rowBytes/p.rowCount+1))
	case rowLimit <= maxShortPageRows:
		if isContinued && p.request.KeyCondition == nil {
			// A Scan of many pages is batch work, however short they are.
			err = admission.MarkBatch(ctx)
		}
		return min(byteLimit, shortPageReadSize), err
	case !isContinued:
		return min(byteLimit, firstReadSize), nil
	}
	return byteLimit, admission.Reserve(ctx, (admission.ReturnedByteCost+1)*byteLimit)
}

// estimateStoredSize returns the bytes of the rows whose items add up to itemSize, with a margin, by the rows so
// far. Rows are larger than their items, so reads of only itemSize would each leave a part of it for another.
func (p *pageReader) estimateStoredSize(itemSize int) int {
	const marginDivisor = 32
	usedSize := p.getUsage().size - p.earlier.size
	estimate := int(int64(itemSize) * int64(p.rowBytes) / int64(max(usedSize, 1)))
	return min(max(itemSize, estimate+estimate/marginDivisor), maxPageSize)
}

// spendOnRows charges for rows, which have been read, and for decoding and filtering them.
func (p *pageReader) spendOnRows(ctx context.Context, rows []kv.Row) error {
	byteCount := 0
	for _, row := range rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	p.rowCount += len(rows)
	p.rowBytes += byteCount
	stepCount := min(len(rows)*p.request.Filter.CountSteps(), expr.MaxPageFilterSteps)
	return admission.Spend(ctx, admission.StoredByteCost*byteCount+admission.RowReadCost*len(rows)+filterStepCost*stepCount)
}

// reserveChunks announces the chunks of all images at once. They are read in steps, and
// a call that was refused at a late step would have wasted the earlier ones.
func reserveChunks(ctx context.Context, images []record.Image, maxSize int) error {
	size := 0
	for i := range images {
		if images[i].NeedsLoad() {
			size += images[i].GetChunkedSize()
		}
	}
	if size == 0 {
		return nil
	}
	return admission.Reserve(ctx, admission.ReturnedByteCost*min(size, maxSize))
}
