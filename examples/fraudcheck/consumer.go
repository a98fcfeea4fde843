package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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
	// startPositions is the stream's progress.StartPositions.
	startPositions map[string]string
	// isFinished is the stream's progress.IsFinished.
	isFinished bool
	// lastContiguousTime is when this process last verified that no stream after a finished one had expired.
	lastContiguousTime time.Time
	// firstRunLabel is the stream at which this process started, if it found no stored progress.
	firstRunLabel string
	// firstRunTime is when that run had found its start positions.
	firstRunTime time.Time
	// readShardIDs is the set of shards from which this process has received a page.
	readShardIDs sync.Map
}

// consumeStream runs one goroutine for each shard, until the stream or ctx ends or records
// are lost. A child waits for its parent, which keeps each payer's records in order.
func (c *consumer) consumeStream(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	finished := map[string]chan struct{}{} // by shard id; closed at the shard's end
	var isDisabled bool
	startNewShards := func() (err error) {
		var shards []types.Shard
		shards, isDisabled, err = c.listShards(ctx)
		for _, shard := range shards { // Parents are listed before their children.
			if finished[*shard.ShardId] != nil {
				continue
			}
			parentFinished, shardFinished := finished[aws.ToString(shard.ParentShardId)], make(chan struct{})
			if shard.ParentShardId != nil && parentFinished == nil {
				if err := c.skipTrimmedShard(ctx, *shard.ParentShardId); err != nil {
					return err
				}
			}
			finished[*shard.ShardId] = shardFinished
			workers.Go(func() error { return c.runShardWorker(ctx, shard, parentFinished, shardFinished) })
		}
		return err
	}
	workers.Go(func() error {
		for ; ctx.Err() == nil; sleepFor(ctx, discoveryInterval) {
			if err := retryOperation(ctx, startNewShards); err != nil || isDisabled {
				return err
			}
		}
		return ctx.Err()
	})
	return workers.Wait()
}

// listShards also reports whether the stream is disabled, in which case the list is final.
func (c *consumer) listShards(ctx context.Context) (shards []types.Shard, isDisabled bool, err error) {
	input := &dynamodbstreams.DescribeStreamInput{StreamArn: c.streamARN}
	for {
		output, err := c.streams.DescribeStream(ctx, input)
		if err != nil {
			return nil, false, err
		}
		stream := output.StreamDescription
		// A disabled stream with another view type is harmless if it has no record.
		if stream.StreamStatus != types.StreamStatusDisabled && stream.StreamViewType != types.StreamViewTypeNewAndOldImages {
			return nil, false, fmt.Errorf("stream %s has %s: %w", *stream.StreamLabel, stream.StreamViewType, errNoSuitableStream)
		}
		shards = append(shards, stream.Shards...)
		input.ExclusiveStartShardId = stream.LastEvaluatedShardId
		if input.ExclusiveStartShardId == nil {
			return shards, stream.StreamStatus == types.StreamStatusDisabled, nil
		}
	}
}

// skipTrimmedShard accepts a shard that is no longer listed only if it was read to
// its end, or is older than the consumer.
func (c *consumer) skipTrimmedShard(ctx context.Context, shardID string) error {
	position, err := c.loadCheckpoint(ctx, shardID)
	if err != nil || position == shardEnd {
		return err
	}
	return fmt.Errorf("shard %s: %w", shardID, errRecordsTrimmed)
}

// openShard returns an iterator over the records after position. It never uses TRIM_HORIZON,
// which skips trimmed records silently. An explicit sequence number fails instead.
func (c *consumer) openShard(ctx context.Context, shard types.Shard, position string) (*dynamodbstreams.GetShardIteratorOutput, error) {
	iteratorType := types.ShardIteratorTypeAfterSequenceNumber
	if position == shardStart {
		iteratorType, position = types.ShardIteratorTypeAtSequenceNumber, *shard.SequenceNumberRange.StartingSequenceNumber
	}
	return c.streams.GetShardIterator(ctx, &dynamodbstreams.GetShardIteratorInput{
		StreamArn: c.streamARN, ShardId: shard.ShardId, ShardIteratorType: iteratorType, SequenceNumber: &position,
	})
}

func (c *consumer) runShardWorker(ctx context.Context, shard types.Shard, parentFinished <-chan struct{}, shardFinished chan<- struct{}) error {
	if parentFinished != nil {
		select {
		case <-parentFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := retryOperation(ctx, func() error { return c.consumeShard(ctx, shard) })
	if err == nil {
		close(shardFinished)
	}
	return err
}

// consumeShard reads from the stored checkpoint to the end of the shard. Calling it
// again recovers from an expired iterator, and from a write with an unknown outcome.
func (c *consumer) consumeShard(ctx context.Context, shard types.Shard) error {
	shardID := *shard.ShardId
	position, err := c.loadCheckpoint(ctx, shardID)
	if err != nil || position == shardEnd {
		return err
	}
	page, position, err := c.readFirstPage(ctx, shard, position)
	for err == nil {
		for _, record := range page.Records {
			if view := record.Dynamodb.StreamViewType; view != types.StreamViewTypeNewAndOldImages {
				return fmt.Errorf("stream %s has %s: %w", c.streamLabel, view, errNoSuitableStream)
			}
			writes, err := c.checkPayment(ctx, record)
			if err != nil {
				return err
			}
			if err := c.advanceCheckpoint(ctx, shardID, position, *record.Dynamodb.SequenceNumber, writes...); err != nil {
				return err
			}
			position = *record.Dynamodb.SequenceNumber
		}
		// Only a missing iterator ends a shard. An empty page does not.
		if page.NextShardIterator == nil {
			return c.advanceCheckpoint(ctx, shardID, position, shardEnd)
		}
		if len(page.Records) == 0 {
			sleepFor(ctx, pollInterval)
		}
		page, err = c.streams.GetRecords(ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: page.NextShardIterator})
	}
	return err
}

// retryOperation repeats operation until it succeeds, ctx ends or it fails for good.
func retryOperation(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if isTrimmed(err) {
			return errors.Join(err, errRecordsTrimmed)
		}
		if err == nil || ctx.Err() != nil || !isRecoverable(err) {
			return err
		}
		slog.Warn("retrying", "error", err)
		sleepFor(ctx, pollInterval)
	}
}

func isTrimmed(err error) bool {
	_, matches := errors.AsType[*types.TrimmedDataAccessException](err)
	return matches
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
