package examples

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// This is the README's walkthrough, with the Go SDK.
func TestRepeatedPaymentAppearsOnceInIndexesAndStream(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 100)
	for range 2 {
		f.runPayment("paid", f.url, "p1", "payer", 25)
	}
	f.requireBalance("payer", 75)
	f.requireBalance("merchant", 25)

	expected := []document{buildPaymentItem("p1", 25)}
	laminatest.RequireEqual(t, "by_status", f.queryItems("payments", aws.String("by_status"), "status", "PENDING"), expected)
	laminatest.RequireEqual(t, "by_time", f.queryItems("payments", aws.String("by_time"), "payer_id", "payer"),
		[]document{{"payer_id": "payer", "payment_id": "p1", "created_at": createdAt}})

	start, err := f.streams.GetShardIterator(t.Context(), &dynamodbstreams.GetShardIteratorInput{
		StreamArn: f.streamARN, ShardId: f.listShards()[0].ShardId, ShardIteratorType: streamtypes.ShardIteratorTypeTrimHorizon,
	})
	laminatest.RequireNoError(t, err)
	page, err := f.streams.GetRecords(t.Context(), &dynamodbstreams.GetRecordsInput{ShardIterator: start.ShardIterator})
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "record count", len(page.Records), 1)
	image, err := attributevalue.FromDynamoDBStreamsMap(page.Records[0].Dynamodb.NewImage)
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "new image", f.decodeItems(image), expected)
}

func TestPaymentWithLostRepliesChargesOnce(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 100)
	var attemptCount atomic.Int64
	proxy := laminatest.StartLossyProxy(t, f.url, func(string, http.Header) bool { return attemptCount.Add(1) <= 5 })
	f.runPayment("paid", proxy.URL, "p1", "payer", 10)
	laminatest.RequireEqual(t, "attempt count", attemptCount.Load(), 6)
	f.requireBalance("payer", 90)
	f.requireBalance("merchant", 10)
}

func TestSecondRunResolvesUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 100)
	proxy := laminatest.StartLossyProxy(t, f.url, func(string, http.Header) bool { return true })
	f.runPayment("unknown", proxy.URL, "p1", "payer", 60, "-timeout", "3s")
	f.runPayment("unknown", proxy.URL, "p2", "payer", 60, "-timeout", "3s")
	f.requireBalance("payer", 40)

	f.setBalance("payer", 1000)
	f.runPayment("paid", f.url, "p1", "payer", 60)
	f.runPayment("declined", f.url, "p2", "payer", 60)
	f.requireBalance("payer", 1000)
	f.requireBalance("merchant", 60)
}

func TestRefusalAfterUnknownAttemptStaysUnknown(t *testing.T) {
	responses := []struct {
		status int
		code   string
	}{{500, "OutcomeUnknown"}, {400, "ThrottlingException"}, {503, "ServiceUnavailable"}, {400, "AccessDeniedException"}}
	var attemptCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		response := responses[min(int(attemptCount.Add(1)), len(responses))-1]
		http.Error(writer, `{"__type":"`+response.code+`"}`, response.status)
	}))
	defer server.Close()
	(&fixture{t: t}).runPayment("unknown", server.URL, "p1", "payer", 1)
	laminatest.RequireEqual(t, "attempt count", int(attemptCount.Load()), len(responses))
}

func TestRetryAfterTokenExpiryChargesNothing(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 40)
	// Expiry leaves a payment item without a token. The balance covers only p1.
	f.putItem("payments", buildPaymentItem("p1", 10))
	f.putItem("payments", buildPaymentItem("p2", 60))
	f.putItem("payments", buildPaymentItem("p3", 10))
	f.runPayment("paid", f.url, "p1", "payer", 10)
	f.runPayment("paid", f.url, "p2", "payer", 60)
	f.runPayment("invalid", f.url, "p3", "payer", 11)
	f.requireBalance("payer", 40)
}

func TestInvalidPaymentChargesNothing(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 100)
	f.runPayment("paid", f.url, "p1", "payer", 10)
	f.runPayment("invalid", f.url, "p1", "payer", 11)
	f.runPayment("invalid", f.url, "p2", "payer", -5)
	f.runPayment("invalid", f.url, "", "payer", 5)
	f.requireBalance("payer", 90)
}

// startTokenExpiringProxy gives every transaction a new token, as if the earlier ones had expired.
func (f *fixture) startTokenExpiringProxy() string {
	token := regexp.MustCompile(`"ClientRequestToken":"[^"]*"`)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		body, _ := io.ReadAll(request.In.Body)
		body = token.ReplaceAll(body, []byte(`"ClientRequestToken":"`+rand.Text()+`"`))
		request.Out.URL, _ = url.Parse(f.url)
		request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}})
	f.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestLateRequestOfADeclinedAttemptChargesNothing(t *testing.T) {
	f := newFixture(t)
	lateURL := f.startTokenExpiringProxy()
	f.setBalance("payer", 10)
	f.runPayment("declined", f.url, "order", "payer", 60)
	f.setBalance("payer", 200)
	f.runPayment("declined", lateURL, "order", "payer", 60)
	f.requireBalance("payer", 200)

	f.runPayment("paid", f.url, "order", "payer", 60, "-attempt", "2")
	for _, attempt := range []string{"1", "2", "3"} {
		f.runPayment("paid", lateURL, "order", "payer", 60, "-attempt", attempt)
	}
	f.requireBalance("payer", 140)
}

func TestReadmePaymentIsConditionalOnTheOrder(t *testing.T) {
	const expected = `{"Put": {"TableName": "payments", "ConditionExpression": "attribute_not_exists(payment_id)"`
	if !strings.Contains(laminatest.ReadFile(t, "../README.md"), expected) {
		t.Errorf("README.md lacks %s", expected)
	}
}

func TestOrderIsPaidByOnlyOnePayer(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer-2", 100)
	f.setBalance("payer-3", 100)
	f.runPayment("declined", f.url, "order", "payer-1", 10)
	f.runPayment("paid", f.url, "order", "payer-2", 10)
	f.runPayment("invalid", f.url, "order", "payer-3", 10)
	f.runPayment("invalid", f.url, "order", "payer-1", 10, "-attempt", "2")
	f.runPayment("paid", f.startTokenExpiringProxy(), "order", "payer-2", 10)
	f.requireBalance("merchant", 10)
}

func TestZeroPaddedNumbersAreDecimal(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 3000)
	f.runPayment("paid", f.url, "order", "payer", 0, "-amount", "000000002500")
	f.requireBalance("merchant", 2500)
	f.runPayment("paid", f.url, "order", "payer", 2500, "-attempt", "08")
}

func TestMalformedArgumentsAreInvalid(t *testing.T) {
	f := newFixture(t)
	f.setBalance("payer", 100)
	for _, arguments := range [][]string{
		{"-h"}, {"-amuont", "1"}, {"-amount", "10.50"}, {"-amount", "0x10"}, {"-amount", "1", "000"}, {"-timeout", "0s"},
		{"-id", strings.Repeat("x", 1025)}, {"-payer", strings.Repeat("x", 2049)}, {"-merchant", strings.Repeat("x", 2049)},
		{"-id", "caf\xe9"}, {"-merchant", "order#other"}, {"-created-at", "2027-01-08T12:00:00." + strings.Repeat("0", 1024) + "Z"},
	} {
		f.runPayment("invalid", f.url, "order", "payer", 10, arguments...)
	}
	f.requireBalance("payer", 100)
	f.runPayment("paid", f.url, strings.Repeat("x", 1024), "payer", 10, "-merchant", strings.Repeat("x", 2048))
}
