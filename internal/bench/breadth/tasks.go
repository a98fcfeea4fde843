package breadth

import (
	"context"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const backfilledIndexName = "by_category"

func (t *table) defineTable() wire.Object {
	definition := wire.NewTableDefinition(t.name, "pk", "sk")
	definition["StreamSpecification"] = wire.Object{"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"}
	return definition
}

func defineCategoryIndex() wire.Object {
	return wire.Object{"IndexName": backfilledIndexName, "KeySchema": wire.NewKeySchema("category"), "Projection": wire.Object{"ProjectionType": "ALL"}}
}

func (t *table) createTable(ctx context.Context, _ *wire.Caller) (transfer, error) {
	return transfer{}, t.recreateTable(ctx, t.defineTable())
}

func (t *table) recreateTable(ctx context.Context, definition wire.Object) error {
	err := t.client.RecreateTable(ctx, definition)
	if err == nil {
		t.description, err = t.client.DescribeTable(ctx, t.name)
	}
	return err
}

func (t *table) deleteTable(ctx context.Context, _ *wire.Caller) (transfer, error) {
	return transfer{}, t.client.DropTable(ctx, t.name)
}

// readStream reads the INSERT record of every item.
func (t *table) readStream(ctx context.Context, caller *wire.Caller) (transfer, error) {
	return t.readRecords(ctx, caller, t.itemCount)
}

// readRecords reads the whole stream, one shard after another.
func (t *table) readRecords(ctx context.Context, caller *wire.Caller, expectedCount int) (moved transfer, err error) {
	t.shards, err = t.client.ListShards(ctx, t.description.LatestStreamArn, "")
	if err != nil {
		return moved, err
	}
	for _, shard := range t.shards {
		iterator, err := t.client.GetShardIterator(ctx, t.description.LatestStreamArn, shard.ID, "TRIM_HORIZON")
		for hasRecords := true; err == nil && hasRecords && iterator != ""; {
			var page wire.RecordPage
			page, err = caller.GetRecords(ctx, iterator, nil, func(decoder *wire.Decoder) { decoder.SkipValue() })
			moved.itemCount += page.RecordCount
			moved.byteCount += page.Size
			iterator, hasRecords = page.NextIterator, page.RecordCount > 0
		}
		if err != nil {
			return moved, err
		}
	}
	if moved.itemCount != expectedCount {
		return moved, fmt.Errorf("the stream has %d records, expected %d", moved.itemCount, expectedCount)
	}
	return moved, nil
}

// pollIdleShard reads from the end of a shard, as a consumer that has caught up does.
func (t *table) pollIdleShard(ctx context.Context, caller *wire.Caller, _ int) (transfer, error) {
	if t.latestIterator.Load() == nil {
		iterator, err := t.client.GetShardIterator(ctx, t.description.LatestStreamArn, t.shards[len(t.shards)-1].ID, "LATEST")
		if err != nil {
			return transfer{}, err
		}
		t.latestIterator.Store(&iterator)
	}
	page, err := caller.GetRecords(ctx, *t.latestIterator.Load(), nil, func(decoder *wire.Decoder) { decoder.SkipValue() })
	if page.RecordCount > 0 {
		err = fmt.Errorf("the page has %d records, expected 0", page.RecordCount)
	}
	return transfer{byteCount: page.Size}, err
}

func (t *table) backfillIndex(ctx context.Context, _ *wire.Caller) (transfer, error) {
	err := t.client.CallJSON(ctx, wire.UpdateTable, wire.Object{
		"TableName":                   t.name,
		"AttributeDefinitions":        wire.DefineStringAttributes("category"),
		"GlobalSecondaryIndexUpdates": []wire.Object{{"Create": defineCategoryIndex()}},
	}, nil)
	if err != nil {
		return transfer{}, err
	}
	return transfer{itemCount: t.itemCount}, wire.WaitUntil(ctx, func() (bool, error) {
		description, err := t.client.DescribeTable(ctx, t.name)
		return len(description.GlobalSecondaryIndexes) == 1 && description.GlobalSecondaryIndexes[0].IndexStatus == "ACTIVE", err
	})
}

// expireItems enables TTL, by which every item has already expired, and waits until the table is empty.
func (t *table) expireItems(ctx context.Context, _ *wire.Caller) (transfer, error) {
	specification := wire.Object{"Enabled": true, "AttributeName": "expires_at"}
	if err := t.client.CallJSON(ctx, wire.UpdateTimeToLive, wire.Object{"TableName": t.name, "TimeToLiveSpecification": specification}, nil); err != nil {
		return transfer{}, err
	}
	return transfer{itemCount: t.itemCount - int(t.deletedCount.Load())}, wire.WaitUntil(ctx, func() (bool, error) {
		var output struct {
			Count            int
			LastEvaluatedKey wire.Object
		}
		err := t.client.CallJSON(ctx, wire.Scan, wire.Object{"TableName": t.name, "Limit": 1, "Select": "COUNT"}, &output)
		return output.Count == 0 && output.LastEvaluatedKey == nil, err
	})
}
