package stream

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// recentVersionCount is about 10 s on both stores. It affects only priority, never results.
	recentVersionCount = 10_000_000
	// recordByteCost covers the two images of a record, and their JSON.
	recordByteCost = 2 * admission.ReturnedByteCost
)

// admitPage treats a consumer that follows the stream's end as part of the writes that it
// reads, which pacing would not lessen. A consumer with a backlog is bulk work.
func admitPage(ctx context.Context, descriptor *Descriptor, position *cursor, version kv.Version) error {
	if err := admission.UseTable(ctx, admission.TableUse{Table: descriptor.TableName}); err != nil {
		return err
	}
	if position.Next.getVersion()+recentVersionCount > version {
		admission.SkipPacing(ctx)
	} else if position.HasBacklog {
		return admission.Reserve(ctx, recordByteCost*maxPageBytes)
	}
	return nil
}

func spendOnRows(ctx context.Context, rows []kv.Row) error {
	cost := 0
	for _, row := range rows {
		cost += recordByteCost * len(row.Value)
	}
	return admission.Spend(ctx, cost)
}
