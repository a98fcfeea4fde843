package table

import (
	"errors"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

func TestUndecodableRowIsLocatedWithoutItsData(t *testing.T) {
	const secret = "private-account"
	put := makeSingleWrite(Action{TableName: "orders", Item: makeItem("id", secret, "color", secret, "note", "n", "body", strings.Repeat("large", 4000))})
	put.Identity.ClientToken = secret
	scanTable := func(node *ordersNode, _ string) error {
		_, err := node.Scan(t.Context(), &PageRequest{TableName: "orders"})
		return err
	}
	for expected, testCase := range map[string]struct {
		keyClass []byte
		readRow  func(node *ordersNode, iterator string) error
	}{
		"item of table id 1, key hash": {keys.ItemPrefix(0), scanTable},
		"chunks of table id 1, key":    {keys.ChunkPrefix(0), scanTable},
		"entry of index id 3, key hash": {keys.IndexPrefix(0), func(node *ordersNode, _ string) error {
			_, err := node.Scan(t.Context(), &PageRequest{TableName: "orders", IndexName: "by_color"})
			return err
		}},
		"token record, key": {keys.TokenShardPrefix(0), func(node *ordersNode, _ string) error {
			_, err := node.Write(t.Context(), put)
			return err
		}},
		"stream record, key": {keys.StreamPrefix(0), func(node *ordersNode, iterator string) error {
			_, err := node.GetRecords(t.Context(), &schema.GetRecordsRequest{ShardIterator: iterator})
			return err
		}},
	} {
		for expectedClass, damage := range map[error]func(value []byte) []byte{
			corruption.ErrCorrupt:        func(value []byte) []byte { return value[:2] },
			corruption.ErrUnknownVersion: func(value []byte) []byte { return append([]byte{0x77}, value[1:]...) },
		} {
			if strings.HasPrefix(expected, "chunks") { // They have no version of their own.
				expectedClass = corruption.ErrCorrupt
			}
			model := teststore.NewModel(t)
			node := newOrdersNode(t, Config{Store: model})
			iterator := node.openFirstShard(node.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
			node.updateTable(colorIndexMember)
			must(0, updateDescriptor(t.Context(), model, "orders", func(table *catalog.Table) bool {
				table.Indexes[0].State = catalog.IndexActive
				return true
			}))
			mustWrite(t, node.Service, put)
			must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				for _, row := range model.ListRows(kv.PrefixRange(testCase.keyClass[:1])) {
					transaction.Write(kv.Set(row.Key, damage(row.Value)))
				}
				return nil
			}))
			if err := testCase.readRow(node, iterator); !errors.Is(err, expectedClass) || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), secret) {
				t.Errorf("the error is %v, expected %q and %q", err, expected, expectedClass)
			}
		}
	}
}
