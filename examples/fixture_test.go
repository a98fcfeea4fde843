// Package examples tests the example programs as processes, against `lamina dev`.
package examples

import (
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"

	"github.com/beacon-ledger/lamina/examples/endpoint"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const createdAt = "2027-01-08T12:00:00Z"

// document is a decoded item. Its numbers are float64.
type document = map[string]any

func TestMain(m *testing.M) { laminatest.RunTests(m) }

// fixture is a server with the README's tables.
type fixture struct {
	t         *testing.T
	url       string
	tables    *dynamodb.Client
	streams   *dynamodbstreams.Client
	streamARN *string
}

func newFixture(t *testing.T, serverArguments ...string) *fixture {
	t.Parallel()
	config, url := endpoint.LoadConfig(), laminatest.StartDev(t, serverArguments...)
	config.BaseEndpoint = &url
	f := &fixture{t: t, url: url, tables: dynamodb.NewFromConfig(config), streams: dynamodbstreams.NewFromConfig(config)}
	_, err := f.tables.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: aws.String("accounts"), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: defineStringAttributes("account_id"), KeySchema: buildKeySchema("account_id"),
	})
	laminatest.RequireNoError(t, err)
	payments, err := f.tables.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: aws.String("payments"), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: defineStringAttributes("payer_id", "payment_id", "created_at", "status"),
		KeySchema:            buildKeySchema("payer_id", "payment_id"),
		LocalSecondaryIndexes: []types.LocalSecondaryIndex{{
			IndexName: aws.String("by_time"), KeySchema: buildKeySchema("payer_id", "created_at"),
			Projection: &types.Projection{ProjectionType: types.ProjectionTypeKeysOnly},
		}},
		GlobalSecondaryIndexes: []types.GlobalSecondaryIndex{{
			IndexName: aws.String("by_status"), KeySchema: buildKeySchema("status", "created_at"),
			Projection: &types.Projection{ProjectionType: types.ProjectionTypeAll},
		}},
		StreamSpecification: &types.StreamSpecification{StreamEnabled: aws.Bool(true), StreamViewType: types.StreamViewTypeNewAndOldImages},
	})
	laminatest.RequireNoError(t, err)
	f.streamARN = payments.TableDescription.LatestStreamArn
	return f
}

func defineStringAttributes(names ...string) (definitions []types.AttributeDefinition) {
	for _, name := range names {
		definitions = append(definitions, types.AttributeDefinition{AttributeName: &name, AttributeType: types.ScalarAttributeTypeS})
	}
	return definitions
}

func buildKeySchema(names ...string) (schema []types.KeySchemaElement) {
	for index, name := range names {
		schema = append(schema, types.KeySchemaElement{AttributeName: &name, KeyType: []types.KeyType{types.KeyTypeHash, types.KeyTypeRange}[index]})
	}
	return schema
}

func (f *fixture) encodeItem(item document) map[string]types.AttributeValue {
	encoded, err := attributevalue.MarshalMap(item)
	laminatest.RequireNoError(f.t, err)
	return encoded
}

func (f *fixture) decodeItems(items ...map[string]types.AttributeValue) (documents []document) {
	laminatest.RequireNoError(f.t, attributevalue.UnmarshalListOfMaps(items, &documents))
	return documents
}

func (f *fixture) putItem(tableName string, item document) {
	_, err := f.tables.PutItem(f.t.Context(), &dynamodb.PutItemInput{TableName: &tableName, Item: f.encodeItem(item)})
	laminatest.RequireNoError(f.t, err)
}

func (f *fixture) setBalance(accountID string, balance int) {
	f.putItem("accounts", document{"account_id": accountID, "balance": balance})
}

// queryItems reads one partition of a table, or of its index if indexName is not nil.
func (f *fixture) queryItems(tableName string, indexName *string, keyName, keyValue string) []document {
	output, err := f.tables.Query(f.t.Context(), &dynamodb.QueryInput{
		TableName: &tableName, IndexName: indexName, KeyConditionExpression: aws.String("#key = :value"),
		ExpressionAttributeNames: map[string]string{"#key": keyName}, ExpressionAttributeValues: f.encodeItem(document{":value": keyValue}),
	})
	laminatest.RequireNoError(f.t, err)
	return f.decodeItems(output.Items...)
}

func (f *fixture) requireBalance(accountID string, expected float64) {
	f.t.Helper()
	laminatest.RequireEqual(f.t, "account", f.queryItems("accounts", nil, "account_id", accountID), []document{{"account_id": accountID, "balance": expected}})
}

func (f *fixture) listShards() []streamtypes.Shard {
	output, err := f.streams.DescribeStream(f.t.Context(), &dynamodbstreams.DescribeStreamInput{StreamArn: f.streamARN})
	laminatest.RequireNoError(f.t, err)
	return output.StreamDescription.Shards
}

// runPayment pays the account "merchant" through url and requires expectedOutcome. arguments override the other flags.
func (f *fixture) runPayment(expectedOutcome, url, paymentID, payerID string, amount int, arguments ...string) {
	f.t.Helper()
	command := laminatest.NewCommand(f.t, laminatest.BuildProgram(f.t, "examples/payment"), append([]string{
		"-id", paymentID, "-payer", payerID, "-merchant", "merchant", "-amount", strconv.Itoa(amount), "-created-at", createdAt,
	}, arguments...)...)
	command.Env, command.Stderr = laminatest.BuildClientEnvironment(url), f.t.Output()
	output, _ := command.Output() // The exit code is checked below.
	laminatest.RequireEqual(f.t, "outcome of "+paymentID, strings.TrimSpace(string(output)), expectedOutcome)
	// `go run` reports every failure as 1, which must therefore not mean a final outcome.
	exitCodes := map[string]int{"paid": 0, "unknown": 1, "declined": 3, "invalid": 4}
	laminatest.RequireEqual(f.t, "exit code", command.ProcessState.ExitCode(), exitCodes[expectedOutcome])
}

func buildPaymentItem(paymentID string, amount float64) document {
	return document{"payer_id": "payer", "payment_id": paymentID, "merchant_id": "merchant", "amount": amount, "status": "PENDING", "created_at": createdAt}
}
