package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
	"golang.org/x/sync/errgroup"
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
			workers.Go(func() error { return c.runShardWorker(ctx, *shard.ShardId, parentFinished, shardFinished) })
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
		if input.ExclusiveStartShardId = output.StreamDescription.LastEvaluatedShardId; input.ExclusiveStartShardId == nil {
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

func (c *consumer) runShardWorker(ctx context.Context, shardID string, parentFinished <-chan struct{}, shardFinished chan<- struct{}) error {
	if parentFinished != nil {
		select {
		case <-parentFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := retryOperation(ctx, func() error { return c.consumeShard(ctx, shardID) })
	if err == nil {
		close(shardFinished)
	}
	return err
}

// consumeShard reads from the stored checkpoint to the end of the shard. Calling it
// again recovers from an expired iterator, and from a write with an unknown outcome.
func (c *consumer) consumeShard(ctx context.Context, shardID string) error {
	position, err := c.loadCheckpoint(ctx, shardID)
	if err != nil || position == shardEnd {
		return err
	}
	input := &dynamodbstreams.GetShardIteratorInput{StreamArn: c.streamARN, ShardId: &shardID, ShardIteratorType: types.ShardIteratorTypeTrimHorizon}
	if position != shardStart {
		input.ShardIteratorType, input.SequenceNumber = types.ShardIteratorTypeAfterSequenceNumber, aws.String(position)
	}
	start, err := c.streams.GetShardIterator(ctx, input)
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
		if iterator = page.NextShardIterator; iterator != nil && len(page.Records) == 0 {
			sleepFor(ctx, pollInterval)
		}
	}
	return c.advanceCheckpoint(ctx, shardID, position, shardEnd)
}

// retryOperation repeats operation until it succeeds, ctx ends or records are lost.
func retryOperation(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if _, isTrimmed := errors.AsType[*types.TrimmedDataAccessException](err); isTrimmed {
			return errors.Join(err, errRecordsTrimmed)
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, errRecordsTrimmed) {
			return err
		}
		slog.Warn("retrying", "error", err)
		sleepFor(ctx, pollInterval)
	}
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
