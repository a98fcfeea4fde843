package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	tabletypes "github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// maxStreamCheckAge must be below the stream retention: no stream can be enabled and expire within it.
const maxStreamCheckAge = time.Minute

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
// No call lists an expired stream, so it fails if one may have existed between the two.
func (c *consumer) advanceToNextStream(ctx context.Context) error {
	for ; ; sleepFor(ctx, discoveryInterval) {
		checkTime := time.Now().Round(0) // The monotonic clock stops while the machine is suspended.
		nextLabel, isContiguous, err := c.findNextStream(ctx)
		if err != nil {
			return err
		}
		isContiguous = isContiguous || time.Since(c.lastContiguousTime) < maxStreamCheckAge
		if isContiguous {
			c.lastContiguousTime = checkTime
		}
		if nextLabel == "" {
			continue
		}
		if isContiguous {
			return c.advanceProgress(ctx, c.streamLabel, progress{Label: nextLabel})
		}
		current, err := c.loadProgress(ctx)
		if err != nil || current.Label != c.streamLabel { // Another instance has advanced it.
			return err
		}
		return fmt.Errorf("streams between %s and %s may have expired unread: %w", c.streamLabel, nextLabel, errRecordsTrimmed)
	}
}

// findNextStream returns the label of the oldest listed stream after c's, or "".
// isContiguous means that no stream after c's has expired.
func (c *consumer) findNextStream(ctx context.Context) (nextLabel string, isContiguous bool, err error) {
	streams, err := c.listStreams(ctx)
	if err != nil {
		return "", false, err
	}
	var nextARN *string
	for _, stream := range streams {
		if *stream.StreamLabel > c.streamLabel {
			nextLabel, nextARN = *stream.StreamLabel, stream.StreamArn
		} else if *stream.StreamLabel == c.streamLabel {
			return nextLabel, true, nil // Streams expire in the order of their labels.
		}
	}
	if nextLabel != "" {
		previousLabel, err := c.getPreviousLabel(ctx, nextARN)
		return nextLabel, previousLabel == c.streamLabel, err
	}
	output, err := c.tables.DescribeTable(ctx, &dynamodb.DescribeTableInput{TableName: aws.String("payments")})
	if _, isDeleted := errors.AsType[*tabletypes.ResourceNotFoundException](err); isDeleted {
		return "", false, nil
	}
	return "", err == nil && aws.ToString(output.Table.LatestStreamLabel) == c.streamLabel, err
}

// getPreviousLabel returns a stream's PreviousStreamLabel, or "". The SDK discards
// that member of the response, since only Lamina has it.
func (c *consumer) getPreviousLabel(ctx context.Context, streamARN *string) (string, error) {
	var body []byte
	_, err := c.streams.DescribeStream(ctx, &dynamodbstreams.DescribeStreamInput{StreamArn: streamARN}, func(options *dynamodbstreams.Options) {
		client := options.HTTPClient
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			response, err := client.Do(request)
			if err != nil {
				return nil, err
			}
			body, err = io.ReadAll(response.Body)
			_ = response.Body.Close() // ReadAll has reported any failure.
			response.Body = io.NopCloser(bytes.NewReader(body))
			return response, err
		})
	})
	var output struct {
		StreamDescription struct{ PreviousStreamLabel string }
	}
	if err == nil {
		err = json.Unmarshal(body, &output)
	}
	return output.StreamDescription.PreviousStreamLabel, err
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
