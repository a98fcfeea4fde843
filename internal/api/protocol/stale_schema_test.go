package protocol

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

// runWithTwoNodes stops the clock, so that the recent read version of staleNode omits the calls of schemaNode.
func runWithTwoNodes(t *testing.T, test func(t *testing.T, schemaNode, staleNode *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		schemaNode := newFixture(t, model)
		test(t, schemaNode, &fixture{t, NewHandler(table.NewService(table.Config{Store: model.NewClient()})), schemaNode.caller})
	})
}

func TestRetrySeesThatAnotherNodeReplacedItsTable(t *testing.T) {
	const payment = `{"ClientRequestToken":"order-1","TransactItems":[{"Put":{"TableName":"accounts","Item":` + aliceKey + `}}]}`
	for _, hasSeenRecord := range []bool{true, false} {
		runWithTwoNodes(t, func(_ *testing.T, schemaNode, staleNode *fixture) {
			staleNode.requireSuccess("DeleteItem", `{`+aliceTarget+`}`)
			schemaNode.requireSuccess("TransactWriteItems", payment)
			if hasSeenRecord {
				staleNode.requireSuccess("DeleteItem", `{`+aliceTarget+`}`)
			}
			schemaNode.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
			schemaNode.requireSuccess("CreateTable", formatCreateTable("accounts"))
			staleNode.checkError("TransactWriteItems", payment, "TableReplacedException", "")
		})
	}
}

func TestPagedSelectUsesTheKeyOfATableThatAnotherNodeReplaced(t *testing.T) {
	for _, owners := range [][]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "e"}} { // Their hashes have both orders.
		partitions := "['" + strings.Join(owners, "', '") + "']"
		runWithTwoNodes(t, func(t *testing.T, schemaNode, staleNode *fixture) {
			staleNode.checkRows(insertAlice, ``)
			schemaNode.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
			schemaNode.createHistoryTable("accounts", owners, 3)
			if count := staleNode.countPagedRows("SELECT * FROM accounts WHERE owner IN "+partitions, 4, "NextToken", schemaNode); count != 6 {
				t.Errorf("the partitions %s gave %d rows, expected 6", partitions, count)
			}
		})
	}
}
