package examples

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func (f *fixture) newConsumerCommand(url string, arguments ...string) *exec.Cmd {
	command := laminatest.NewCommand(f.t, laminatest.BuildProgram(f.t, "examples/fraudcheck"), arguments...)
	command.Env = laminatest.BuildClientEnvironment(url)
	return command
}

func (f *fixture) startConsumer(url string, arguments ...string) *exec.Cmd {
	command := f.newConsumerCommand(url, arguments...)
	command.Stderr = f.t.Output()
	laminatest.StartCommand(f.t, command)
	laminatest.WaitUntil(f.t, "the consumer's tables", func() error {
		var err error
		for _, name := range []string{"fraud_checkpoints", "fraud_verdicts"} {
			_, describeError := f.tables.DescribeTable(f.t.Context(), &dynamodb.DescribeTableInput{TableName: &name})
			err = errors.Join(err, describeError)
		}
		return err
	})
	return command
}

func (f *fixture) getNewestShardID() string {
	shards := f.listShards()
	return *shards[len(shards)-1].ShardId
}

func (f *fixture) waitForRollover() {
	shardID := f.getNewestShardID()
	laminatest.WaitUntil(f.t, "a shard rollover", func() error {
		if f.getNewestShardID() == shardID {
			return fmt.Errorf("shard %s has no child", shardID)
		}
		return nil
	})
}

// waitForVerdict returns the payer's verdicts once they include paymentID.
func (f *fixture) waitForVerdict(payerID, paymentID string) (verdicts []document) {
	laminatest.WaitUntil(f.t, "the verdict on "+paymentID, func() error {
		verdicts = f.queryItems("fraud_verdicts", nil, "payer_id", payerID)
		if !slices.ContainsFunc(verdicts, func(verdict document) bool { return verdict["payment_id"] == paymentID }) {
			return fmt.Errorf("the verdicts are %v", verdicts)
		}
		return nil
	})
	return verdicts
}

func TestConsumerChecksEachPaymentOnceInOrder(t *testing.T) {
	f := newFixture(t, "--shard-max-age", "1s")
	var commitCount, readCount atomic.Int64
	var dropsAllCommits atomic.Bool
	hasDroppedCommit := make(chan struct{}, 1)
	proxy := laminatest.StartLossyProxy(t, f.url, func(operation string, _ http.Header) bool {
		if operation == "TransactWriteItems" && dropsAllCommits.Load() {
			select {
			case hasDroppedCommit <- struct{}{}:
			default:
			}
			return true
		}
		return operation == "TransactWriteItems" && commitCount.Add(1)%4 == 0 ||
			operation == "GetTransactions" && readCount.Add(1)%4 == 0
	})
	expected := map[string][]document{"payer-1": nil, "payer-2": nil}
	makePayments := func() {
		for payerID := range expected {
			f.setBalance(payerID, 100)
			for _, amount := range []int{20, 2, 21} {
				paymentNumber := len(expected[payerID]) + 1
				paymentID := fmt.Sprintf("%s-%d", payerID, paymentNumber)
				f.runPayment("paid", f.url, paymentID, payerID, amount)
				expected[payerID] = append(expected[payerID], document{
					"payer_id": payerID, "payment_number": float64(paymentNumber), "payment_id": paymentID, "amount": float64(amount), "is_suspicious": amount == 21,
				})
				// This MODIFY record must get no verdict.
				f.putItem("payments", document{"payer_id": payerID, "payment_id": paymentID, "status": "SETTLED"})
			}
		}
	}
	checkVerdicts := func() {
		for payerID, verdicts := range expected {
			laminatest.RequireEqual(t, "verdict list", f.waitForVerdict(payerID, verdicts[len(verdicts)-1]["payment_id"].(string)), verdicts)
		}
	}

	// A running consumer follows a rollover.
	consumer := f.startConsumer(proxy.URL)
	makePayments()
	f.waitForRollover()
	makePayments()
	checkVerdicts()

	// It is killed between a commit and its reply, and falls several shards behind.
	dropsAllCommits.Store(true)
	makePayments()
	<-hasDroppedCommit
	laminatest.RequireNoError(t, consumer.Process.Kill())
	dropsAllCommits.Store(false)
	for range 2 {
		f.waitForRollover()
		makePayments()
	}

	// Two instances replace it, as during a deployment.
	f.startConsumer(proxy.URL)
	f.startConsumer(proxy.URL)
	makePayments()
	checkVerdicts()
}

func TestConsumerFailsIfUncheckedRecordsWereTrimmed(t *testing.T) {
	f := newFixture(t, "--shard-max-age", "1s", "--stream-retention", "5s")
	consumer := f.startConsumer(f.url)
	f.putItem("payments", buildPaymentItem("p1", 1))
	f.waitForVerdict("payer", "p1")
	laminatest.RequireNoError(t, consumer.Process.Kill())
	f.putItem("payments", buildPaymentItem("p2", 1))
	shardID := f.getNewestShardID()
	laminatest.WaitUntil(t, "trimming", func() error {
		if *f.listShards()[0].ShardId <= shardID {
			return fmt.Errorf("shard %s is listed", shardID)
		}
		return nil
	})
	f.requireConsumerError("TrimmedDataAccessException")
}

func (f *fixture) requireConsumerError(expected string) {
	output, err := f.newConsumerCommand(f.url).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		f.t.Fatalf("the consumer ended with %v and output %q, expected %q", err, output, expected)
	}
}

// startAndKillConsumer leaves the checkpoint of a consumer that has read no record.
func (f *fixture) startAndKillConsumer(arguments ...string) {
	consumer := f.startConsumer(f.url, arguments...)
	laminatest.WaitUntil(f.t, "the first checkpoint", func() error {
		if len(f.queryItems("fraud_checkpoints", nil, "table_name", "payments")) == 0 {
			return errors.New("no checkpoint is stored")
		}
		return nil
	})
	laminatest.RequireNoError(f.t, consumer.Process.Kill())
	_ = consumer.Wait() // It was killed.
}

func TestConsumerStoppedBeforeItsFirstRecordDetectsTrimming(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.startAndKillConsumer()
	f.putTrimmedPayment()
	f.requireConsumerError("TrimmedDataAccessException")
}

func TestFirstRunSkipsOnlyRecordsOlderThanItself(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	hasSaved, isTrimmed := make(chan struct{}), make(chan struct{})
	delayFirstSave := sync.OnceFunc(func() {
		close(hasSaved)
		select {
		case <-isTrimmed:
		case <-t.Context().Done():
		}
	})
	consumer := f.newConsumerCommand(laminatest.StartLossyProxy(t, f.url, func(operation string, _ http.Header) bool {
		if operation == "UpdateItem" {
			delayFirstSave()
		}
		return false
	}).URL)
	var output strings.Builder
	consumer.Stderr = &output
	laminatest.StartCommand(t, consumer)
	<-hasSaved
	f.putTrimmedPayment()
	f.replaceStream(types.StreamViewTypeKeysOnly) // It ends a consumer that has skipped the payment.
	f.putItem("payments", buildPaymentItem("later", 1))
	close(isTrimmed)
	if err := consumer.Wait(); err == nil || !strings.Contains(output.String(), "TrimmedDataAccessException") {
		t.Fatalf("the consumer ended with %v and output %q, expected trimmed records", err, output.String())
	}
}

func TestConsumerContinuesAfterTheUpgradeStep(t *testing.T) {
	f := newFixture(t)
	_, err := f.tables.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: aws.String("fraud_checkpoints"), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: defineStringAttributes("stream_label", "shard_id"),
		KeySchema:            buildKeySchema("stream_label", "shard_id"),
	})
	laminatest.RequireNoError(t, err)
	f.putItem("payments", buildPaymentItem("checked", 1))
	f.requireConsumerError("fraud_checkpoints is from release 0.3.0 or earlier")

	_, err = f.tables.DeleteTable(t.Context(), &dynamodb.DeleteTableInput{TableName: aws.String("fraud_checkpoints")})
	laminatest.RequireNoError(t, err)
	f.startAndKillConsumer("-from", "now")
	f.putItem("payments", buildPaymentItem("p1", 1))
	f.startConsumer(f.url, "-from", "now") // The checkpoint replaces the flag.
	laminatest.RequireEqual(t, "verdict count", len(f.waitForVerdict("payer", "p1")), 1)
}

// putTrimmedPayment writes the only record of the stream's only shard, and waits until it is trimmed.
func (f *fixture) putTrimmedPayment() {
	f.putItem("payments", buildPaymentItem("trimmed", 1))
	shard := f.listShards()[0]
	laminatest.WaitUntil(f.t, "trimming", func() error {
		_, err := f.streams.GetShardIterator(f.t.Context(), &dynamodbstreams.GetShardIteratorInput{
			StreamArn: f.streamARN, ShardId: shard.ShardId,
			ShardIteratorType: streamtypes.ShardIteratorTypeAtSequenceNumber,
			SequenceNumber:    shard.SequenceNumberRange.StartingSequenceNumber,
		})
		if _, isTrimmed := errors.AsType[*streamtypes.TrimmedDataAccessException](err); !isTrimmed {
			return errors.Join(errors.New("the record is not trimmed"), err)
		}
		return nil
	})
}

// replaceStream disables the stream of the payments, and enables one with view.
func (f *fixture) replaceStream(view types.StreamViewType) {
	for _, view := range []types.StreamViewType{"", view} {
		_, err := f.tables.UpdateTable(f.t.Context(), &dynamodb.UpdateTableInput{
			TableName:           aws.String("payments"),
			StreamSpecification: &types.StreamSpecification{StreamEnabled: aws.Bool(view != ""), StreamViewType: view},
		})
		laminatest.RequireNoError(f.t, err)
	}
}

// removeFeedPosition is the guide's way to resume.
func (f *fixture) removeFeedPosition() {
	_, err := f.tables.UpdateItem(f.t.Context(), &dynamodb.UpdateItemInput{
		TableName: aws.String("fraud_checkpoints"), Key: f.encodeItem(document{"table_name": "payments"}),
		UpdateExpression: aws.String("REMOVE feed_position"),
	})
	laminatest.RequireNoError(f.t, err)
}

func TestConsumerFinishesAReplacedStreamAndStopsAtTheGap(t *testing.T) {
	f := newFixture(t)
	f.startAndKillConsumer()
	f.putItem("payments", buildPaymentItem("p1", 1))
	f.replaceStream(types.StreamViewTypeKeysOnly)
	f.putItem("payments", buildPaymentItem("unchecked", 1))
	f.requireConsumerError("The stream of table payments ended")
	f.removeFeedPosition()
	f.requireConsumerError("KEYS_ONLY")
	f.replaceStream(types.StreamViewTypeNewAndOldImages)
	f.putItem("payments", buildPaymentItem("p2", 1))
	f.removeFeedPosition()
	f.startConsumer(f.url)
	verdicts := f.waitForVerdict("payer", "p2")
	laminatest.RequireEqual(t, "verdicts", fmt.Sprint(len(verdicts), " ", verdicts[0]["payment_id"]), "2 p1")
}

func TestConsumerChecksDecimalAmountsAndSkipsDeclines(t *testing.T) {
	f := newFixture(t)
	f.startConsumer(f.url)
	f.putItem("payments", buildPaymentItem("p1", 19.99))
	f.putItem("payments", buildPaymentItem("p2", 199.9))
	f.runPayment("declined", f.url, "p3", "payer", 2000)
	f.putItem("payments", document{"payer_id": "payer", "payment_id": "p4", "amount": "none"})
	f.setBalance("payer", 2000)
	f.runPayment("paid", f.url, "p3", "payer", 2000, "-attempt", "2")
	var actual []string
	for _, verdict := range f.waitForVerdict("payer", "p3") {
		actual = append(actual, fmt.Sprint(verdict["payment_id"], " ", verdict["amount"], verdict["is_suspicious"]))
	}
	laminatest.RequireEqual(t, "verdicts", actual, []string{"p1 19.99 false", "p2 199.9 false", "p4 0 true", "p3 2000 true"})
}
