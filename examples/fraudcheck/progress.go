package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	tabletypes "github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"
)

// progressKey is both keys of the progress item in checkpointTable.
const progressKey = "PROGRESS"

const maxConcurrentSearches = 16

// progress is stored before a stream's first record is read, so a restart knows what it has missed.
type progress struct {
	// Label identifies the stream that is being read.
	Label string `dynamodbav:"current_label"`
	// StartPositions replaces shardStart, by shard id, where records were trimmed before the first run.
	StartPositions map[string]string `dynamodbav:"start_positions"`
	// IsFinished means that the stream was read to its end, so its expiry loses nothing.
	IsFinished bool `dynamodbav:"is_finished"`
}

// loadProgress returns the zero value before the first run.
func (c *consumer) loadProgress(ctx context.Context) (stored progress, err error) {
	output, err := c.tables.GetItem(ctx, &dynamodb.GetItemInput{
		TableName: aws.String(checkpointTable),
		Key:       attributeMap{"stream_label": encodeString(progressKey), "shard_id": encodeString(progressKey)},
	})
	if err == nil {
		err = attributevalue.UnmarshalMap(output.Item, &stored)
	}
	return stored, err
}

// advanceProgress stores next, unless another instance has already moved on from previousLabel.
func (c *consumer) advanceProgress(ctx context.Context, previousLabel string, next progress) error {
	item, _ := attributevalue.MarshalMap(next) // Strings always encode.
	item["stream_label"], item["shard_id"] = encodeString(progressKey), encodeString(progressKey)
	_, err := c.tables.PutItem(ctx, &dynamodb.PutItemInput{
		TableName: aws.String(checkpointTable), Item: item,
		ConditionExpression:       aws.String("attribute_not_exists(current_label) OR current_label = :previous"),
		ExpressionAttributeValues: attributeMap{":previous": encodeString(previousLabel)},
	})
	if _, isOvertaken := errors.AsType[*tabletypes.ConditionalCheckFailedException](err); isOvertaken {
		return nil
	}
	return err
}

// initializeProgress starts a first run at the oldest records of latest.
// If there are checkpoints without a progress item, it continues their newest stream.
func (c *consumer) initializeProgress(ctx context.Context, latest types.Stream) error {
	first, err := c.loadProgress(ctx)
	if err != nil || first.Label != "" {
		return err
	}
	first.Label, err = c.findNewestCheckpointLabel(ctx)
	if err == nil && first.Label == "" {
		c.streamARN, first.Label = latest.StreamArn, *latest.StreamLabel
		first.StartPositions, err = c.findStartPositions(ctx)
		c.firstRunLabel, c.firstRunTime = first.Label, time.Now()
	}
	if err != nil {
		return err
	}
	return c.advanceProgress(ctx, "", first)
}

func (c *consumer) findStartPositions(ctx context.Context) (map[string]string, error) {
	shards, _, err := c.listShards(ctx)
	if err != nil {
		return nil, err
	}
	positions, isListed := map[string]string{}, map[string]bool{}
	var oldestShards []types.Shard
	for _, shard := range shards {
		isListed[*shard.ShardId] = true
		if isListed[aws.ToString(shard.ParentShardId)] {
			continue // Trimming has not reached this shard.
		}
		if shard.ParentShardId != nil {
			positions[*shard.ParentShardId] = shardEnd
		}
		oldestShards = append(oldestShards, shard)
	}
	horizons := make([]string, len(oldestShards))
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxConcurrentSearches)
	for index, shard := range oldestShards {
		searches.Go(func() (err error) {
			horizons[index], err = c.findTrimHorizon(ctx, shard)
			return err
		})
	}
	err = searches.Wait()
	for index, shard := range oldestShards {
		positions[*shard.ShardId] = horizons[index]
	}
	return positions, err
}

// advanceToTrimHorizon replaces a checkpoint that is trimmed, for maxStreamCheckAge after the search for the
// start positions. If the retention exceeds the two together, it skips only records older than the first run.
func (c *consumer) advanceToTrimHorizon(ctx context.Context, shard types.Shard, previous string) (string, error) {
	horizon, err := c.findTrimHorizon(ctx, shard)
	if err != nil {
		return "", err
	}
	if time.Since(c.firstRunTime) >= maxStreamCheckAge {
		return "", fmt.Errorf("shard %s: %w", *shard.ShardId, errRecordsTrimmed)
	}
	return horizon, c.advanceCheckpoint(ctx, *shard.ShardId, previous, horizon)
}

// readFirstPage returns the page after position, and the position that it used. A first run starts
// at the trim horizon, which can move before the shard's first page is read. It then searches again.
func (c *consumer) readFirstPage(ctx context.Context, shard types.Shard, position string) (page *dynamodbstreams.GetRecordsOutput, _ string, err error) {
	_, wasRead := c.readShardIDs.Load(*shard.ShardId)
	followsHorizon := !wasRead && c.streamLabel == c.firstRunLabel && c.startPositions[*shard.ShardId] != ""
	for err == nil {
		var start *dynamodbstreams.GetShardIteratorOutput
		start, err = c.openShard(ctx, shard, position)
		if err == nil {
			page, err = c.streams.GetRecords(ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: start.ShardIterator})
		}
		if err == nil {
			c.readShardIDs.Store(*shard.ShardId, true)
			break
		}
		if followsHorizon && isTrimmed(err) {
			position, err = c.advanceToTrimHorizon(ctx, shard, position)
		}
	}
	return page, position, err
}

// findTrimHorizon returns the position that precedes the shard's retained records. TRIM_HORIZON cannot be
// stored, because it moves, and an empty shard has no record to name. So this bisects the commit versions.
func (c *consumer) findTrimHorizon(ctx context.Context, shard types.Shard) (string, error) {
	if _, err := c.openShard(ctx, shard, shardStart); !isTrimmed(err) {
		return shardStart, err
	}
	low, high := int64(0), int64(math.MaxInt64)
	for low < high {
		middle := low + (high-low)/2
		position := formatVersionEnd(middle)
		_, err := c.openShard(ctx, shard, position)
		refusal, isRefused := errors.AsType[smithy.APIError](err)
		switch isOutsideShard := isRefused && refusal.ErrorCode() == "ValidationException"; {
		case isTrimmed(err) || position < *shard.SequenceNumberRange.StartingSequenceNumber:
			low = middle + 1
		case err == nil || isOutsideShard:
			high = middle
		default:
			return "", err
		}
	}
	return formatVersionEnd(low), nil
}

// formatVersionEnd returns the highest sequence number of a commit version.
func formatVersionEnd(version int64) string {
	return fmt.Sprintf("1%020d%d", version, uint32(math.MaxUint32))
}
