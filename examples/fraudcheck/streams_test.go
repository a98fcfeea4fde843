package main

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Stream 1 expires after a second, its table has no stream label, and stream 2 is enabled much later.
func TestConsumerWaitsForTheStreamOfAReplacedTable(t *testing.T) {
	for outage, expectedErr := range map[time.Duration]error{0: nil, 2 * maxStreamCheckAge: errRecordsTrimmed} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			client := smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				body := `{}`
				switch _, operation, _ := strings.Cut(request.Header.Get("X-Amz-Target"), "."); {
				case operation == "DescribeTable":
					body = `{"Table":{}}`
				case operation == "GetItem":
					body = `{"Item":{"current_label":{"S":"1"}}}`
				case operation != "ListStreams":
				case time.Since(startTime) == 0:
					body = `{"Streams":[{"StreamLabel":"1"}]}`
				case time.Since(startTime) == discoveryInterval:
					time.Sleep(outage)
				case time.Since(startTime) > 5*maxStreamCheckAge:
					body = `{"Streams":[{"StreamLabel":"2","StreamArn":"2"}]}`
				}
				return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}, nil
			})
			config := aws.Config{Region: "us-east-1", BaseEndpoint: aws.String("http://localhost"), Credentials: aws.AnonymousCredentials{}, HTTPClient: client}
			c := &consumer{tables: dynamodb.NewFromConfig(config), streams: dynamodbstreams.NewFromConfig(config), streamLabel: "1"}
			if err := c.advanceToNextStream(t.Context()); !errors.Is(err, expectedErr) {
				t.Errorf("after an outage of %v: got %v, expected %v", outage, err, expectedErr)
			}
		})
	}
}
