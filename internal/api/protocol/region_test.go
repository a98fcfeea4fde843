package protocol

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestRetryInAnotherRegionMayRepeatItsARNs(t *testing.T) {
	const update = `{"TableName":"arn:aws:dynamodb:eu-west-1:000000000000:table/accounts","Key":{"id":{"S":"a"}},` + addOne + `}`
	formatTransaction := func(token string) string {
		return fmt.Sprintf(`{"ClientRequestToken":%q,"TransactItems":[{"Update":%s}]}`, token, update)
	}
	f := newFixture(t, kvtest.NewModel())
	f.requireSuccess("TransactWriteItems", formatTransaction("first"))
	f.caller.InvocationID = "call-1"
	f.requireSuccess("UpdateItem", update)

	f.caller.Region, f.caller.IsRetry = "us-west-2", true
	f.requireSuccess("UpdateItem", update)
	f.caller.InvocationID, f.caller.IsRetry = "call-2", false
	f.requireSuccess("TransactWriteItems", formatTransaction("first"))
	f.checkError("TransactWriteItems", formatTransaction("second"), "ValidationException", "Invalid AWS region")
	f.checkError("UpdateItem", update, "ValidationException", "Invalid AWS region")
	f.checkBalance("a", "2")
}
