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
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The shard's start is trimmed during a delay, which precedes either the first page or the search for the horizon.
// The search for the start positions, before any progress is stored, is always slow.
func TestFirstRunSkipsOnlyRecordsOlderThanItself(t *testing.T) {
	for _, delayedOperation := range []string{"GetRecords", "GetShardIterator"} {
		for delay, expectedErr := range map[time.Duration]error{time.Second: nil, 2 * maxStreamCheckAge: errRecordsTrimmed} {
			synctest.Test(t, func(t *testing.T) {
				var isTrimmed, wasDelayed bool
				client := smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
					_, operation, _ := strings.Cut(request.Header.Get("X-Amz-Target"), ".")
					input, err := io.ReadAll(request.Body)
					isFirstPage := operation == "GetRecords" && !isTrimmed
					isTrimmed = isTrimmed || isFirstPage
					if isTrimmed && operation == delayedOperation && !wasDelayed {
						wasDelayed = true
						time.Sleep(delay)
					}
					status, body := http.StatusOK, `{"ShardIterator":"iterator"}`
					if operation == "DescribeStream" {
						time.Sleep(2 * maxStreamCheckAge)
						body = `{"StreamDescription":{"StreamViewType":"NEW_AND_OLD_IMAGES","Shards":[{"ShardId":"shard","SequenceNumberRange":{"StartingSequenceNumber":"1"}}]}}`
					} else if isFirstPage || (isTrimmed && strings.Contains(string(input), "AT_SEQUENCE_NUMBER")) {
						status, body = http.StatusBadRequest, `{"__type":"TrimmedDataAccessException"}`
					}
					return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}, err
				})
				config := aws.Config{Region: "us-east-1", BaseEndpoint: aws.String("http://localhost"), Credentials: aws.AnonymousCredentials{}, HTTPClient: client}
				c := &consumer{tables: dynamodb.NewFromConfig(config), streams: dynamodbstreams.NewFromConfig(config)}
				if err := c.initializeProgress(t.Context(), types.Stream{StreamArn: aws.String("1"), StreamLabel: aws.String("1")}); err != nil {
					t.Fatal(err)
				}
				c.streamLabel, c.startPositions = "1", map[string]string{"shard": shardStart}
				shard := types.Shard{ShardId: aws.String("shard"), SequenceNumberRange: &types.SequenceNumberRange{StartingSequenceNumber: aws.String("1")}}
				err := retryOperation(t.Context(), func() error {
					_, _, err := c.readFirstPage(t.Context(), shard, shardStart)
					return err
				})
				if !wasDelayed || !errors.Is(err, expectedErr) {
					t.Errorf("after a delay of %v in %s: got %v, expected %v", delay, delayedOperation, err, expectedErr)
				}
			})
		}
	}
}
