package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
)

type attributes = map[string]types.AttributeValue

var (
	accountsTable = aws.String("accounts")
	aliceKey      = attributes{"id": &types.AttributeValueMemberS{Value: "alice"}}
)

// startNode starts a server that verifies signatures, over a table service of its own.
func startNode(t *testing.T, store kv.Store) (*testServer, aws.Config) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", "write = ['accounts']\nadmin = ['accounts']"))
	server := startServer(t, Config{CredentialsFile: path, Handler: protocol.NewHandler(table.NewService(table.Config{Store: store}))})
	return server, server.getSDKConfig("KEY", testSecret)
}

func createAccountsTable(t *testing.T, client *dynamodb.Client) *types.TableDescription {
	output, err := client.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName:            accountsTable,
		BillingMode:          types.BillingModePayPerRequest,
		KeySchema:            []types.KeySchemaElement{{AttributeName: aws.String("id"), KeyType: types.KeyTypeHash}},
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: aws.String("id"), AttributeType: types.ScalarAttributeTypeS}},
		StreamSpecification:  &types.StreamSpecification{StreamEnabled: aws.Bool(true), StreamViewType: types.StreamViewTypeNewImage},
	})
	requireSuccess(t, err)
	return output.TableDescription
}

// incrementBalance returns the new balance.
func incrementBalance(t *testing.T, client *dynamodb.Client) (int, error) {
	output, err := client.UpdateItem(t.Context(), &dynamodb.UpdateItemInput{
		TableName: accountsTable, Key: aliceKey, UpdateExpression: aws.String("ADD balance :one"),
		ExpressionAttributeValues: attributes{":one": &types.AttributeValueMemberN{Value: "1"}}, ReturnValues: types.ReturnValueUpdatedNew,
	})
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(output.Attributes["balance"].(*types.AttributeValueMemberN).Value)
}

func TestSDKReadsItemsErrorsAndRecords(t *testing.T) {
	_, config := startNode(t, teststore.Open(t))
	ctx := t.Context()
	client := dynamodb.NewFromConfig(config, func(options *dynamodb.Options) { options.EnableAcceptEncodingGzip = true })
	streamARN := createAccountsTable(t, client).LatestStreamArn
	expected := attributes{"id": aliceKey["id"], "note": &types.AttributeValueMemberS{Value: strings.Repeat("\"é\n", 5000)}}
	_, err := client.PutItem(ctx, &dynamodb.PutItemInput{TableName: accountsTable, Item: expected})
	requireSuccess(t, err)
	found, err := client.GetItem(ctx, &dynamodb.GetItemInput{TableName: accountsTable, Key: aliceKey})
	requireSuccess(t, err)
	if !reflect.DeepEqual(found.Item, expected) {
		t.Error("GetItem returned another item")
	}

	condition := aws.String("attribute_not_exists(id)")
	_, err = client.DeleteItem(ctx, &dynamodb.DeleteItemInput{
		TableName: accountsTable, Key: aliceKey, ConditionExpression: condition, ReturnValuesOnConditionCheckFailure: "ALL_OLD",
	})
	if failed, ok := errors.AsType[*types.ConditionalCheckFailedException](err); !ok || !reflect.DeepEqual(failed.Item, expected) {
		t.Errorf("DeleteItem: %v, expected a failed condition with the item", err)
	}
	_, err = client.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{{
		Delete: &types.Delete{TableName: accountsTable, Key: aliceKey, ConditionExpression: condition, ReturnValuesOnConditionCheckFailure: "ALL_OLD"},
	}}})
	if canceled, ok := errors.AsType[*types.TransactionCanceledException](err); !ok ||
		!strings.HasSuffix(canceled.ErrorMessage(), "[ConditionalCheckFailed]") || !reflect.DeepEqual(canceled.CancellationReasons[0].Item, expected) {
		t.Errorf("TransactWriteItems: %v, expected a cancellation with the item", err)
	}
	_, err = client.GetItem(ctx, &dynamodb.GetItemInput{TableName: aws.String("payments"), Key: aliceKey})
	requireErrorCode(t, err, "AccessDeniedException")

	streams := dynamodbstreams.NewFromConfig(config)
	description, err := streams.DescribeStream(ctx, &dynamodbstreams.DescribeStreamInput{StreamArn: streamARN})
	requireSuccess(t, err)
	recordCount := 0
	for _, shard := range description.StreamDescription.Shards {
		iterator, err := streams.GetShardIterator(ctx, &dynamodbstreams.GetShardIteratorInput{StreamArn: streamARN, ShardId: shard.ShardId, ShardIteratorType: "TRIM_HORIZON"})
		requireSuccess(t, err)
		page, err := streams.GetRecords(ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: iterator.ShardIterator})
		requireSuccess(t, err)
		for _, record := range page.Records {
			recordCount++
			if record.EventName != "INSERT" || *record.AwsRegion != config.Region || len(record.Dynamodb.NewImage) != len(expected) {
				t.Errorf("unexpected record %+v", record)
			}
		}
	}
	if recordCount != 1 {
		t.Errorf("the stream has %d records, expected 1", recordCount)
	}
}

type httpClientFunc func(*http.Request) (*http.Response, error)

func (f httpClientFunc) Do(request *http.Request) (*http.Response, error) { return f(request) }

// forwardRequest sends request to s and keeps its Host header, as a load balancer does.
func (s *testServer) forwardRequest(request *http.Request) (*http.Response, error) {
	request.Host, request.URL.Host = request.URL.Host, s.address
	return s.httpClient.Do(request)
}

func TestSDKRetryOnAnotherNodeReplaysTheResult(t *testing.T) {
	stores := teststore.OpenClients(t, 2)
	first, config := startNode(t, stores[0])
	second, _ := startNode(t, stores[1])
	config.HTTPClient = httpClientFunc(func(request *http.Request) (*http.Response, error) {
		if isRetryAttempt([]byte(request.Header.Get("Amz-Sdk-Request"))) {
			return second.forwardRequest(request)
		}
		response, err := first.forwardRequest(request)
		readResponse(t, response, err).requireContent(t, 200, "")
		return nil, io.ErrUnexpectedEOF // The response is lost.
	})
	client := dynamodb.NewFromConfig(config)
	createAccountsTable(t, client)
	_, err := client.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: accountsTable, Item: aliceKey, ConditionExpression: aws.String("attribute_not_exists(id)")})
	requireSuccess(t, err)
	if balance, err := incrementBalance(t, client); err != nil || balance != 1 {
		t.Errorf("balance is %d, error %v; expected 1", balance, err)
	}
}

func TestDrainUnderLoadFailsNoSDKCall(t *testing.T) {
	stores := teststore.OpenClients(t, 2)
	first, config := startNode(t, stores[0])
	second, _ := startNode(t, stores[1])
	// Like a TCP load balancer, this connects to the second node once the first is not ready.
	transport := &http.Transport{DialContext: func(_ context.Context, network, _ string) (net.Conn, error) {
		if first.isDraining.Load() {
			return net.Dial(network, second.address)
		}
		return net.Dial(network, first.address)
	}}
	defer transport.CloseIdleConnections()
	config.HTTPClient = &http.Client{Transport: transport}
	client := dynamodb.NewFromConfig(config)
	createAccountsTable(t, client)

	var successCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for ; !isStopped.Load(); successCount.Add(1) {
				if _, err := incrementBalance(t, client); err != nil {
					t.Error(err)
				}
			}
		})
	}
	waitUntil(t, "calls succeed", func() bool { return successCount.Load() > 50 })
	first.stop()
	isStopped.Store(true)
	workers.Wait()
	if balance, err := incrementBalance(t, client); err != nil || balance != int(successCount.Load())+1 {
		t.Errorf("balance is %d after %d calls, error %v", balance, successCount.Load()+1, err)
	}
}

func TestSDKRecordsRunningBalances(t *testing.T) {
	const entryCount = 20
	_, config := startNode(t, teststore.Open(t))
	client := dynamodb.NewFromConfig(config)
	createAccountsTable(t, client)
	formatKey := func(index int) attributes {
		return attributes{"id": &types.AttributeValueMemberS{Value: "entry-" + strconv.Itoa(index)}}
	}
	post := func(index int, entryUpdate string) error {
		_, err := client.TransactWriteItems(t.Context(), &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
			{Update: &types.Update{
				TableName: accountsTable, Key: aliceKey, UpdateExpression: aws.String("ADD balance :amount, entry_count :one"),
				ExpressionAttributeValues: attributes{
					":amount": &types.AttributeValueMemberN{Value: "10"}, ":one": &types.AttributeValueMemberN{Value: "1"},
				},
			}},
			{Update: &types.Update{TableName: accountsTable, Key: formatKey(index), UpdateExpression: &entryUpdate}},
		}})
		return err
	}
	if err := post(0, "SET balance = new_value(1, balance)"); err == nil || !strings.Contains(err.Error(), "ValidationException") {
		t.Errorf("a reference to the action itself returned %v, expected a ValidationException", err)
	}
	var calls sync.WaitGroup
	for index := range entryCount {
		calls.Go(func() {
			if err := post(index, "SET balance = new_value(0, balance), entry_number = new_value(0, entry_count)"); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	actual, expected := map[string]string{}, map[string]string{}
	for index := range entryCount {
		found, err := client.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: accountsTable, Key: formatKey(index)})
		requireSuccess(t, err)
		getNumber := func(name string) string { return found.Item[name].(*types.AttributeValueMemberN).Value }
		actual[getNumber("entry_number")], expected[strconv.Itoa(index+1)] = getNumber("balance"), strconv.Itoa(10*(index+1))
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the balances by entry number are %v, expected %v", actual, expected)
	}
}
