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
	// recordByteCost covers the two images of a record, and their JSON.
	recordByteCost = 2 * admission.ReturnedByteCost
)

// admitPage treats a consumer that follows the stream's end as part of the writes that it
// reads, which pacing would not lessen. A consumer with a backlog is bulk work, but it must
// be able to catch up. So a page waits less than half of the time in which the last was written.
func admitPage(ctx context.Context, descriptor *Descriptor, position *cursor, version kv.Version) error {
	if err := admission.UseTable(ctx, admission.TableUse{Table: descriptor.TableName}); err != nil {
		return err
	}
	if position.Next.getVersion()+recentVersionCount > version {
		admission.SkipPacing(ctx)
	} else if position.Backlog > 0 {
		admission.LimitDelay(ctx, time.Millisecond<<min(position.Backlog, 32)/8)
		return admission.Reserve(ctx, recordByteCost*maxPageBytes)
	}
	return nil
}

// encodeBacklog returns the cursor's Backlog after a full page whose records span that many versions.
func encodeBacklog(span kv.Version) uint8 {
	return 1 + uint8(bits.Len64(uint64(span/versionsPerMillisecond)))
}

func spendOnRows(ctx context.Context, rows []kv.Row) error {
	cost := 0
	for _, row := range rows {
		cost += recordByteCost * len(row.Value)
	}
	return admission.Spend(ctx, cost)
}
