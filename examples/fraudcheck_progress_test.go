package examples

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func (f *fixture) replaceStream() {
	f.setStreamViews("", types.StreamViewTypeNewAndOldImages)
}

// setStreamViews enables a stream for each of views in turn. An empty view disables the stream.
func (f *fixture) setStreamViews(views ...types.StreamViewType) {
	for _, view := range views {
		specification := types.StreamSpecification{StreamEnabled: aws.Bool(view != ""), StreamViewType: view}
		_, err := f.tables.UpdateTable(f.t.Context(), &dynamodb.UpdateTableInput{TableName: aws.String("payments"), StreamSpecification: &specification})
		laminatest.RequireNoError(f.t, err)
	}
}

// startPollingConsumer returns once the consumer has called GetRecords.
func (f *fixture) startPollingConsumer() *exec.Cmd {
	var hasPolled atomic.Bool
	consumer := f.startConsumer(laminatest.StartLossyProxy(f.t, f.url, func(operation string, _ http.Header) bool {
		hasPolled.CompareAndSwap(false, operation == "GetRecords")
		return false
	}).URL)
	f.waitForCall("GetRecords", &hasPolled)
	return consumer
}

func (f *fixture) waitForCall(operation string, wasCalled *atomic.Bool) {
	laminatest.WaitUntil(f.t, "the consumer's call", func() error {
		if !wasCalled.Load() {
			return fmt.Errorf("%s was not called", operation)
		}
		return nil
	})
}

// putTrimmedPayment writes the only record of the stream's only shard, and waits until it is trimmed.
func (f *fixture) putTrimmedPayment() {
	f.putItem("payments", buildPaymentItem("trimmed", 1))
	shard := f.listShards()[0]
	laminatest.WaitUntil(f.t, "trimming", func() error {
		_, err := f.streams.GetShardIterator(f.t.Context(), &dynamodbstreams.GetShardIteratorInput{
			StreamArn: f.streamARN, ShardId: shard.ShardId, ShardIteratorType: streamtypes.ShardIteratorTypeAtSequenceNumber,
			SequenceNumber: shard.SequenceNumberRange.StartingSequenceNumber,
		})
		if _, isTrimmed := errors.AsType[*streamtypes.TrimmedDataAccessException](err); !isTrimmed {
			return errors.Join(errors.New("the record is not trimmed"), err)
		}
		return nil
	})
}

func TestConsumerFinishesReplacedStreamsInOrder(t *testing.T) {
	f := newFixture(t)
	laminatest.RequireNoError(t, f.startPollingConsumer().Process.Kill())
	for _, paymentID := range []string{"p1", "p2"} {
		f.putItem("payments", buildPaymentItem(paymentID, 1))
		f.replaceStream()
	}
	f.putItem("payments", buildPaymentItem("p3", 1))
	f.startConsumer(f.url)
	f.startConsumer(f.url)
	laminatest.RequireEqual(t, "verdict count", len(f.waitForVerdict("payer", "p3")), 3)
	f.replaceStream()
	f.putItem("payments", buildPaymentItem("p4", 1))
	for index, verdict := range f.waitForVerdict("payer", "p4") {
		laminatest.RequireEqual[any](t, "payment id", verdict["payment_id"], fmt.Sprint("p", index+1))
	}
}

func TestConsumerStoppedBeforeItsFirstRecordDetectsTrimming(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	consumer := f.startPollingConsumer()
	laminatest.RequireNoError(t, consumer.Process.Kill())
	f.putTrimmedPayment()
	f.requireRetentionError()
}

func TestConsumerRestartsAfterRecordsOlderThanItselfWereTrimmed(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.putTrimmedPayment()
	laminatest.RequireNoError(t, f.startPollingConsumer().Process.Kill())
	f.putItem("fraud_checkpoints", document{"stream_label": path.Base(*f.streamARN), "shard_id": "another shard", "shard_position": "SHARD_END"})
	f.startPollingConsumer()
}

func TestConsumerResumesFromCheckpointsWithoutProgressItem(t *testing.T) {
	f := newFixture(t)
	consumer := f.startConsumer(f.url)
	f.putItem("payments", buildPaymentItem("p1", 1))
	f.waitForVerdict("payer", "p1")
	laminatest.RequireNoError(t, consumer.Process.Kill())
	_, err := f.tables.DeleteItem(t.Context(), &dynamodb.DeleteItemInput{
		TableName: aws.String("fraud_checkpoints"), Key: f.encodeItem(document{"stream_label": "PROGRESS", "shard_id": "PROGRESS"}),
		ConditionExpression: aws.String("attribute_exists(shard_id)"),
	})
	laminatest.RequireNoError(t, err)
	f.putItem("payments", buildPaymentItem("p2", 1))
	f.replaceStream()
	f.putItem("payments", buildPaymentItem("p3", 1))
	f.startConsumer(f.url)
	laminatest.RequireEqual(t, "verdict count", len(f.waitForVerdict("payer", "p3")), 3)
}

func (f *fixture) waitForProgress(attributeName string, expected any) {
	laminatest.WaitUntil(f.t, "the progress item", func() error {
		if items := f.queryItems("fraud_checkpoints", nil, "stream_label", "PROGRESS"); len(items) == 0 || items[0][attributeName] != expected {
			return fmt.Errorf("got %v, expected %s = %v", items, attributeName, expected)
		}
		return nil
	})
}

// expireFinishedStream disables the stream, stores the progress of a consumer that read it to its end, and waits for its expiry.
func (f *fixture) expireFinishedStream() {
	laminatest.RequireNoError(f.t, f.startPollingConsumer().Process.Kill())
	f.setStreamViews("")
	f.putItem("fraud_checkpoints", document{"stream_label": "PROGRESS", "shard_id": "PROGRESS", "current_label": path.Base(*f.streamARN), "is_finished": true})
	f.waitForStreamExpiry()
}

func (f *fixture) waitForStreamExpiry() {
	laminatest.WaitUntil(f.t, "the stream's expiry", func() error {
		output, err := f.streams.ListStreams(f.t.Context(), &dynamodbstreams.ListStreamsInput{TableName: aws.String("payments")})
		if err == nil && len(output.Streams) > 0 {
			return errors.New("the stream is listed")
		}
		return err
	})
}

func TestConsumerRestartsAfterItsFinishedStreamExpired(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.expireFinishedStream()
	var listCount atomic.Int64
	var hasCheckedStreams, hasPolled atomic.Bool
	f.startConsumer(laminatest.StartLossyProxy(t, f.url, func(operation string, _ http.Header) bool {
		hasCheckedStreams.CompareAndSwap(false, operation == "ListStreams" && listCount.Add(1) == 2)
		hasPolled.CompareAndSwap(false, operation == "GetRecords")
		return false
	}).URL)
	f.waitForCall("ListStreams", &hasCheckedStreams)
	f.setStreamViews(types.StreamViewTypeNewAndOldImages)
	f.waitForCall("GetRecords", &hasPolled)
}

func TestConsumerThatMissedNothingContinuesWithTheNextStream(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.expireFinishedStream()
	f.setStreamViews(types.StreamViewTypeNewAndOldImages)
	f.startPollingConsumer()
}

func TestConsumerFailsIfAStreamExpiredBetweenTwoRuns(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.expireFinishedStream()
	f.setStreamViews(types.StreamViewTypeNewAndOldImages)
	f.putItem("payments", buildPaymentItem("expired", 1))
	f.setStreamViews("")
	f.waitForStreamExpiry()
	f.setStreamViews(types.StreamViewTypeNewAndOldImages)
	f.requireRetentionError()

	// This is the documented way to resume.
	output, err := f.tables.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: aws.String("payments")})
	laminatest.RequireNoError(t, err)
	f.putItem("fraud_checkpoints", document{"stream_label": "PROGRESS", "shard_id": "PROGRESS", "current_label": *output.Table.LatestStreamLabel})
	f.startPollingConsumer()
}

func TestConsumerStoresTheEndOfAStreamWithoutSuccessor(t *testing.T) {
	f := newFixture(t)
	f.startPollingConsumer()
	f.setStreamViews("")
	f.waitForProgress("is_finished", true)
}

func TestConsumerSkipsAnotherViewTypeOnlyIfTheStreamIsEmpty(t *testing.T) {
	f := newFixture(t)
	laminatest.RequireNoError(t, f.startPollingConsumer().Process.Kill())
	f.setStreamViews("", types.StreamViewTypeKeysOnly)
	f.replaceStream()
	f.putItem("payments", buildPaymentItem("p1", 1))
	f.setStreamViews("", types.StreamViewTypeKeysOnly)
	f.putItem("payments", buildPaymentItem("p2", 1))
	f.replaceStream()
	if output, err := f.newConsumerCommand(f.url).CombinedOutput(); err == nil || !strings.Contains(string(output), "KEYS_ONLY") {
		t.Fatalf("the consumer ended with %v and output %q, expected a view type error", err, output)
	}
	laminatest.RequireEqual(t, "verdict count", len(f.queryItems("fraud_verdicts", nil, "payer_id", "payer")), 1)
}

func TestConsumerStartsIfTrimmingPassesItsFirstStartPosition(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	var hasSearched atomic.Bool
	trimming, finishTrimming := context.WithCancel(t.Context())
	defer finishTrimming()
	var hasPolled atomic.Bool
	consumer := f.startConsumer(laminatest.StartLossyProxy(t, f.url, func(operation string, _ http.Header) bool {
		if operation == "ListStreams" {
			hasSearched.Store(true)
			<-trimming.Done()
		}
		hasPolled.CompareAndSwap(false, operation == "GetRecords")
		return false
	}).URL)
	f.waitForCall("ListStreams", &hasSearched)
	f.putTrimmedPayment()
	finishTrimming()
	f.waitForCall("GetRecords", &hasPolled)
	laminatest.RequireNoError(t, consumer.Process.Kill())
	f.startPollingConsumer()
}
