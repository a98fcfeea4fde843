package bulk

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"sync"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// dataSet describes a table whose items have one size.
type dataSet struct {
	name      string
	itemCount int
	// formatPayload returns the JSON of an item's one attribute besides its key.
	formatPayload func() string
}

var (
	smallItems  = dataSet{"small", 10_000, func() string { return formatText(100) }}
	largeItems  = dataSet{"large", 100, func() string { return formatText(400_000) }}
	numberLists = dataSet{"numbers", 41, sync.OnceValue(func() string {
		return `{"L":` + formatList(130_000, func(int) string { return `{"N":"1e125"}` }) + "}"
	})}
)

var getCorpus = sync.OnceValue(func() string {
	var corpus strings.Builder
	for corpus.Len() < 4<<20 {
		corpus.WriteString(rand.Text())
	}
	return corpus.String()
})

// formatText returns a different string each time, so that no write is a no-op.
func formatText(size int) string {
	corpus := getCorpus()
	return `{"S":"` + corpus[mathrand.IntN(len(corpus)-size):][:size] + `"}`
}

func formatList(elementCount int, formatElement func(index int) string) string {
	elements := make([]string, elementCount)
	for index := range elements {
		elements[index] = formatElement(index)
	}
	return "[" + strings.Join(elements, ",") + "]"
}

// formatKey returns the key attribute of an item. Indexes wrap around at the item count.
func (c *client) formatKey(index int) string {
	return fmt.Sprintf(`"pk":{"S":"item-%d"}`, index%c.dataSet.itemCount)
}

func (c *client) formatBatchGet(keyCount int) string {
	first := mathrand.IntN(c.dataSet.itemCount)
	keys := formatList(keyCount, func(offset int) string { return "{" + c.formatKey(first+offset) + "}" })
	return fmt.Sprintf(`{"RequestItems":{%q:{"Keys":%s}}}`, c.tableName, keys)
}

func (c *client) formatBatchWrite(first, itemCount int) string {
	return fmt.Sprintf(`{"RequestItems":{%q:%s}}`, c.tableName, formatList(itemCount, func(offset int) string {
		return fmt.Sprintf(`{"PutRequest":{"Item":{%s,"payload":%s}}}`, c.formatKey(first+offset), c.dataSet.formatPayload())
	}))
}

// fillTable replaces the table of the client's data set.
func (c *client) fillTable(ctx context.Context) error {
	if err := c.connection.RecreateTable(ctx, wire.NewTableDefinition(c.tableName, "pk")); err != nil {
		return err
	}
	batchSize := min(max((1<<20)/len(c.dataSet.formatPayload()), 1), 25)
	for first := 0; first < c.dataSet.itemCount; first += batchSize {
		if err := c.caller.WriteBatch(ctx, []byte(c.formatBatchWrite(first, batchSize))); err != nil {
			return err
		}
	}
	return nil
}
