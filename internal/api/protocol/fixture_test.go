package protocol

import (
	"context"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
)

const (
	accountsARN = "arn:aws:dynamodb:eu-west-1:" + AccountID + ":table/accounts"
	aliceKey    = `{"id":{"S":"alice"}}`
	aliceTarget = `"TableName":"accounts","Key":` + aliceKey
	addOne      = `"UpdateExpression":"ADD #b :one","ExpressionAttributeNames":{"#b":"balance"},"ExpressionAttributeValues":{":one":{"N":"1"}}`
)

// fixture is a Handler over the tables "accounts" and "payments", both with streams.
type fixture struct {
	t       testing.TB
	handler *Handler
	caller  Request
}

func newFixture(t testing.TB, store kv.Store) *fixture {
	f := &fixture{t, NewHandler(table.NewService(table.Config{Store: store})), Request{AccessKeyID: "KEY", Region: "eu-west-1", Rights: auth.GrantAll()}}
	for _, name := range []string{"accounts", "payments"} {
		f.requireSuccess("CreateTable", formatCreateTable(name))
	}
	return f
}

func formatCreateTable(name string) string {
	return `{"TableName":"` + name + `","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"NEW_AND_OLD_IMAGES"}}`
}

// sendCall overwrites the body after the call, as a transport's buffer reuse does.
func (f *fixture) sendCall(operation, body string) Response {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	request := f.caller
	request.Operation, request.Body = operation, []byte(body)
	response := f.handler.Handle(ctx, &request, nil)
	clear(request.Body)
	if response.InternalError != nil || !json.Valid(response.Body) {
		f.t.Fatalf("%s %.500s: response %.500s, internal error %v", operation, body, response.Body, response.InternalError)
	}
	return response
}

// requireSuccess returns the response's member at path.
func (f *fixture) requireSuccess(operation, body string, path ...any) (result any) {
	f.t.Helper()
	response := f.sendCall(operation, body)
	if err := json.Unmarshal(response.Body, &result); err != nil || response.Status != 200 {
		f.t.Fatalf("%s %.500s: status %d, %s", operation, body, response.Status, response.Body)
	}
	for _, step := range path {
		if index, isIndex := step.(int); isIndex {
			result = result.([]any)[index]
		} else {
			result = result.(map[string]any)[step.(string)]
		}
	}
	return result
}

func (f *fixture) checkResult(operation, body, expectedJSON string) {
	f.t.Helper()
	var expected any
	if err := json.Unmarshal([]byte(expectedJSON), &expected); err != nil {
		f.t.Fatal(err)
	}
	if actual := f.requireSuccess(operation, body); !reflect.DeepEqual(actual, expected) {
		f.t.Errorf("%s %s:\n  actual %v\nexpected %v", operation, body, actual, expected)
	}
}

func (f *fixture) checkError(operation, body, code, message string) {
	f.t.Helper()
	if response := f.sendCall(operation, body); response.ErrorCode != code || !strings.Contains(string(response.Body), message) {
		f.t.Errorf("%s %.300s:\n  actual %.500s\nexpected %s with %q", operation, body, response.Body, code, message)
	}
}

// openStream returns the bodies of DescribeStream, GetShardIterator and GetRecords for "accounts".
func (f *fixture) openStream() (describeBody, iteratorBody, recordsBody string) {
	arn := f.requireSuccess("DescribeTable", `{"TableName":"accounts"}`, "Table", "LatestStreamArn").(string)
	describeBody = `{"StreamArn":"` + arn + `"}`
	shardID := f.requireSuccess("DescribeStream", describeBody, "StreamDescription", "Shards", 0, "ShardId").(string)
	iteratorBody = `{"StreamArn":"` + arn + `","ShardId":"` + shardID + `","ShardIteratorType":"TRIM_HORIZON"}`
	return describeBody, iteratorBody, string(f.sendCall("GetShardIterator", iteratorBody).Body)
}

func repeatElement(element string, count int) string {
	return strings.TrimSuffix(strings.Repeat(element+",", count), ",")
}
