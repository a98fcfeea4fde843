package control

import (
	"cmp"
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

func convertStreamError(err error) error {
	switch {
	case errors.Is(err, stream.ErrStreamNotFound):
		err = schema.NotFoundErrorf("Stream does not exist")
	case errors.Is(err, stream.ErrShardNotFound):
		err = schema.NotFoundErrorf("Shard does not exist")
	case errors.Is(err, stream.ErrInvalidIterator):
		err = apierror.Errorf(apierror.CodeValidation, "Invalid ShardIterator")
	case errors.Is(err, stream.ErrPositionOutsideShard):
		err = apierror.Errorf(apierror.CodeValidation, "Invalid SequenceNumber: it is outside the shard's SequenceNumberRange")
	case errors.Is(err, stream.ErrExpiredIterator):
		err = apierror.Errorf(apierror.CodeExpiredIterator, "Iterator expired. A shard iterator is valid for %.0f minutes", stream.IteratorLifetime.Minutes())
	case errors.Is(err, stream.ErrTrimmed):
		err = apierror.Errorf(apierror.CodeTrimmedData, "The operation attempted to read past the oldest stream record in a shard")
	}
	return convertSchemaError(err)
}

// ListStreams returns one page of streams, by table name and then newest first.
func (c *Controller) ListStreams(ctx context.Context, caller Caller, request *schema.ListStreamsRequest) (*schema.ListStreamsResponse, error) {
	tableName, limit, err := request.Validate()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	var exclusiveStartKey []byte
	if request.ExclusiveStartStreamArn != "" {
		startTableName, startLabel, err := schema.ParseStreamARN(request.ExclusiveStartStreamArn)
		if err != nil {
			return nil, convertSchemaError(err)
		}
		exclusiveStartKey = keys.StreamDescriptor(startTableName, startLabel)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ListStreamsResponse, error) {
		descriptors, err := stream.ListDescriptors(ctx, transaction, tableName, exclusiveStartKey, limit+1)
		response := &schema.ListStreamsResponse{Streams: []schema.StreamSummary{}}
		for _, descriptor := range descriptors[:min(len(descriptors), limit)] {
			response.Streams = append(response.Streams, caller.Account.SummarizeStream(descriptor))
		}
		if len(descriptors) > limit {
			response.LastEvaluatedStreamArn = response.Streams[limit-1].StreamArn
		}
		return response, err
	})
}

func readStream(ctx context.Context, transaction *kv.Transaction, arn string) (*stream.Descriptor, error) {
	tableName, label, err := schema.ParseStreamARN(arn)
	if err != nil {
		return nil, err
	}
	return stream.ReadDescriptor(ctx, transaction, tableName, label)
}

// DescribeStream describes a stream and one page of its shards. It uses no
// cache, so it lists the children of any shard whose end a consumer has seen.
func (c *Controller) DescribeStream(ctx context.Context, caller Caller, request *schema.DescribeStreamRequest) (*schema.DescribeStreamResponse, error) {
	limit, err := request.Validate()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.DescribeStreamResponse, error) {
		descriptor, err := readStream(ctx, transaction, request.StreamArn)
		if errors.Is(err, stream.ErrStreamNotFound) {
			err = schema.NotFoundErrorf("Stream: %s not found", request.StreamArn)
		}
		if err != nil {
			return nil, err
		}
		numbers, err := selectShards(ctx, transaction, descriptor, request)
		if err != nil {
			return nil, err
		}
		shards, err := descriptor.ListShards(ctx, transaction, numbers, limit+1)
		return &schema.DescribeStreamResponse{StreamDescription: caller.Account.DescribeStream(descriptor, shards, limit)}, err
	})
	return response, convertStreamError(err)
}

// selectShards applies the ShardFilter and ExclusiveStartShardId of request.
func selectShards(ctx context.Context, transaction *kv.Transaction, descriptor *stream.Descriptor, request *schema.DescribeStreamRequest) (stream.ShardNumberRange, error) {
	numbers := stream.GetAllShardNumbers()
	if request.ShardFilter != nil {
		parent, err := descriptor.FindShard(ctx, transaction, request.ShardFilter.ShardID)
		if err != nil || !parent.IsClosed() {
			return stream.ShardNumberRange{}, err
		}
		numbers = *parent.Children
	}
	if request.ExclusiveStartShardID == "" {
		return numbers, nil
	}
	startNumber, err := descriptor.FindNumberAfter(ctx, transaction, request.ExclusiveStartShardID)
	numbers.Begin = max(numbers.Begin, startNumber)
	return numbers, err
}

// GetShardIterator returns an iterator that any node accepts.
func (c *Controller) GetShardIterator(ctx context.Context, _ Caller, request *schema.GetShardIteratorRequest) (*schema.GetShardIteratorResponse, error) {
	response, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.GetShardIteratorResponse, error) {
		descriptor, readErr := readStream(ctx, transaction, request.StreamArn)
		if kv.IsAborted(readErr) || isRetryable(convertSchemaError(readErr)) { // transaction.At may still be stale.
			return nil, readErr
		}
		start, err := request.Validate(stream.GetChangeTime(transaction.At))
		if err := cmp.Or(err, readErr); err != nil {
			return nil, err
		}
		shard, err := descriptor.FindShard(ctx, transaction, request.ShardID)
		if err == nil {
			start, err = backup.AlignIteratorStart(ctx, transaction, descriptor, start)
		}
		if err != nil {
			return nil, err
		}
		iterator, err := descriptor.CreateIterator(ctx, transaction, shard, start)
		return &schema.GetShardIteratorResponse{ShardIterator: iterator}, err
	})
	return response, convertStreamError(err)
}

// GetTransactions returns the next page of a feed. request comes from schema.GetTransactionsRequest.Validate.
func (c *Controller) GetTransactions(ctx context.Context, request *stream.FeedRequest) (*stream.FeedPage, error) {
	request.Start.AlignTime = backup.AlignIteratorStart
	page, err := c.config.Streams.GetTransactions(ctx, request)
	return page, convertSchemaError(err)
}

// GetRecords returns the next records of a shard.
func (c *Controller) GetRecords(ctx context.Context, request *schema.GetRecordsRequest) (*stream.Page, error) {
	limit, err := request.Validate()
	if err != nil {
		return nil, convertSchemaError(err)
	}
	page, err := c.config.Streams.GetRecords(ctx, request.ShardIterator, limit)
	return page, convertStreamError(err)
}
