package examples

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path"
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
	for _, specification := range []types.StreamSpecification{
		{StreamEnabled: aws.Bool(false)}, {StreamEnabled: aws.Bool(true), StreamViewType: types.StreamViewTypeNewAndOldImages},
	} {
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
	laminatest.WaitUntil(f.t, "the consumer's first page", func() error {
		if !hasPolled.Load() {
			return errors.New("GetRecords was not called")
		}
		return nil
	})
	return consumer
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
