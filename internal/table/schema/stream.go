package schema

import (
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/resource"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// Length limits of the stream calls' members.
const (
	minShardIDLength        = 28
	maxShardIDLength        = 65
	minSequenceNumberLength = 21
	maxSequenceNumberLength = 40
	maxIteratorLength       = 2048
	maxStreamARNLength      = 1024
)

// Validate returns the table to list, or "" for all, and the page size.
func (r *ListStreamsRequest) Validate() (tableName string, limit int, err error) {
	if r.TableName != nil && resource.CheckName(*r.TableName) != nil {
		return "", 0, item.ValidationErrorf("TableName must be at least 3 characters long and at most 255 characters long")
	}
	var c constraints
	limit = min(c.checkLimit(r.Limit, unbounded), maxListLimit)
	return getOrDefault(r.TableName, ""), limit, c.getError()
}

// Validate returns the page size. Without a Limit, one page has all children of a shard,
// because the Kinesis adapter and Flink ignore LastEvaluatedShardId when they ask for those.
func (r *DescribeStreamRequest) Validate() (limit int, err error) {
	var c constraints
	limit = min(c.checkLimit(r.Limit, unbounded), maxListLimit)
	if r.ExclusiveStartShardID != "" {
		c.checkText("exclusiveStartShardId", r.ExclusiveStartShardID, minShardIDLength, maxShardIDLength)
	}
	if r.ShardFilter != nil {
		c.checkEnum("shardFilter.type", r.ShardFilter.Type, "CHILD_SHARDS")
		c.checkText("shardFilter.shardId", r.ShardFilter.ShardID, minShardIDLength, maxShardIDLength)
		if r.Limit == nil {
			limit = stream.MaxOpenShards
		}
	}
	return limit, c.getError()
}

// Validate returns the page size.
func (r *GetRecordsRequest) Validate() (limit int, err error) {
	var c constraints
	c.checkText("shardIterator", r.ShardIterator, 1, maxIteratorLength)
	limit = c.checkLimit(r.Limit, stream.MaxPageRecords)
	return limit, c.getError()
}

// Validate returns where the iterator starts. A Timestamp after now is refused.
func (r *GetShardIteratorRequest) Validate(now time.Time) (stream.IteratorStart, error) {
	var c constraints
	c.checkText("shardId", r.ShardID, minShardIDLength, maxShardIDLength)
	c.checkEnum("shardIteratorType", r.ShardIteratorType, "TRIM_HORIZON", "LATEST", "AT_SEQUENCE_NUMBER", "AFTER_SEQUENCE_NUMBER", "AT_TIMESTAMP")
	if r.SequenceNumber != nil {
		c.checkText("sequenceNumber", *r.SequenceNumber, minSequenceNumberLength, maxSequenceNumberLength)
	}
	start := stream.IteratorStart{Type: stream.IteratorType(r.ShardIteratorType)}
	takesSequenceNumber := start.Type == stream.AtSequenceNumber || start.Type == stream.AfterSequenceNumber
	err := c.getError()
	switch {
	case err != nil:
	case !takesSequenceNumber && r.SequenceNumber != nil:
		err = item.InvalidParameterErrorf("SequenceNumber should not be passed for this iterator type")
	case start.Type != stream.AtTimestamp && r.Timestamp != nil:
		err = item.InvalidParameterErrorf("Timestamp should not be passed for this iterator type")
	case takesSequenceNumber:
		var isValid bool
		start.Position, isValid = stream.ParseSequenceNumber(getOrDefault(r.SequenceNumber, ""))
		if !isValid {
			err = item.InvalidParameterErrorf("A SequenceNumber of the shard must be provided when the iterator type is %s", start.Type)
		}
	case start.Type != stream.AtTimestamp:
	case getOrDefault(r.Timestamp, 0) <= 0:
		err = item.InvalidParameterErrorf("Valid timestamp must be provided when the iterator type is AT_TIMESTAMP")
	case *r.Timestamp > NewEpochSeconds(now.Add(time.Millisecond)):
		err = item.InvalidParameterErrorf("Timestamp parameter cannot be greater than the current timestamp")
	default:
		start.Timestamp = time.UnixMicro(int64(math.Round(float64(*r.Timestamp) * 1e6)))
	}
	return start, err
}

// SummarizeStream returns the entry of a stream in ListStreams.
func (a Account) SummarizeStream(descriptor *stream.Descriptor) StreamSummary {
	label := descriptor.FormatLabel()
	return StreamSummary{StreamArn: a.FormatStreamARN(descriptor.TableName, label), StreamLabel: label, TableName: descriptor.TableName}
}

// DescribeStream describes a stream and the first limit of shards.
func (a Account) DescribeStream(descriptor *stream.Descriptor, shards []*stream.Shard, limit int) StreamDescription {
	description := StreamDescription{
		StreamSummary:           a.SummarizeStream(descriptor),
		StreamStatus:            "DISABLED",
		StreamViewType:          string(descriptor.View),
		CreationRequestDateTime: NewEpochSeconds(descriptor.CreatedAt),
		KeySchema:               describeKeySchema(descriptor.KeySchema),
		Shards:                  make([]ShardDescription, min(len(shards), limit)),
		PreviousStreamLabel:     descriptor.PreviousLabel,
	}
	if descriptor.IsEnabled() {
		description.StreamStatus = "ENABLED"
	}
	if len(shards) > limit {
		description.LastEvaluatedShardID = shards[limit-1].FormatID()
	}
	for i := range description.Shards {
		shard, described := shards[i], &description.Shards[i]
		described.ShardID, described.ParentShardID = shard.FormatID(), shard.ParentID
		described.SequenceNumberRange.StartingSequenceNumber = shard.First.String()
		if shard.IsClosed() {
			described.SequenceNumberRange.EndingSequenceNumber = shard.Last.String()
		}
	}
	return description
}
