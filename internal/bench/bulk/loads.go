package bulk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// load is one kind of costly traffic.
type load struct {
	name string
	// clientCount is the default number of clients, each of which sends one call after another.
	clientCount int
	// dataSet is what the load reads or overwrites, or nil.
	dataSet *dataSet
	// runClient sends calls until ctx ends.
	runClient func(ctx context.Context, c *client) error
}

var loads = []load{
	{"scans", 400, &smallItems, func(ctx context.Context, c *client) error { return c.scanRepeatedly(ctx, "") }},
	{"short-scans", 400, &smallItems, func(ctx context.Context, c *client) error { return c.scanRepeatedly(ctx, `"Limit":50,`) }},
	{"legacy-filters", 8, &smallItems, func(ctx context.Context, c *client) error {
		values := formatList(9000, func(index int) string { return fmt.Sprintf(`{"S":"value-%d"}`, index) })
		return c.scanRepeatedly(ctx, `"ScanFilter":{"payload":{"ComparisonOperator":"IN","AttributeValueList":`+values+`}},`)
	}},
	{"batch-gets", 200, &smallItems, repeatCall(wire.BatchGetItem, func(c *client) string { return c.formatBatchGet(100) })},
	{"batch-writes", 256, &smallItems, repeatCall(wire.BatchWriteItem, func(c *client) string {
		return c.formatBatchWrite(rand.IntN(smallItems.itemCount), 25)
	})},
	{"large-gets", 1000, &largeItems, repeatCall(wire.GetItem, func(c *client) string {
		return fmt.Sprintf(`{"TableName":%q,"Key":{%s}}`, c.tableName, c.formatKey(rand.IntN(largeItems.itemCount)))
	})},
	{"condition-checks", 32, &largeItems, repeatCall(wire.TransactWriteItems, func(c *client) string {
		return `{"TransactItems":` + formatList(100, func(index int) string {
			return fmt.Sprintf(`{"ConditionCheck":{"TableName":%q,"Key":{%s},"ConditionExpression":"attribute_exists(payload)"}}`, c.tableName, c.formatKey(index))
		}) + "}"
	})},
	{"large-transactions", 32, &largeItems, repeatCall(wire.TransactWriteItems, func(c *client) string {
		return `{"TransactItems":` + formatList(10, func(index int) string {
			key := fmt.Sprintf(`"pk":{"S":"client-%d-%d"}`, c.index, index)
			return fmt.Sprintf(`{"Put":{"TableName":%q,"Item":{%s,"payload":%s}}}`, c.tableName, key, largeItems.formatPayload())
		}) + "}"
	})},
	{"unread-responses", 34, &largeItems, func(ctx context.Context, c *client) error {
		for ctx.Err() == nil {
			connection, err := c.caller.SendUnanswered(wire.NewRequest(wire.BatchGetItem, []byte(c.formatBatchGet(40))))
			if err != nil {
				return err
			}
			c.recordCall(0, 0)
			wait.Sleep(ctx, 10*time.Second)
			connection.Close()
		}
		return nil
	}},
	{"long-numbers", 12, &numberLists, repeatCall(wire.BatchGetItem, func(c *client) string { return c.formatBatchGet(41) })},
	{"list-conditions", 8, &numberLists, repeatCall(wire.TransactWriteItems, func(c *client) string {
		condition := strings.TrimSuffix(strings.Repeat("attribute_exists(payload[99999]) AND ", 100), " AND ")
		return `{"TransactItems":` + formatList(10, func(index int) string {
			return fmt.Sprintf(`{"ConditionCheck":{"TableName":%q,"Key":{%s},"ConditionExpression":%q}}`, c.tableName, c.formatKey(index), condition)
		}) + "}"
	})},
	{"wide-tables", 1, nil, func(ctx context.Context, c *client) error { return c.createTables(ctx, 20, c.createWideTable) }},
	{"expiring-tables", 1, nil, func(ctx context.Context, c *client) error { return c.createTables(ctx, 1000, c.createExpiringTable) }},
}

// repeatCall returns a client that repeats one operation.
func repeatCall(operation wire.Operation, formatBody func(*client) string) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) (err error) {
		for err == nil {
			_, err = c.sendCall(ctx, operation, formatBody(c))
		}
		return err
	}
}

// scanRepeatedly scans the whole table again and again. members is empty or ends with a comma.
func (c *client) scanRepeatedly(ctx context.Context, members string) error {
	for cursor := ""; ; {
		response, err := c.sendCall(ctx, wire.Scan, fmt.Sprintf(`{%s%s"TableName":%q}`, members, cursor, c.tableName))
		if err != nil {
			return err
		}
		cursor = ""
		if decoder := wire.NewDecoder(response); decoder.FindMember("LastEvaluatedKey") {
			cursor = `"ExclusiveStartKey":` + string(decoder.SkipValue()) + ","
		}
	}
}

// createTables calls create for up to tableCount new tables, which are dropped after the load.
func (c *client) createTables(ctx context.Context, tableCount int, create func(ctx context.Context, name string) error) error {
	for index := range tableCount {
		name, start := fmt.Sprintf("%s-%d-%d", c.tableName, c.index, index), time.Now()
		c.createdTables = append(c.createdTables, name)
		if err := create(ctx, name); err != nil {
			return err
		}
		c.recordCall(0, time.Since(start))
	}
	return nil
}

// createWideTable creates an empty table with 20 indexes and a high capacity.
func (c *client) createWideTable(ctx context.Context, name string) error {
	throughput := wire.Object{"ReadUnitsPerSecond": 1_000_000, "WriteUnitsPerSecond": 1_000_000}
	attributes := []string{"pk"}
	var indexes []wire.Object
	for index := range 20 {
		attribute := fmt.Sprint("attribute", index)
		attributes = append(attributes, attribute)
		indexes = append(indexes, wire.Object{
			"IndexName": attribute, "KeySchema": wire.NewKeySchema(attribute),
			"Projection": wire.Object{"ProjectionType": "ALL"}, "WarmThroughput": throughput,
		})
	}
	definition := wire.NewTableDefinition(name, "pk")
	definition["AttributeDefinitions"] = wire.DefineStringAttributes(attributes...)
	definition["GlobalSecondaryIndexes"] = indexes
	definition["WarmThroughput"] = throughput
	return c.connection.RecreateTable(ctx, definition)
}

func (c *client) createExpiringTable(ctx context.Context, name string) error {
	if err := c.connection.RecreateTable(ctx, wire.NewTableDefinition(name, "pk")); err != nil {
		return err
	}
	specification := wire.Object{"Enabled": true, "AttributeName": "expires_at"}
	return c.connection.CallJSON(ctx, wire.UpdateTimeToLive, wire.Object{"TableName": name, "TimeToLiveSpecification": specification}, nil)
}
