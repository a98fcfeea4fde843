package protocol

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
)

const aliceItem = `{"id":{"S":"alice"},"balance":{"N":"3"}}`

// validCalls run in order.
var validCalls = []struct{ operation, body, expected string }{
	{"GetItem", `{` + aliceTarget + `}`, `{}`},
	{"PutItem", `{"TableName":"accounts","Item":` + aliceKey + `,"Expected":{"id":{"Exists":false}},"ReturnValues":null,"UpdateExpression":7}`, `{}`},
	{"UpdateItem", `{` + aliceTarget + `,` + addOne + `,"ReturnValues":"UPDATED_NEW"}`, `{"Attributes":{"balance":{"N":"1"}}}`},
	{"UpdateItem", `{` + aliceTarget + `,` + addOne + `,"ReturnValues":"UPDATED_OLD"}`, `{"Attributes":{"balance":{"N":"1"}}}`},
	{"UpdateItem", `{` + aliceTarget + `,"AttributeUpdates":{"balance":{"Action":"ADD","Value":{"N":"1"}}},"ReturnValues":"ALL_NEW"}`, `{"Attributes":` + aliceItem + `}`},
	{"GetItem", `{` + aliceTarget + `,"AttributesToGet":["absent"]}`, `{"Item":{}}`},
	{"GetItem", `{"TableName":"` + accountsARN + `","Key":` + aliceKey + `,"ReturnConsumedCapacity":"INDEXES"}`,
		`{"Item":` + aliceItem + `,"ConsumedCapacity":{"TableName":"` + accountsARN + `","CapacityUnits":0.5,"Table":{"CapacityUnits":0.5}}}`},
	{"Query", `{"TableName":"accounts","KeyConditions":{"id":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"alice"}]}}}`,
		`{"Count":1,"ScannedCount":1,"Items":[` + aliceItem + `]}`},
	{"Scan", `{"TableName":"accounts","Limit":1,"ScanFilter":{"balance":{"ComparisonOperator":"NULL"}}}`,
		`{"Count":0,"ScannedCount":1,"Items":[],"LastEvaluatedKey":` + aliceKey + `}`},
	{"Scan", `{"TableName":"accounts","Select":"COUNT","Segment":0,"TotalSegments":1}`, `{"Count":1,"ScannedCount":1}`},
	{"BatchGetItem", `{"RequestItems":{"payments":{"Keys":[` + aliceKey + `]},"` + accountsARN + `":{"Keys":[{"id":{"S":"bob"}},` + aliceKey + `]}}}`,
		`{"Responses":{"payments":[],"` + accountsARN + `":[` + aliceItem + `]},"UnprocessedKeys":{}}`},
	{"TransactGetItems", `{"TransactItems":[{"Get":{"TableName":"payments","Key":` + aliceKey + `}},{"Get":{` + aliceTarget + `}}]}`,
		`{"Responses":[{},{"Item":` + aliceItem + `}]}`},
	{"BatchWriteItem", `{"RequestItems":{"payments":[{"PutRequest":{"Item":` + aliceItem + `}}],"accounts":[{"DeleteRequest":{"Key":` + aliceKey + `}}]}}`,
		`{"UnprocessedItems":{}}`},
	{"TransactWriteItems", `{"TransactItems":[{"Update":{` + aliceTarget + `,` + addOne + `,"ConditionExpression":"attribute_not_exists(id)"}}],"ReturnConsumedCapacity":"TOTAL"}`,
		`{"ConsumedCapacity":[{"TableName":"accounts","CapacityUnits":2,"WriteCapacityUnits":2}]}`},
	{"DeleteItem", `{"TableName":"payments","Key":` + aliceKey + `,"ReturnValues":"ALL_OLD"}`, `{"Attributes":` + aliceItem + `}`},
	{"ExecuteStatement", `{"Statement":"UPDATE accounts SET balance = balance + ? WHERE id = ? RETURNING MODIFIED NEW *","Parameters":[{"N":"2"},{"S":"alice"}]}`,
		`{"Items":[{"balance":{"N":"3"}}]}`},
	{"ExecuteStatement", `{"Statement":"SELECT * FROM accounts WHERE id = 'alice'","Limit":1,"ConsistentRead":true,"ReturnConsumedCapacity":"TOTAL"}`,
		`{"Items":[` + aliceItem + `],"ConsumedCapacity":{"TableName":"accounts","CapacityUnits":1}}`},
	{"BatchExecuteStatement", formatStatements("Statements", "SELECT id FROM accounts WHERE id = 'alice'", "SELECT * FROM absent WHERE id = 'a'", "SELECT * FROM payments WHERE id = 'a'"),
		`{"Responses":[{"TableName":"accounts","Item":` + aliceKey + `},{"Error":{"Code":"ResourceNotFound","Message":"Requested resource not found"}},{"TableName":"payments"}]}`},
	{"ExecuteTransaction", formatStatements("TransactStatements", "SELECT * FROM payments WHERE id = 'a'", "SELECT * FROM accounts WHERE id = 'alice'"),
		`{"Responses":[{},{"Item":` + aliceItem + `}]}`},
	{"ListTables", `{"Limit":1}`, `{"TableNames":["accounts"],"LastEvaluatedTableName":"accounts"}`},
	{"DescribeEndpoints", `{}`, `{"Endpoints":[{"Address":"localhost:8000","CachePeriodInMinutes":1440}]}`},
}

func TestResponseShapes(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.caller.Host = []byte("localhost:8000")
	for i, valid := range validCalls {
		f.caller.InvocationID = fmt.Sprint(i)
		f.checkResult(valid.operation, valid.body, valid.expected)
	}
}

func TestTokenSources(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	for _, step := range []struct{ accessKeyID, idempotencyKey, invocationID, expectedBalance string }{
		{"A", "", "call-a", "1"},
		{"A", "", "call-b", "2"},
		{"A", "", "call-1", "3"},
		{"A", "", "call-1", "3"},
		{"B", "", "call-1", "3"},
		{"A", "key-1", "call-2", "4"},
		{"B", "key-1", "call-3", "4"},
	} {
		f.caller.AccessKeyID, f.caller.IdempotencyKey, f.caller.InvocationID = step.accessKeyID, step.idempotencyKey, step.invocationID
		f.checkResult("UpdateItem", `{`+aliceTarget+`,`+addOne+`,"ReturnValues":"UPDATED_NEW"}`, `{"Attributes":{"balance":{"N":"`+step.expectedBalance+`"}}}`)
	}
	f.checkError("DeleteItem", `{`+aliceTarget+`}`, "IdempotentParameterMismatchException", `"Message"`)
	f.checkError("TransactWriteItems", `{"ClientRequestToken":"key-2","TransactItems":[{"Delete":{`+aliceTarget+`}}]}`, "IdempotentParameterMismatchException", "")
}

func TestBatchRetryWithReorderedTablesIsAReplay(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	const puts = `[{"PutRequest":{"Item":` + aliceItem + `}}]`
	f.caller.InvocationID = "call-1"
	f.requireSuccess("BatchWriteItem", `{"RequestItems":{"accounts":`+puts+`,"payments":`+puts+`}}`)
	f.requireSuccess("DeleteItem", `{`+aliceTarget+`}`)
	f.requireSuccess("BatchWriteItem", `{"RequestItems":{"payments":`+puts+`,"accounts":`+puts+`}}`)
	f.checkResult("GetItem", `{`+aliceTarget+`}`, `{}`)
}

func TestUnprocessedRequestsCanBeResent(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	sendUntilProcessed := func(operation, requestItems, unprocessedName string) (responses []map[string]any) {
		for requestItems != "{}" {
			response := f.requireSuccess(operation, `{"RequestItems":`+requestItems+`}`).(map[string]any)
			unprocessed, _ := json.Marshal(response[unprocessedName])
			requestItems, responses = string(unprocessed), append(responses, response)
		}
		if len(responses) < 2 {
			t.Errorf("%s processed everything in one call", operation)
		}
		return responses
	}
	// Chunks are compressed, so only random data reaches the transaction size limit.
	randomBytes := make([]byte, 409_000*3/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes) // cannot fail
	data := base64.StdEncoding.EncodeToString(randomBytes)
	var puts, keys []string
	for index := range 50 {
		keys = append(keys, fmt.Sprintf(`{"id":{"S":"%d"}}`, index))
		puts = append(puts, fmt.Sprintf(`{"PutRequest":{"Item":{"id":{"S":"%d"},"data":{"S":"%s"}}}}`, index, data))
	}
	for _, batch := range [][]string{puts[:25], puts[25:]} {
		sendUntilProcessed("BatchWriteItem", `{"accounts":[`+strings.Join(batch, ",")+`]}`, "UnprocessedItems")
	}
	gets := `{"accounts":{"Keys":[` + strings.Join(keys, ",") + `],"ProjectionExpression":"#d","ExpressionAttributeNames":{"#d":"data"}}}`
	attributeCount := 0
	for _, response := range sendUntilProcessed("BatchGetItem", gets, "UnprocessedKeys") {
		for _, found := range response["Responses"].(map[string]any)["accounts"].([]any) {
			attributeCount += len(found.(map[string]any))
		}
	}
	if attributeCount != 50 {
		t.Errorf("read %d attributes, expected one from each of 50 items", attributeCount)
	}
}

func TestEveryOperationNeedsItsRight(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	describeBody, iteratorBody, recordsBody := f.openStream()
	const name, arn, other = `{"TableName":"accounts"`, `{"ResourceArn":"` + accountsARN + `"`, `"TableName":"payments","Key":` + aliceKey
	both, payments := []string{"accounts", "payments"}, []string{"payments"}
	sufficient := map[auth.Right]*auth.Rights{auth.Describe: {Admin: both}, auth.Read: {Read: both}, auth.Write: {Write: both}, auth.Admin: {Admin: both}}
	insufficient := map[auth.Right]*auth.Rights{
		auth.Describe: {Write: payments, Admin: payments},
		auth.Read:     {Write: payments, Admin: both},
		auth.Write:    {Read: both, Write: payments, Admin: both},
		auth.Admin:    {Write: both, Admin: payments},
	}
	testCases := []struct {
		right           auth.Right
		operation, body string
	}{
		{auth.Write, "PutItem", `{"TableName":"` + accountsARN + `","Item":` + aliceKey + `}`},
		{auth.Write, "UpdateItem", `{` + aliceTarget + `}`},
		{auth.Write, "DeleteItem", `{` + aliceTarget + `}`},
		{auth.Write, "BatchWriteItem", `{"RequestItems":{"payments":[{"DeleteRequest":{"Key":` + aliceKey + `}}],"accounts":[{"PutRequest":{"Item":` + aliceKey + `}}]}}`},
		{auth.Write, "TransactWriteItems", `{"TransactItems":[{"Delete":{` + other + `}},{"Delete":{` + aliceTarget + `}}]}`},
		{auth.Write, "ExecuteStatement", `{"Statement":"INSERT INTO accounts VALUE {'id': 'bob'}"}`},
		{auth.Write, "BatchExecuteStatement", formatStatements("Statements", "DELETE FROM payments WHERE id = 'a'", "DELETE FROM accounts WHERE id = 'a'")},
		{auth.Write, "ExecuteTransaction", formatStatements("TransactStatements", "DELETE FROM payments WHERE id = 'a'", "DELETE FROM accounts WHERE id = 'a'")},
		{auth.Read, "ExecuteStatement", `{"Statement":"SELECT * FROM accounts"}`},
		{auth.Read, "BatchExecuteStatement", formatStatements("Statements", "SELECT * FROM accounts WHERE id = 'a'")},
		{auth.Read, "ExecuteTransaction", formatStatements("TransactStatements", "SELECT * FROM accounts WHERE id = 'a'")},
		{auth.Read, "GetItem", `{` + aliceTarget + `}`},
		{auth.Read, "BatchGetItem", `{"RequestItems":{"payments":{"Keys":[` + aliceKey + `]},"accounts":{"Keys":[` + aliceKey + `]}}}`},
		{auth.Read, "TransactGetItems", `{"TransactItems":[{"Get":{` + other + `}},{"Get":{` + aliceTarget + `}}]}`},
		{auth.Read, "Query", name + `,"KeyConditionExpression":"id = :id","ExpressionAttributeValues":{":id":{"S":"a"}}}`},
		{auth.Read, "Scan", name + `}`},
		{auth.Read, "GetShardIterator", iteratorBody},
		{auth.Read, "GetRecords", recordsBody},
		{auth.Read, "GetTransactions", `{"TableNames":["payments","accounts"],"From":"oldest"}`},
		{auth.Describe, "DescribeStream", describeBody},
		{auth.Describe, "DescribeTable", name + `}`},
		{auth.Describe, "DescribeTimeToLive", name + `}`},
		{auth.Describe, "DescribeContinuousBackups", name + `}`},
		{auth.Describe, "ListTagsOfResource", arn + `}`},
		{auth.Describe, "DescribeContributorInsights", name + `}`},
		{auth.Describe, "ListContributorInsights", name + `}`},
		{auth.Describe, "DescribeKinesisStreamingDestination", name + `}`},
		{auth.Admin, "TagResource", arn + `,"Tags":[{"Key":"a","Value":"b"}]}`},
		{auth.Admin, "UntagResource", arn + `,"TagKeys":["a"]}`},
		{auth.Admin, "UpdateTimeToLive", name + `,"TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expiry"}}`},
		{auth.Admin, "UpdateTable", name + `,"StreamSpecification":{"StreamEnabled":false}}`},
		{auth.Admin, "DeleteTable", name + `}`},
		{auth.Admin, "CreateTable", formatCreateTable("accounts")},
	}
	uncovered := maps.Clone(operations)
	for _, operation := range []string{
		// These need no right.
		"ListTables", "ListStreams", "DescribeLimits", "DescribeEndpoints",
		"ListGlobalTables", "DescribeGlobalTable", "DescribeGlobalTableSettings", "ListBulkOperations", "DescribeBulkOperation",
		"LookupToken", // TestLookupNeedsTheReadRightOnEveryTableOfTheWrite checks it.
		// These need a backup location; TestCallsFollowAccessRules in test/backup checks their rights.
		"UpdateContinuousBackups", "CreateBackup", "DescribeBackup", "DeleteBackup", "ListBackups",
		"RestoreTableToPointInTime", "RestoreTableFromBackup", "ExportTableToPointInTime", "DescribeExport", "ListExports",
		"ImportTable", "DescribeImport", "ListImports", // TestImportReachesOnlyWhatTheCallerMay checks them.
		// These never succeed; TestAbsentFeaturesAreDescribedAsDisabled checks their rights.
		"GetResourcePolicy", "DescribeTableReplicaAutoScaling",
	} {
		delete(uncovered, operation)
	}
	for _, testCase := range testCases {
		delete(uncovered, testCase.operation)
		message := "lacks the " + string(testCase.right) + " right on table accounts"
		f.caller.IdempotencyKey, f.caller.Rights = testCase.operation, insufficient[testCase.right]
		f.checkError(testCase.operation, testCase.body, "AccessDeniedException", message)
		f.caller.Rights = sufficient[testCase.right]
		f.requireSuccess(testCase.operation, testCase.body)
		f.caller.Rights = insufficient[testCase.right] // For a write, this would be a replay.
		f.checkError(testCase.operation, testCase.body, "AccessDeniedException", message)
	}
	for operation := range uncovered {
		t.Errorf("%s has no test case", operation)
	}

	const check = `{"TransactItems":[{"Delete":{` + other + `}},{"ConditionCheck":{` + aliceTarget + `,"ConditionExpression":"attribute_not_exists(x)"}}]}`
	f.caller.IdempotencyKey, f.caller.Rights = "", insufficient[auth.Read]
	f.checkError("TransactWriteItems", check, "AccessDeniedException", "lacks the read right")
	f.caller.Rights = insufficient[auth.Write]
	f.requireSuccess("TransactWriteItems", check)
}

func TestListsOmitTablesWithoutRights(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.caller.Rights = &auth.Rights{Read: []string{"pay*"}}
	for _, operation := range []string{"ListTables", "ListStreams"} {
		if body := string(f.sendCall(operation, `{"Limit":1}`).Body); strings.Contains(body, "accounts") || !strings.Contains(body, "payments") {
			t.Errorf("%s returned %s", operation, body)
		}
	}
	f.caller.Rights = nil
	f.checkResult("ListTables", `{"Limit":1}`, `{"TableNames":[]}`)
}

func TestRetryableErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewFaultStore(kvtest.NewModel())
		f := newFixture(t, store)
		for _, testCase := range []struct {
			storeError     error
			operation      string
			isRetry        bool
			expectedStatus int
			expectedCode   string
		}{
			{kv.ErrOverloaded, "DeleteItem", false, 400, "ThrottlingException"},
			{kv.ErrUnavailable, "DeleteItem", false, 503, "ServiceUnavailable"},
			{kv.ErrUnavailable, "GetItem", true, 503, "ServiceUnavailable"},
			{kv.ErrUnavailable, "DeleteItem", true, 500, "OutcomeUnknown"},
			{kv.ErrUnavailable, "DeleteTable", true, 500, "OutcomeUnknown"},
		} {
			store.SetError(testCase.storeError)
			f.caller.InvocationID, f.caller.IsRetry = "call-1", testCase.isRetry
			response := f.sendCall(testCase.operation, `{`+aliceTarget+`}`)
			if response.Status != testCase.expectedStatus || response.ErrorCode != testCase.expectedCode || response.RetryAfter <= 0 {
				t.Errorf("%+v: status %d, retry after %v, %s", testCase, response.Status, response.RetryAfter, response.Body)
			}
		}
	})
}

func TestWriteDecoderResolvesAnyRegion(t *testing.T) {
	request, err := NewWriteDecoder()(table.UpdateItem, []byte(`{"TableName":"`+accountsARN+`","Key":`+aliceKey+`,`+addOne+`}`))
	if err != nil || request.Actions[0].TableName != "accounts" || request.Actions[0].Update == nil {
		t.Errorf("decoded %+v, error %v", request, err)
	}
}

func BenchmarkDecodeTransaction(b *testing.B) {
	update := `{"Update":{` + aliceTarget + `,` + addOne + `,"ConditionExpression":"#b >= :one"}}`
	body := []byte(`{"ClientRequestToken":"token","TransactItems":[{"Put":{"TableName":"payments","Item":` + aliceItem + `}},` + update + `,` + update + `]}`)
	decodeWrite := NewWriteDecoder()
	b.ReportAllocs()
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		if _, err := decodeWrite(table.TransactWriteItems, body); err != nil {
			b.Fatal(err)
		}
	}
}

func TestFilterOnUnprojectedAttribute(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	const hashKey = `{"AttributeName":"id","KeyType":"HASH"}`
	f.requireSuccess("CreateTable", `{"TableName":"refunds","BillingMode":"PAY_PER_REQUEST",
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"a","AttributeType":"N"},{"AttributeName":"b","AttributeType":"N"}],
		"KeySchema":[`+hashKey+`,{"AttributeName":"a","KeyType":"RANGE"}],"LocalSecondaryIndexes":[{"IndexName":"by-b",
		"KeySchema":[`+hashKey+`,{"AttributeName":"b","KeyType":"RANGE"}],"Projection":{"ProjectionType":"KEYS_ONLY"}}]}`)
	f.requireSuccess("PutItem", `{"TableName":"refunds","Item":{"id":{"S":"x"},"a":{"N":"1"},"b":{"N":"1"},"note":{"S":"x"}}}`)
	const filter = `{"TableName":"refunds","IndexName":"by-b","FilterExpression":"note = :x","ExpressionAttributeValues":{":x":{"S":"x"}}`
	f.checkError("Query", filter+`,"KeyConditionExpression":"id = :x"}`, validation, "does not project one or more filter attributes: [note]")
	f.checkResult("Scan", filter+`}`, `{"Count":0,"ScannedCount":1,"Items":[]}`)
	f.checkResult("Scan", filter+`,"ProjectionExpression":"note"}`, `{"Count":1,"ScannedCount":1,"Items":[{"note":{"S":"x"}}]}`)
}
