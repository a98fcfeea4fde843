package table

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

func TestStreamOfARecreatedTableNamesThePreviousStream(t *testing.T) {
	node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
	previousLabel := ""
	for range 3 {
		table := node.createTable(bothImagesMember)
		described := must(node.DescribeStream(t.Context(), node.caller, &schema.DescribeStreamRequest{StreamArn: table.LatestStreamArn}))
		requireEqual(t, "PreviousStreamLabel", described.StreamDescription.PreviousStreamLabel, previousLabel)
		previousLabel = table.LatestStreamLabel
		must(0, node.deleteTable())
	}
}
