//go:build sdk

package sdk

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const idempotencyKeyPage = "idempotency-key.md"

// listSnippets returns the code blocks in one language of a page of the guide.
func listSnippets(t *testing.T, page, language string) (snippets []string) {
	text := strings.ReplaceAll(laminatest.ReadFile(t, "../../docs/guide/"+page), "\r\n", "\n")
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		snippets = append(snippets, match[1])
	}
	if snippets == nil {
		t.Fatalf("%s has no %s block", page, language)
	}
	return snippets
}

func TestGuideSnippetsAreTheTestedCode(t *testing.T) {
	collapseSpace := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	for _, entry := range []struct{ page, language, sourceFile string }{
		{idempotencyKeyPage, "go", "idempotency_key_test.go"},
		{idempotencyKeyPage, "python", "python/test_sdk.py"},
		{idempotencyKeyPage, "js", "javascript/sdk.test.js"},
		{idempotencyKeyPage, "java", "java/src/test/java/lamina/SdkTest.java"},
		{"partiql.md", "python", "python/test_sdk.py"},
	} {
		source := collapseSpace(laminatest.ReadFile(t, entry.sourceFile))
		for _, snippet := range listSnippets(t, entry.page, entry.language) {
			if !strings.Contains(source, collapseSpace(snippet)) {
				t.Errorf("%s lacks this code from %s:\n%s", entry.sourceFile, entry.page, snippet)
			}
		}
	}
}

var payerKey = map[string]types.AttributeValue{"id": &types.AttributeValueMemberS{Value: "payer"}}

// createAccounts returns a client of the table "accounts", in which the payer has a balance of 0.
func createAccounts(t *testing.T, endpoint string) *dynamodb.Client {
	tables := dynamodb.New(dynamodb.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
	})
	_, err := tables.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: aws.String("accounts"), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: aws.String("id"), AttributeType: types.ScalarAttributeTypeS}},
		KeySchema:            []types.KeySchemaElement{{AttributeName: aws.String("id"), KeyType: types.KeyTypeHash}},
	})
	laminatest.RequireNoError(t, err)
	_, err = tables.ExecuteStatement(t.Context(), &dynamodb.ExecuteStatementInput{Statement: aws.String("INSERT INTO accounts VALUE {'id': 'payer', 'balance': 0}")})
	laminatest.RequireNoError(t, err)
	return tables
}

func requireOneCredit(t *testing.T, tables *dynamodb.Client) {
	payer, err := tables.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: aws.String("accounts"), Key: payerKey})
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "balance", payer.Item["balance"].(*types.AttributeValueMemberN).Value, "25")
}

func withIdempotencyKey(key string) func(*dynamodb.Options) {
	return func(options *dynamodb.Options) {
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue("Idempotency-Key", key))
		// A generated ClientRequestToken would stay in the input, and make its next use a replay.
		options.IdempotencyTokenProvider = nil
	}
}

func TestGoIdempotencyKey(t *testing.T) {
	t.Parallel()
	ctx, tables := t.Context(), createAccounts(t, laminatest.StartDev(t))
	credit := &dynamodb.UpdateItemInput{
		TableName: aws.String("accounts"), Key: payerKey, UpdateExpression: aws.String("ADD balance :amount"),
		ExpressionAttributeValues: map[string]types.AttributeValue{":amount": &types.AttributeValueMemberN{Value: "25"}},
	}
	for range 2 {
		_, err := tables.UpdateItem(ctx, credit, withIdempotencyKey("refund-17"))
		laminatest.RequireNoError(t, err)
	}
	requireOneCredit(t, tables)
}

// The SDK stores a token that it generates in the caller's input.
func TestGoIdempotencyKeyOnAReusedTransaction(t *testing.T) {
	t.Parallel()
	tables := createAccounts(t, laminatest.StartDev(t))
	credit := &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{{Update: &types.Update{
		TableName: aws.String("accounts"), Key: payerKey, UpdateExpression: aws.String("ADD balance :amount"),
		ExpressionAttributeValues: map[string]types.AttributeValue{":amount": &types.AttributeValueMemberN{Value: "12.5"}},
	}}}}
	for _, key := range []string{"refund-17", "refund-17", "refund-18", "refund-18"} {
		_, err := tables.TransactWriteItems(t.Context(), credit, withIdempotencyKey(key))
		laminatest.RequireNoError(t, err)
	}
	requireOneCredit(t, tables)
}

// checkCLIToken runs the guide's command twice.
func checkCLIToken(t *testing.T, binaryDirectory string) {
	endpoint := laminatest.StartDev(t)
	tables := createAccounts(t, endpoint)
	environment := append(laminatest.BuildClientEnvironment(endpoint), "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	runCommand(t, t.TempDir(), environment, "bash", "-euc", strings.Repeat(listSnippets(t, idempotencyKeyPage, "bash")[0], 2))
	requireOneCredit(t, tables)
}
