package stream

import (
	"context"
	"math/bits"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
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
	// maxPageDelay is below the wait after which a bulk call is refused, so pacing never refuses a page.
	maxPageDelay = time.Second
)

// admitPage treats a consumer that follows the stream's end as part of the writes that it
// reads, which pacing would not lessen. A consumer with a backlog is bulk work, but it must
// be able to catch up. So a page waits less than half of the time in which the last was written.
func admitPage(ctx context.Context, descriptor *Descriptor, position *cursor, version kv.Version) error {
	if err := admission.UseTable(ctx, admission.TableUse{Table: descriptor.TableName}); err != nil {
		return err
	}
	if position.hasBacklogWithin(minPacedPageSpan) || position.Next.getVersion()+recentVersionCount > version {
		admission.SkipPacing(ctx)
	} else if position.Backlog > 0 {
		admission.LimitDelay(ctx, min(time.Millisecond<<min(position.Backlog, 32)/8, maxPageDelay))
		return admission.Reserve(ctx, recordByteCost*maxPageBytes)
	} else {
		admission.LimitDelay(ctx, maxPageDelay)
	}
	return nil
}

// encodeBacklog returns the cursor's Backlog after a full page whose records span that many versions.
func encodeBacklog(span kv.Version) uint8 {
	return 1 + uint8(bits.Len64(uint64(span/versionsPerMillisecond)))
}

// hasBacklogWithin reports whether the next page is predicted to be full, and to span fewer versions than maxSpan.
func (c *cursor) hasBacklogWithin(maxSpan kv.Version) bool {
	return c.Backlog > 0 && c.Backlog < encodeBacklog(maxSpan)
}

func spendOnRows(ctx context.Context, rows []kv.Row) error {
	cost := 0
	for _, row := range rows {
		cost += recordByteCost * len(row.Value)
	}
	return admission.Spend(ctx, cost)
}
