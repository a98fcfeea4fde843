package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
)

var errNoSuitableStream = fmt.Errorf("table payments needs a stream with StreamViewType %s", types.StreamViewTypeNewAndOldImages)

// consumeStreams reads the table's streams in order, until ctx ends or records are lost.
// A table gets a new stream each time that one is enabled.
func (c *consumer) consumeStreams(ctx context.Context) error {
	for {
		if err := retryOperation(ctx, func() error { return c.selectStream(ctx) }); err != nil {
			return err
		}
		if err := c.finishStream(ctx); err != nil {
			return err
		}
		slog.Warn("the stream was disabled: payments made before the next one is enabled have no record", "stream", c.streamLabel)
		if err := retryOperation(ctx, func() error { return c.advanceToNextStream(ctx) }); err != nil {
			return err
		}
	}
}

// finishStream reads the rest of c's stream, and stores that it has ended.
func (c *consumer) finishStream(ctx context.Context) error {
	if c.isFinished {
		return nil
	}
	if err := c.consumeStream(ctx); err != nil {
		return err
	}
	return retryOperation(ctx, func() error {
		return c.advanceProgress(ctx, c.streamLabel, progress{Label: c.streamLabel, IsFinished: true})
	})
}

// selectStream points c at the stream that the progress item names.
func (c *consumer) selectStream(ctx context.Context) error {
	current, err := c.loadProgress(ctx)
	c.streamLabel, c.startPositions, c.isFinished = current.Label, current.StartPositions, current.IsFinished
	if err != nil || c.isFinished {
		return err
	}
	streams, err := c.listStreams(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(streams, func(stream types.Stream) bool { return *stream.StreamLabel == current.Label })
	if index < 0 {
		return fmt.Errorf("stream %s: %w", current.Label, errRecordsTrimmed)
	}
	c.streamARN = streams[index].StreamArn
	return nil
}

// advanceToNextStream waits for the successor of c's stream, and stores it in the progress item.
func (c *consumer) advanceToNextStream(ctx context.Context) error {
	for ; ; sleepFor(ctx, discoveryInterval) {
		streams, err := c.listStreams(ctx)
		if err != nil {
			return err
		}
		for _, stream := range slices.Backward(streams) {
			if *stream.StreamLabel > c.streamLabel {
				return c.advanceProgress(ctx, c.streamLabel, progress{Label: *stream.StreamLabel})
			}
		}
	}
}

// listStreams returns the table's readable streams, newest first.
func (c *consumer) listStreams(ctx context.Context) (streams []types.Stream, err error) {
	input := &dynamodbstreams.ListStreamsInput{TableName: aws.String("payments")}
	for {
		output, err := c.streams.ListStreams(ctx, input)
		if err != nil {
			return nil, err
		}
		streams = append(streams, output.Streams...)
		input.ExclusiveStartStreamArn = output.LastEvaluatedStreamArn
		if input.ExclusiveStartStreamArn == nil {
			return streams, nil
		}
	}
}
