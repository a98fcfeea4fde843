package breadth

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// table builds requests for a table whose items all have one size.
// Item indexes wrap around at itemCount.
type table struct {
	client        *wire.Client
	name          string
	label         string // the item size, as the report shows it
	payloadSize   int
	itemCount     int // a multiple of partitionSize
	partitionSize int
	batchSize     int // items per BatchWriteItem; divides partitionSize
	// multiItemSizes holds the item counts for BatchGetItem and transactions.
	multiItemSizes []int
	corpus         []byte

	description    wire.TableDescription // set by the CreateTable case
	shards         []wire.Shard          // set by the case that reads the whole stream
	deletedCount   atomic.Int64          // items that DeleteItem removed; TTL removes the others
	latestIterator atomic.Pointer[string]
}

func (t *table) formatPartitionKey(index int) string {
	return fmt.Sprintf(`{"S":"partition-%d"}`, index%t.itemCount/t.partitionSize)
}

func (t *table) formatKeyAttributes(index int) string {
	return fmt.Sprintf(`"pk":%s,"sk":{"S":"%010d"}`, t.formatPartitionKey(index), index%t.itemCount)
}

// formatItem returns a different payload each time, so that no write is a no-op.
func (t *table) formatItem(index int, expiresAt int64) string {
	payload := t.corpus[rand.IntN(len(t.corpus)-t.payloadSize):][:t.payloadSize]
	return fmt.Sprintf(`{%s,"category":{"S":"category-%d"},"revision":{"N":"0"},"expires_at":{"N":"%d"},"payload":{"S":"%s"}}`,
		t.formatKeyAttributes(index), index%1000, expiresAt, payload)
}

// formatRequest returns an object with TableName and the given members.
func (t *table) formatRequest(members ...string) string {
	return "{" + strings.Join(append(members, `"TableName":`+strconv.Quote(t.name)), ",") + "}"
}

func (t *table) formatKeyRequest(index int, members ...string) string {
	return t.formatRequest(append(members, `"Key":{`+t.formatKeyAttributes(index)+"}")...)
}

// formatList returns a JSON array for the itemCount consecutive items of a call.
func formatList(callIndex, itemCount int, formatElement func(index int) string) string {
	elements := make([]string, itemCount)
	for offset := range elements {
		elements[offset] = formatElement(callIndex*itemCount + offset)
	}
	return "[" + strings.Join(elements, ",") + "]"
}

// anyItemCount accepts a read response with at least one item.
const anyItemCount = -1

// newCase returns a case whose calls each write or read itemCount items.
func (t *table) newCase(operation wire.Operation, detail string, itemCount int, formatBody func(callIndex int) string) benchmarkCase {
	name := strings.TrimSpace(operation.String() + " " + detail)
	if itemCount != 0 {
		name = t.label + ": " + name
	}
	return benchmarkCase{name: name, call: func(ctx context.Context, caller *wire.Caller, callIndex int) (transfer, error) {
		body := []byte(formatBody(callIndex))
		if operation == wire.BatchWriteItem {
			return transfer{itemCount, len(body)}, caller.WriteBatch(ctx, body)
		}
		response, err := caller.Call(ctx, wire.NewRequest(operation, body))
		moved := transfer{itemCount, len(body) + len(response.Body)}
		if err != nil || operation.IsWrite() || itemCount == 0 {
			return moved, err
		}
		decoder := wire.NewDecoder(response.Body)
		moved.itemCount = t.countItems(operation, decoder)
		if moved.itemCount == 0 || itemCount != anyItemCount && moved.itemCount != itemCount {
			return moved, fmt.Errorf("the response has %d items, expected %d", moved.itemCount, max(itemCount, 1))
		}
		return moved, decoder.Err()
	}}
}

func (t *table) countItems(operation wire.Operation, decoder *wire.Decoder) (itemCount int) {
	switch operation {
	case wire.GetItem:
		if decoder.FindMember("Item") {
			itemCount = 1
		}
	case wire.BatchGetItem, wire.TransactGetItems:
		if decoder.FindMember("Responses") && (operation == wire.TransactGetItems || decoder.FindMember(t.name)) {
			itemCount = countNonEmptyElements(decoder)
		}
	default:
		if decoder.FindMember("ScannedCount") {
			itemCount, _ = strconv.Atoi(string(decoder.SkipValue()))
		}
	}
	return itemCount
}

func countNonEmptyElements(decoder *wire.Decoder) (count int) {
	for range decoder.Elements() {
		if string(decoder.SkipValue()) != "{}" {
			count++
		}
	}
	return count
}

func (c benchmarkCase) withCallCount(callCount int) benchmarkCase {
	c.callCount = callCount
	return c
}

func (c benchmarkCase) markRequired() benchmarkCase {
	c.isRequired = true
	return c
}

// newTaskCase returns a case that runs task once.
func (t *table) newTaskCase(name string, task func(context.Context, *wire.Caller) (transfer, error)) benchmarkCase {
	return benchmarkCase{name: t.label + ": " + name, callCount: 1, sequential: true,
		call: func(ctx context.Context, caller *wire.Caller, _ int) (transfer, error) { return task(ctx, caller) }}
}
