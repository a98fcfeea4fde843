package table

import (
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// getCommitID follows docs/guide/streams.md.
func getCommitID(sequenceNumber string) string {
	return sequenceNumber[:21] + "/" + strconv.FormatUint(must(strconv.ParseUint(sequenceNumber[21:], 10, 64))/65536, 10)
}

func TestRecordsOfOneTransactionShareACommitIDAcrossTables(t *testing.T) {
	node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
	arns := []string{node.createTable(bothImagesMember).LatestStreamArn, node.createTable(bothImagesMember, `"TableName": "refunds"`).LatestStreamArn}
	for _, id := range []string{"first", "second"} {
		mustWrite(t, node.Service, &WriteRequest{Operation: TransactWriteItems, Actions: []Action{
			{Kind: ActionPut, TableName: "orders", Item: makeItem("id", id)}, {Kind: ActionPut, TableName: "refunds", Item: makeItem("id", id)},
		}})
	}
	var commitIDs []string
	for _, arn := range arns {
		records, _ := node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
		for _, record := range records {
			commitIDs = append(commitIDs, getCommitID(record.Position.String()))
		}
	}
	if len(commitIDs) != 4 || commitIDs[0] != commitIDs[2] || commitIDs[1] != commitIDs[3] || commitIDs[0] == commitIDs[1] {
		t.Errorf("commit ids are %v, expected two, each once in each table", commitIDs)
	}
}
