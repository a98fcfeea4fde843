// Package sdkload sends payments and reads in an open loop through the Go SDK, with its default
// connection pool and retries. It shows whether such a client lets a node recover from a stall.
package sdkload

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

const (
	tableName       = "sdk-load"
	accountCount    = 10_000
	callsPerPayment = 4
	// callTimeout is an application's deadline, which covers all attempts.
	callTimeout = 2 * time.Second
)

// Client is one application process.
type Client struct{ sdk *dynamodb.Client }

// NewClient returns a Client that trusts certificatePEM. source may be nil. It reads nothing from the environment.
func NewClient(endpoint string, certificatePEM []byte, accessKey, secretKey string, source net.IP) *Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatePEM)
	return &Client{dynamodb.New(dynamodb.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) { transport.TLSClientConfig.RootCAs = roots }).
			WithDialerOptions(func(dialer *net.Dialer) { dialer.LocalAddr = &net.TCPAddr{IP: source} }),
	})}
}

// CreateTable succeeds if the table exists.
func (c *Client) CreateTable(ctx context.Context) error {
	_, err := c.sdk.CreateTable(ctx, &dynamodb.CreateTableInput{
		TableName: aws.String(tableName), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: aws.String("id"), AttributeType: types.ScalarAttributeTypeN}},
		KeySchema:            []types.KeySchemaElement{{AttributeName: aws.String("id"), KeyType: types.KeyTypeHash}},
	})
	if _, exists := errors.AsType[*types.ResourceInUseException](err); exists {
		return nil
	}
	return err
}

// Result is the end of one call.
type Result struct {
	IsPayment  bool
	Start, End time.Time
	Err        error
}

// SendCalls starts rate calls a second for duration, and returns their results.
func (c *Client) SendCalls(ctx context.Context, rate int, duration time.Duration) []Result {
	results, start := make([]Result, int(duration.Seconds()*float64(rate))), time.Now()
	var calls sync.WaitGroup
	for index := range results {
		result := &results[index]
		result.IsPayment, result.Start = index%callsPerPayment == 0, start.Add(time.Duration(index)*time.Second/time.Duration(rate))
		time.Sleep(time.Until(result.Start))
		calls.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, result.Start.Add(callTimeout))
			defer cancel()
			result.Err = c.sendCall(ctx, result.IsPayment)
			result.End = time.Now()
		})
	}
	calls.Wait()
	return results
}

func (c *Client) sendCall(ctx context.Context, isPayment bool) (err error) {
	account := rand.IntN(accountCount)
	if isPayment {
		_, err = c.sdk.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{newAdd(account, -1), newAdd(accountCount+account, 1)}})
	} else {
		_, err = c.sdk.GetItem(ctx, &dynamodb.GetItemInput{TableName: aws.String(tableName), Key: newNumber("id", account)})
	}
	return err
}

func newNumber(name string, value int) map[string]types.AttributeValue {
	return map[string]types.AttributeValue{name: &types.AttributeValueMemberN{Value: strconv.Itoa(value)}}
}

func newAdd(account, amount int) types.TransactWriteItem {
	return types.TransactWriteItem{Update: &types.Update{
		TableName: aws.String(tableName), Key: newNumber("id", account),
		UpdateExpression: aws.String("ADD balance :amount"), ExpressionAttributeValues: newNumber(":amount", amount),
	}}
}

// CountPayments returns the number of payments that have taken effect.
func (c *Client) CountPayments(ctx context.Context) (count int, err error) {
	for pages := dynamodb.NewScanPaginator(c.sdk, &dynamodb.ScanInput{TableName: aws.String(tableName)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return 0, err
		}
		for _, item := range page.Items {
			balance, err := strconv.Atoi(item["balance"].(*types.AttributeValueMemberN).Value)
			if err != nil {
				return 0, fmt.Errorf("balance: %w", err)
			}
			count += max(balance, 0)
		}
	}
	return count, nil
}
