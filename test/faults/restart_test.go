package faults

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// startLoadBalancer distributes requests over the API nodes whose last
// readiness probe succeeded. It never retries a request.
func (c *cluster) startLoadBalancer() (endpoint string) {
	var workers sync.WaitGroup
	c.t.Cleanup(workers.Wait)
	isUnready := make([]atomic.Bool, len(c.apiNodes))
	for i, n := range c.apiNodes {
		workers.Go(func() {
			for ; c.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				isUnready[i].Store(n.checkReady() != nil)
			}
		})
	}
	var requestCount atomic.Int64
	server := &http.Server{Handler: &httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: 16},
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			index := int(requestCount.Add(1)) % len(c.apiNodes)
			for skipCount := 0; skipCount < len(c.apiNodes) && isUnready[index].Load(); skipCount++ {
				index = (index + 1) % len(c.apiNodes)
			}
			request.SetURL(&url.URL{Scheme: "http", Host: c.apiNodes[index].clientAddress})
			request.Out.Host = request.In.Host // the signature covers it
		},
	}}
	listener, err := net.Listen("tcp", c.allocateAddress())
	laminatest.RequireNoError(c.t, err)
	workers.Go(func() { _ = server.Serve(listener) }) // returns on Close
	c.t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

// incrementCounter increments one item until ctx ends. No call may fail, and
// each must add exactly 1.
func incrementCounter(ctx context.Context, t *testing.T, client *dynamodb.Client, name string) {
	for expected := 1; ctx.Err() == nil; expected++ {
		output, err := client.UpdateItem(context.WithoutCancel(ctx), &dynamodb.UpdateItemInput{
			TableName:                 aws.String("counters"),
			Key:                       map[string]types.AttributeValue{"id": &types.AttributeValueMemberS{Value: name}},
			UpdateExpression:          aws.String("ADD call_count :one"),
			ExpressionAttributeValues: map[string]types.AttributeValue{":one": &types.AttributeValueMemberN{Value: "1"}},
			ReturnValues:              types.ReturnValueAllNew,
		})
		if err != nil {
			t.Errorf("counter %s: %v", name, err)
			return
		}
		if actual := output.Attributes["call_count"].(*types.AttributeValueMemberN).Value; actual != strconv.Itoa(expected) {
			t.Errorf("counter %s is %s after %d calls", name, actual, expected)
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// requireNoFailedSDKCall runs injectFaults while clients with the SDK's default retries increment counters.
func (c *cluster) requireNoFailedSDKCall(injectFaults func()) {
	t := c.t
	client := dynamodb.New(dynamodb.Options{
		Region: "us-east-1", BaseEndpoint: aws.String(c.startLoadBalancer()),
		Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
	})
	_, err := client.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: aws.String("counters"), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: aws.String("id"), AttributeType: types.ScalarAttributeTypeS}},
		KeySchema:            []types.KeySchemaElement{{AttributeName: aws.String("id"), KeyType: types.KeyTypeHash}},
	})
	laminatest.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for i := range 4 {
		callers.Go(func() { incrementCounter(ctx, t, client, strconv.Itoa(i)) })
	}
	injectFaults()
}

func TestRollingRestartFailsNoSDKCall(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		c.requireNoFailedSDKCall(func() {
			for _, n := range c.listNodes() {
				c.terminateNode(n)
				c.startNodes(n)
				c.waitUntilHealthy()
			}
		})
	})
}
