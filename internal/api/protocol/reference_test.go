package protocol

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/auth"
)

func TestReferenceNeedsTheRightToReadItsSource(t *testing.T) {
	const body = `{"TransactItems":[{"ConditionCheck":{` + aliceTarget + `,"ConditionExpression":"attribute_exists(id)"}},` +
		`{"Update":{"TableName":"payments","Key":` + aliceKey + `,"UpdateExpression":"SET seen = new_value(0, balance)"}}]}`
	f := newAccountsFixture(t, "alice")
	writer := *f
	writer.caller.Rights = &auth.Rights{Write: []string{"payments"}, Admin: []string{"*"}}
	writer.checkError("TransactWriteItems", body, "AccessDeniedException", "read right on table accounts")
	f.checkRows("SELECT seen FROM payments", ``)
	writer.caller.Rights.Read = []string{"accounts"}
	writer.requireSuccess("TransactWriteItems", body)
	f.checkRows("SELECT seen FROM payments", `{"seen":{"N":"100"}}`)
}

func TestReferenceThatChangesOnRepetitionNeedsAToken(t *testing.T) {
	formatCopy := func(update string) string {
		return `{"TransactItems":[{"Update":{` + aliceTarget + `,"UpdateExpression":"` + update +
			`","ExpressionAttributeValues":{":zero":{"N":"0"}}}},` +
			`{"Update":{"TableName":"payments","Key":` + aliceKey + `,"UpdateExpression":"SET seen = new_value(0, held)"}}]}`
	}
	f := newAccountsFixture(t, "alice")
	f.caller.InvocationID = ""
	f.checkError("TransactWriteItems", formatCopy("SET held = balance, balance = :zero"), "ValidationException", "no idempotency token")
	f.requireSuccess("TransactWriteItems", formatCopy("SET held = :zero"))
	f.checkRows("SELECT seen FROM payments", `{"seen":{"N":"0"}}`)
}
