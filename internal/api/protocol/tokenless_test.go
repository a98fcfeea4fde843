package protocol

import "testing"

func TestUnsafeTransactionWithoutATokenIsAValidationError(t *testing.T) {
	f := newAccountsFixture(t, "alice")
	const refusal = "has no idempotency token"
	f.caller.InvocationID = ""
	f.checkError("TransactWriteItems", `{"TransactItems":[{"Put":{"TableName":"payments","Item":`+aliceKey+`}},{"Update":{`+aliceTarget+
		`,"UpdateExpression":"SET held = balance, balance = :zero","ExpressionAttributeValues":{":zero":{"N":"0"}}}}]}`, "ValidationException", refusal)
	f.checkError("ExecuteTransaction", formatStatements("TransactStatements", "UPDATE accounts SET held = balance SET balance = 0 WHERE id = 'alice'"), "ValidationException", refusal)
	f.checkBalance("alice", "100")
	f.checkRows("SELECT * FROM payments", ``)
}
