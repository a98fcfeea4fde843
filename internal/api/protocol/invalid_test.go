package protocol

import (
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

const (
	serialization = "SerializationException"
	validation    = "ValidationException"
	putPrefix     = `{"TableName":"accounts","Item":{"id":{"S":"a"},"v":`
	deleteAlice   = `{"DeleteRequest":{"Key":` + aliceKey + `}}`
)

var invalidCalls = []struct{ operation, body, code, message string }{
	{"CreateGlobalTable", `{}`, "UnknownOperationException", "no global tables"},
	{"Put\"Item\xff", `{}`, "UnknownOperationException", "X-Amz-Target"},

	{"PutItem", ``, serialization, ""},
	{"PutItem", `null`, serialization, ""},
	{"PutItem", putPrefix, serialization, ""},
	{"PutItem", putPrefix + `{"S":"a"}}}{`, serialization, "after the request"},
	{"PutItem", putPrefix + `{"S":"a"}}}x`, serialization, "after the request"},
	{"PutItem", putPrefix + `{"S":"a"}},"TableName":"payments"}`, serialization, "TableName appears twice"},
	{"PutItem", putPrefix + `{"N":1}}}`, serialization, ""},
	{"PutItem", putPrefix + strings.Repeat(`{"L":[`, 1_000_000), serialization, ""},
	{"PutItem", `{"Unknown":` + strings.Repeat(`[`, 1_000_000), serialization, ""},
	{"Scan", `{"TableName":"accounts","Limit":99999999999999999999}`, serialization, ""},
	{"Scan", "{\"TableName\":\"accounts\",\"FilterExpression\":\"\xff\"}", serialization, "UTF-8"},
	{"CreateTable", `{"KeySchema":{}}`, serialization, "at 'KeySchema'"},
	{"CreateTable", `{"KeySchema":[` + repeatElement(`{}`, 200_000) + `]}`, validation, "the limit is"},
	{"GetRecords", `{"ShardIterator":"x"}`, validation, ""},

	{"PutItem", putPrefix + `{"N":"1e999999999999"}}}`, validation, "1 validation error detected: Number overflow"},
	{"PutItem", putPrefix + strings.Repeat(`{"L":[`, 40) + strings.Repeat(`]}`, 40) + `}}`, validation, "Nesting Levels"},
	{"PutItem", putPrefix + `{"N":"x"}},"ReturnValues":"SOME"}`, validation, "Value 'SOME' at 'returnValues'"},
	{"PutItem", putPrefix + `{"S":"a"}},"ReturnValues":"ALL_NEW"}`, validation, "ALL_OLD or NONE"},
	{"PutItem", `{"Item":null}`, validation, "2 validation errors detected: Value null at 'item'"},
	{"DeleteItem", `{"TableName":"a b","Key":{}}`, validation, "regular expression pattern"},
	{"DeleteItem", `{` + aliceTarget + `,"Expected":{},"ConditionExpression":"a = b"}`, validation, "both expression and non-expression"},
	{"DeleteItem", `{"TableName":"arn:aws:dynamodb:eu-west-2:000000000000:table/accounts","Key":{}}`, validation, "Invalid AWS region"},
	{"DeleteItem", `{"TableName":"arn:aws:dynamodb:eu-west-1:123456789012:table/accounts","Key":{}}`, "AccessDeniedException", "account 123456789012"},
	{"DescribeTable", `{"TableName":"arn:aws:dynamodb:eu-west-1:123456789012:table/accounts"}`, "AccessDeniedException", "account 123456789012"},
	{"DeleteItem", `{` + aliceTarget + `,"ExpressionAttributeValues":{":v":` + strings.Repeat(`{"L":[`, 70) + strings.Repeat(`]}`, 70) + `}}`, validation, "limit for key :v"},
	{"PutItem", putPrefix + `{"N":"x"},"":{"N":"1"}}}`, validation, "Empty attribute name"},
	{"UpdateItem", `{"TableName":"𝒜𝒜","Key":{}}`, validation, "2 validation errors detected"},
	{"UpdateItem", `{` + aliceTarget + `,"ReturnConsumedCapacity":"SOME","ReturnValues":"ANY"}`, validation, "1 validation error detected: Value 'ANY'"},
	{"Scan", `{"TableName":"accounts","ConditionalOperator":"NOR","Limit":0}`, validation, "enum value set: [AND, OR]"},
	{"TransactWriteItems", `{"TransactItems":[{"Delete":{` + aliceTarget + `,"ConditionExpression":"` + strings.Repeat("a", 5000) + `"}}]}`, validation, "expression size: 5000"},
	{"GetShardIterator", `{"Timestamp":"yesterday"}`, serialization, "cannot be converted to Date"},
	{"Query", `{"TableName":"accounts"}`, validation, "KeyConditionExpression parameter must be specified"},
	{"Query", `{"TableName":"accounts","KeyConditions":{}}`, validation, ""},
	{"Scan", `{"TableName":"accounts","Limit":0}`, validation, "greater than or equal to 1"},
	{"Scan", `{"TableName":"accounts","IndexName":""}`, validation, "indexName"},
	{"Scan", `{"TableName":"accounts","Segment":2,"TotalSegments":2}`, validation, "zero-based"},
	{"Scan", `{"TableName":"accounts","Select":"COUNT","ProjectionExpression":"a"}`, validation, "only the Count"},

	{"ExecuteStatement", `{}`, validation, "Value null at 'statement'"},
	{"ExecuteStatement", `{"Statement":"` + strings.Repeat("(", 8193) + `"}`, validation, "less than or equal to 8192"},
	{"ExecuteStatement", `{"Statement":"` + strings.Repeat("(", 8192) + `"}`, validation, "well formed"},
	{"ExecuteStatement", `{"Statement":"a","Statement":"b"}`, serialization, "Statement appears twice"},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts","Parameters":[]}`, validation, "at 'parameters'"},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts","Parameters":[{"N":"1e2147483648"}]}`, validation, "cannot be converted"},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts","Limit":0}`, validation, "at 'limit'"},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts","NextToken":"AQ=="}`, validation, "Invalid NextToken"},
	{"ExecuteStatement", `{"Statement":"DELETE FROM absent WHERE id = 'a'"}`, "ResourceNotFoundException", ""},
	{"BatchExecuteStatement", `{"Statements":[` + repeatElement(`{}`, 1_000_000) + `]}`, validation, "less than or equal to 25"},
	{"BatchExecuteStatement", formatStatements("Statements", "SELECT * FROM accounts", insertAlice), validation, "Read and write"},
	{"BatchExecuteStatement", formatStatements("Statements", insertAlice, "DELETE FROM accounts WHERE id = 'alice'"), validation, "duplicates"},
	{"ExecuteTransaction", `{}`, validation, "Value null at 'transactStatements'"},
	{"ExecuteTransaction", formatStatements("TransactStatements", insertAlice, "SELECT * FROM accounts"), validation, "both read and write"},
	{"ExecuteTransaction", formatStatements("TransactStatements", insertAlice, insertAlice), validation, "multiple operations on one item"},
	{"ExecuteTransaction", formatStatements("TransactStatements", insertAlice, "DELETE FROM payments"), "TransactionCanceledException", "[None, ValidationError]"},

	{"BatchWriteItem", `{}`, validation, "Value null at 'requestItems'"},
	{"BatchWriteItem", `{"RequestItems":{}}`, validation, "greater than or equal to 1"},
	{"BatchWriteItem", `{"RequestItems":{"accounts":[{}]}}`, validation, "exactly one of"},
	{"BatchWriteItem", `{"RequestItems":{"accounts":[{"PutRequest":{}}]}}`, validation, "must not be null"},
	{"BatchWriteItem", `{"RequestItems":{"a\"b":[` + deleteAlice + `]}}`, validation, "Map keys must satisfy"},
	{"BatchWriteItem", `{"RequestItems":{"accounts":[` + repeatElement(`{}`, 1_000_000) + `]}}`, validation, "less than or equal to 25"},
	{"BatchWriteItem", `{"RequestItems":{"accounts":[` + repeatElement(deleteAlice, 25) + `],"payments":[` + deleteAlice + `]}}`, validation, "Too many items"},
	{"BatchGetItem", `{"RequestItems":{"accounts":{}}}`, validation, "greater than or equal to 1"},
	{"BatchGetItem", `{"RequestItems":{"accounts":{"Keys":[null]}}}`, validation, "does not match the schema"},
	{"TransactWriteItems", `{"TransactItems":[` + repeatElement(`{}`, 1_000_000) + `]}`, validation, "less than or equal to 100"},
	{"TransactWriteItems", `{"TransactItems":[{"Delete":{` + aliceTarget + `},"Put":{}}]}`, validation, "should contain"},
	{"TransactWriteItems", `{"TransactItems":[{"Delete":{` + aliceTarget + `}},{"Update":{` + aliceTarget + `}}]}`, validation, "transactItems.2.member.update.updateExpression"},
	{"TransactWriteItems", `{"ClientRequestToken":"","TransactItems":[{"Delete":{` + aliceTarget + `}}]}`, validation, "clientRequestToken"},
	{"TransactGetItems", `{"TransactItems":[{}]}`, validation, "transactItems.1.member.get"},
}

func TestInvalidCallsAreRefusedAndWriteNothing(t *testing.T) {
	store, everything := kvtest.NewModel(), kv.Range{End: []byte{0xff}}
	f := newFixture(t, store)
	rowsBefore := store.ListRows(everything)
	for _, invalid := range invalidCalls {
		f.checkError(invalid.operation, invalid.body, invalid.code, invalid.message)
	}
	if rowsAfter := store.ListRows(everything); len(rowsBefore) == 0 || !reflect.DeepEqual(rowsAfter, rowsBefore) {
		t.Errorf("the store changed from %d to %d rows", len(rowsBefore), len(rowsAfter))
	}
}

func TestManyElementsTakeBoundedMemory(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	body := putPrefix + `{"SS":[` + repeatElement(`""`, MaxRequestBytes/4) + `]}}}`
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.checkError("PutItem", body, validation, "Item size has exceeded")
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 8*MaxRequestBytes {
		t.Errorf("allocated %d bytes for a body of %d", allocatedBytes, len(body))
	}
}

// FuzzHandle checks that any body gets a JSON answer that is not a server error.
func FuzzHandle(fuzzer *testing.F) {
	for _, valid := range validCalls {
		fuzzer.Add(valid.operation, valid.body)
	}
	for _, invalid := range invalidCalls {
		fuzzer.Add(invalid.operation, invalid.body[:min(len(invalid.body), 2000)])
	}
	fuzzer.Add("CreateTable", formatCreateTable("refunds"))
	fuzzer.Fuzz(func(t *testing.T, operation, body string) {
		if response := newFixture(t, kvtest.NewModel()).sendCall(operation, body); response.Status >= 500 {
			t.Errorf("status %d: %s", response.Status, response.Body)
		}
	})
}
