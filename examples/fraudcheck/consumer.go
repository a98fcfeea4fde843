package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	tabletypes "github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/examples/endpoint"
)

const (
	pollInterval      = 200 * time.Millisecond
	discoveryInterval = time.Second
)

var errRecordsTrimmed = errors.New("the checkpoint is older than the stream retention, so payments may have no verdict")

type consumer struct {
	tables    *dynamodb.Client
	streams   *dynamodbstreams.Client
	streamARN *string
	// streamLabel identifies the stream in checkpoints. The ARN varies with the client's region.
	streamLabel string
}

// consumeStream runs one goroutine for each shard, until ctx ends or records are
// lost. A child waits for its parent, which keeps each payer's records in order.
func (c *consumer) consumeStream(ctx context.Context) error {
	hasCheckpoints, err := c.hasCheckpoints(ctx)
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	finished := map[string]chan struct{}{} // by shard id; closed at the shard's end
	startNewShards := func() error {
		shards, err := c.listShards(ctx)
		for _, shard := range shards { // Parents are listed before their children.
			if finished[*shard.ShardId] != nil {
				continue
			}
			parentFinished, shardFinished := finished[aws.ToString(shard.ParentShardId)], make(chan struct{})
			if shard.ParentShardId != nil && parentFinished == nil {
				if err := c.skipTrimmedShard(ctx, *shard.ParentShardId, !hasCheckpoints); err != nil {
					return err
				}
			}
			finished[*shard.ShardId] = shardFinished
			start := getShardStart(shard, !hasCheckpoints && parentFinished == nil)
			workers.Go(func() error { return c.runShardWorker(ctx, start, parentFinished, shardFinished) })
		}
		return err
	}
	workers.Go(func() error {
		for ; ctx.Err() == nil; sleepFor(ctx, discoveryInterval) {
			if err := retryOperation(ctx, startNewShards); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	return workers.Wait()
}

func (c *consumer) listShards(ctx context.Context) (shards []types.Shard, err error) {
	input := &dynamodbstreams.DescribeStreamInput{StreamArn: c.streamARN}
	for {
		output, err := c.streams.DescribeStream(ctx, input)
		if err != nil {
			return nil, err
		}
		shards = append(shards, output.StreamDescription.Shards...)
		input.ExclusiveStartShardId = output.StreamDescription.LastEvaluatedShardId
		if input.ExclusiveStartShardId == nil {
			return shards, nil
		}
	}
}

// skipTrimmedShard accepts a shard that is no longer listed only if it was read to
// its end, or is older than the consumer.
func (c *consumer) skipTrimmedShard(ctx context.Context, shardID string, isFirstRun bool) error {
	position, err := c.loadCheckpoint(ctx, shardID)
	switch {
	case err != nil || position == shardEnd:
		return err
	case isFirstRun:
		return c.advanceCheckpoint(ctx, shardID, position, shardEnd)
	}
	return fmt.Errorf("shard %s: %w", shardID, errRecordsTrimmed)
}

// getShardStart returns where a shard with no checkpoint is opened. TRIM_HORIZON skips
// trimmed records silently, so it suits only a shard that is older than the consumer.
// An explicit sequence number fails instead.
func getShardStart(shard types.Shard, isOlderThanConsumer bool) dynamodbstreams.GetShardIteratorInput {
	if isOlderThanConsumer {
		return dynamodbstreams.GetShardIteratorInput{ShardId: shard.ShardId, ShardIteratorType: types.ShardIteratorTypeTrimHorizon}
	}
	return dynamodbstreams.GetShardIteratorInput{
		ShardId: shard.ShardId, ShardIteratorType: types.ShardIteratorTypeAtSequenceNumber,
		SequenceNumber: shard.SequenceNumberRange.StartingSequenceNumber,
	}
}

func (c *consumer) runShardWorker(ctx context.Context, start dynamodbstreams.GetShardIteratorInput, parentFinished <-chan struct{}, shardFinished chan<- struct{}) error {
	if parentFinished != nil {
		select {
		case <-parentFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := retryOperation(ctx, func() error { return c.consumeShard(ctx, start) })
	if err == nil {
		close(shardFinished)
	}
	return err
}

// consumeShard reads from the stored checkpoint to the end of the shard. Calling it
// again recovers from an expired iterator, and from a write with an unknown outcome.
func (c *consumer) consumeShard(ctx context.Context, input dynamodbstreams.GetShardIteratorInput) error {
	shardID := *input.ShardId
	position, err := c.loadCheckpoint(ctx, shardID)
	if err != nil || position == shardEnd {
		return err
	}
	input.StreamArn = c.streamARN
	if position != shardStart {
		input.ShardIteratorType, input.SequenceNumber = types.ShardIteratorTypeAfterSequenceNumber, aws.String(position)
	}
	start, err := c.streams.GetShardIterator(ctx, &input)
	if err != nil {
		return err
	}
	// Only a missing iterator ends a shard. An empty page does not.
	for iterator := start.ShardIterator; iterator != nil; {
		page, err := c.streams.GetRecords(ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: iterator})
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			writes, err := c.checkPayment(ctx, record)
			if err != nil {
				return err
			}
			if err := c.advanceCheckpoint(ctx, shardID, position, *record.Dynamodb.SequenceNumber, writes...); err != nil {
				return err
			}
			position = *record.Dynamodb.SequenceNumber
		}
		iterator = page.NextShardIterator
		if iterator != nil && len(page.Records) == 0 {
			sleepFor(ctx, pollInterval)
		}
	}
	return c.advanceCheckpoint(ctx, shardID, position, shardEnd)
}

// retryOperation repeats operation until it succeeds, ctx ends or it fails for good.
func retryOperation(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if _, isTrimmed := errors.AsType[*types.TrimmedDataAccessException](err); isTrimmed {
			return errors.Join(err, errRecordsTrimmed)
		}
		if err == nil || ctx.Err() != nil || !isRecoverable(err) {
			return err
		}
		slog.Warn("retrying", "error", err)
		sleepFor(ctx, pollInterval)
	}
}

// isRecoverable reports whether reading again from the stored checkpoint can succeed.
func isRecoverable(err error) bool {
	_, isExpired := errors.AsType[*types.ExpiredIteratorException](err)
	// Another instance has moved the checkpoint.
	canceled, isCanceled := errors.AsType[*tabletypes.TransactionCanceledException](err)
	isOvertaken := isCanceled && slices.ContainsFunc(canceled.CancellationReasons, func(reason tabletypes.CancellationReason) bool {
		return aws.ToString(reason.Code) == "ConditionalCheckFailed"
	})
	_, isCallError := errors.AsType[*smithy.OperationError](err)
	return isExpired || isOvertaken || (isCallError && endpoint.IsTransient(err))
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
