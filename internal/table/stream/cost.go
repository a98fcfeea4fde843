package stream

import (
	"context"
	"math/bits"
	"time"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// Both stores have about versionsPerMillisecond. That affects only priority, never results.
	versionsPerMillisecond = 1000
	recentVersionCount     = 10_000 * versionsPerMillisecond
	// A page that was written within this span leaves its consumer no time to wait.
	minPacedPageSpan = 32 * versionsPerMillisecond
	// recordByteCost covers the two images of a record, and their JSON.
	recordByteCost = 2 * admission.ReturnedByteCost
	// attributeCost covers an item.Attribute in an arena that grows by doubling.
	attributeCost = 2 * int(unsafe.Sizeof(item.Attribute{}))
	// firstReadBytes is the byte limit of a read that has no reservation.
	firstReadBytes = 128 << 10
	// freeSeekReadCount such reads cover the scan of a seek in a shard that gets up to 100 kB a second.
	freeSeekReadCount = 4
	// A feed that is backlogVersionCount behind reserves fullFeedPageCost before it reads.
	backlogVersionCount = 1000 * versionsPerMillisecond
	fullFeedPageCost    = 4 * maxFeedPageBytes
	// maxPageDelay is the wait after which a page skips pacing, so pacing never refuses a page.
	maxPageDelay = time.Second
)

// admitPage treats a consumer that follows the stream's end as part of the writes that it
// reads, which pacing would not lessen. A consumer with a backlog is bulk work, but it must
// be able to catch up. So a page waits less than half of the time in which the last was written.
func admitPage(ctx context.Context, descriptor *Descriptor, position *cursor, version kv.Version) error {
	if err := admission.UseTable(ctx, admission.TableUse{Table: descriptor.TableName}); err != nil {
		return err
	}
	if position.hasBacklogWithin(minPacedPageSpan) || position.Next.GetVersion()+recentVersionCount > version {
		admission.SkipPacing(ctx)
	} else if position.Backlog > 0 {
		admission.LimitDelay(ctx, min(time.Millisecond<<min(position.Backlog, 32)/8, maxPageDelay))
		return admission.Reserve(ctx, recordByteCost*maxPageBytes)
	} else {
		admission.LimitDelay(ctx, maxPageDelay)
	}
	return nil
}

// admitFeedPage is admitPage for the versions (from, until] of a feed.
func admitFeedPage(ctx context.Context, from, until, latest kv.Version) {
	span := max(until, from) - from
	if span < minPacedPageSpan || from+recentVersionCount > latest {
		admission.SkipPacing(ctx)
	} else {
		admission.LimitDelay(ctx, min(time.Duration(span/versionsPerMillisecond)*time.Millisecond/8, maxPageDelay))
	}
}

// encodeBacklog returns the cursor's Backlog after a full page whose records span that many versions.
func encodeBacklog(span kv.Version) uint8 {
	return 1 + uint8(bits.Len64(uint64(span/versionsPerMillisecond)))
}

// hasBacklogWithin reports whether the next page is predicted to be full, and to span fewer versions than maxSpan.
func (c *cursor) hasBacklogWithin(maxSpan kv.Version) bool {
	return c.Backlog > 0 && c.Backlog < encodeBacklog(maxSpan)
}

// readAdmittedRows reads up to maxPageBytes, after a reservation of byteCost for each. Most reads are
// short, so unless expectsFullPage is set, it first tries one of firstReadBytes with no reservation.
func (l *shardLog) readAdmittedRows(ctx context.Context, begin Position, rowLimit, byteCost int, expectsFullPage bool) (kv.RangeResult, error) {
	if !expectsFullPage {
		result, err := l.readRows(ctx, begin, rowLimit, firstReadBytes)
		if err != nil || !result.More || len(result.Rows) == rowLimit {
			return result, err
		}
	}
	if err := admission.ReserveOrWait(ctx, byteCost*maxPageBytes, 0); err != nil {
		return kv.RangeResult{}, err
	}
	return l.readRows(ctx, begin, rowLimit, maxPageBytes)
}

// readSeekRows reads the next rows of a seek that has made readCount reads. A seek retains
// no rows, so its first reads are short and have no cost. A longer scan is bulk work.
func (l shardLog) readSeekRows(ctx context.Context, begin, end Position, readCount int) (kv.RangeResult, error) {
	l.end = end
	if readCount < freeSeekReadCount {
		return l.readRows(ctx, begin, MaxPageRecords, firstReadBytes)
	}
	result, err := l.readAdmittedRows(ctx, begin, MaxPageRecords, 1, true)
	if err == nil {
		err = admission.Spend(ctx, sumValueBytes(result.Rows))
	}
	return result, err
}

// spendOnRows charges for decoding rows, and returns the cost.
func spendOnRows(ctx context.Context, rows []kv.Row) (cost int, err error) {
	for _, row := range rows {
		cost += max(recordByteCost*len(row.Value), attributeCost*estimateAttributeCount(row))
	}
	if err := admission.ReserveOrWait(ctx, cost, sumValueBytes(rows)); err != nil {
		return 0, err
	}
	return cost, admission.Spend(ctx, cost)
}

// estimateAttributeCount omits chunks, and assumes that an old image has as many attributes as the new one.
func estimateAttributeCount(row kv.Row) int {
	header, data, _ := decodeHeader(row.Value) // decodeRow reports the errors.
	count, _, _ := decodeUvarint(data)
	return bits.OnesCount8(header.layout) * int(min(count, uint64(len(data))))
}

// spendOnAttributes charges for the attributes of records that spentCost does not cover.
func spendOnAttributes(ctx context.Context, records []Record, spentCost int) error {
	count := 0
	for i := range records {
		count += len(records[i].NewImage) + len(records[i].OldImage)
	}
	return admission.Spend(ctx, max(attributeCost*count-spentCost, 0))
}

func sumValueBytes(rows []kv.Row) (byteCount int) {
	for _, row := range rows {
		byteCount += len(row.Value)
	}
	return byteCount
}
