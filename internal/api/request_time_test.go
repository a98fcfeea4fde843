package api

import (
	"context"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

func TestWriteCarriesItsDateOnANodeWithoutCredentials(t *testing.T) {
	const layout = "20060102T150405Z"
	server := startServer(t, Config{Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		return []byte(request.Time.Format(layout))
	})})
	recent, old := time.Now().UTC().Add(-10*time.Minute).Format(layout), time.Now().UTC().Add(-20*time.Minute).Format(layout)
	server.sendCall("{}", "X-Amz-Date", recent).requireContent(t, 200, recent)
	server.sendCall("{}", "X-Amz-Date", old).requireContent(t, 400, "Signature expired")
	server.sendCall("{}", "X-Amz-Date", old, "X-Amz-Target", "DynamoDB_20120810.GetItem").requireContent(t, 200, "")
}

func TestWriteWithATokenNeedsADate(t *testing.T) {
	const (
		refusal = "needs an X-Amz-Date header"
		put     = `{"TableName":"accounts","Item":{"id":{"S":"alice"}}}`
		insert  = `{"Statement":"INSERT INTO accounts VALUE {'id': 'alice'}"}`
	)
	server := startServer(t, Config{Handler: protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()}))})
	sendCall := func(operation, body string, headers ...string) testResponse {
		return server.sendCall(body, append(headers, "X-Amz-Target", "DynamoDB_20120810."+operation)...)
	}
	sendCall("CreateTable", `{"TableName":"accounts","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}`).requireContent(t, 200, "")
	for _, header := range []string{"Idempotency-Key", "amz-sdk-invocation-id"} {
		sendCall("PutItem", put, header, "call").requireContent(t, 400, refusal)
		sendCall("PutItem", put, header, "call", "amz-sdk-request", "attempt=2").requireContent(t, 500, "#OutcomeUnknown")
		sendCall("ExecuteStatement", insert, header, "call").requireContent(t, 400, refusal)
		sendCall("BatchExecuteStatement", `{"Statements":[`+insert+`]}`, header, "call").requireContent(t, 200, refusal)
		sendCall("DeleteTable", `{"TableName":"accounts"}`, header, "call").requireContent(t, 400, refusal)
	}
	sendCall("TransactWriteItems", `{"ClientRequestToken":"call","TransactItems":[{"Put":`+put+`}]}`).requireContent(t, 400, refusal)

	// A read and a write with no token need no date. The refusals left no item and no record.
	sendCall("ExecuteStatement", `{"Statement":"SELECT * FROM accounts"}`, "amz-sdk-invocation-id", "call").requireContent(t, 200, `"Items":[]`)
	sendCall("PutItem", put).requireContent(t, 200, "")
	sendCall("PutItem", put, "Idempotency-Key", "call", "X-Amz-Date", time.Now().UTC().Format("20060102T150405Z")).requireContent(t, 200, "")
}
