package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	coordinationFormatVersion = 2
	coordinationChunkSize     = 300_000
	// Generators leave a barrier, and so start their run clocks, within about this interval.
	barrierPollInterval = 10 * time.Millisecond
	barrierTimeout      = 15 * time.Minute
	pollsPerFailureRead = 50
	failureWriteTimeout = 2 * time.Second
	failureTopic        = "failure"
	// setupConcurrency bounds the concurrent small calls of generator 0 between phases.
	setupConcurrency = 64
)

// coordinator exchanges values between the generators of a run through a table.
// The partition key is "v<format version>/<run id>/<topic>". A generator writes its
// value in chunks under the topic "<phase>/<generator index>", then one marker
// under "<phase>". The phase is complete when every generator has a marker.
type coordinator struct {
	client *wire.Client
	config *Config
}

type binaryAttribute struct{ B []byte }

func (c *coordinator) getTableName() string { return c.config.TablePrefix + "-coordination" }

func (c *coordinator) newTopicKey(topic string) wire.Object {
	return wire.Object{"S": fmt.Sprintf("v%d/%s/%s", coordinationFormatVersion, c.config.RunID, topic)}
}

func (c *coordinator) createTable(ctx context.Context) error {
	if c.config.GeneratorCount == 1 {
		return nil
	}
	return c.client.EnsureTable(ctx, wire.NewTableDefinition(c.getTableName(), "topic", "ordinal"))
}

func (c *coordinator) putPayload(ctx context.Context, topic string, ordinal int, payload []byte) error {
	err := c.client.CallJSON(ctx, wire.PutItem, wire.Object{
		"TableName":           c.getTableName(),
		"ConditionExpression": "attribute_not_exists(topic)",
		"Item":                wire.Object{"topic": c.newTopicKey(topic), "ordinal": wire.Object{"S": fmt.Sprintf("%06d", ordinal)}, "payload": binaryAttribute{payload}},
	}, nil)
	if wire.HasErrorCode(err, "ConditionalCheckFailedException") {
		return fmt.Errorf("--run-id %q was already used with --generator-index %d; each run needs a new id", c.config.RunID, c.config.GeneratorIndex)
	}
	return err
}

// listPayloads returns the payloads of a topic in order of their ordinals.
func (c *coordinator) listPayloads(ctx context.Context, topic string) ([][]byte, error) {
	input := wire.Object{
		"TableName":                 c.getTableName(),
		"ConsistentRead":            true,
		"KeyConditionExpression":    "topic = :topic",
		"ExpressionAttributeValues": wire.Object{":topic": c.newTopicKey(topic)},
	}
	var payloads [][]byte
	for {
		var output struct {
			Items            []struct{ Payload binaryAttribute }
			LastEvaluatedKey wire.Object
		}
		if err := c.client.CallJSON(ctx, wire.Query, input, &output); err != nil {
			return nil, err
		}
		for _, item := range output.Items {
			payloads = append(payloads, item.Payload.B)
		}
		if output.LastEvaluatedKey == nil {
			return payloads, nil
		}
		input["ExclusiveStartKey"] = output.LastEvaluatedKey
	}
}

// waitAtBarrier returns when every generator has reached phase, or one has failed.
func (c *coordinator) waitAtBarrier(ctx context.Context, phase string) error {
	if c.config.GeneratorCount == 1 {
		return nil
	}
	if err := c.putPayload(ctx, phase, c.config.GeneratorIndex, fmt.Append(nil, c.config.GeneratorIndex)); err != nil {
		return err
	}
	for pollCount, start := 1, time.Now(); ; pollCount++ {
		markers, err := c.listPayloads(ctx, phase)
		if err != nil || len(markers) >= c.config.GeneratorCount {
			return err
		}
		if time.Since(start) > barrierTimeout {
			return fmt.Errorf("only generators %s of %d reached phase %q within %s", markers, c.config.GeneratorCount, phase, barrierTimeout)
		}
		if pollCount%pollsPerFailureRead == 0 {
			failures, err := c.listPayloads(ctx, failureTopic)
			if err != nil {
				return err
			}
			if len(failures) > 0 {
				return errors.New(string(failures[0]))
			}
		}
		time.Sleep(barrierPollInterval)
	}
}

// publishFailure makes the other generators fail at their next barrier.
func (c *coordinator) publishFailure(cause error) {
	if c.config.GeneratorCount == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), failureWriteTimeout)
	defer cancel()
	// If this write fails too, the other generators reach barrierTimeout.
	_ = c.putPayload(ctx, failureTopic, c.config.GeneratorIndex, fmt.Appendf(nil, "generator %d failed: %v", c.config.GeneratorIndex, cause))
}

// publishValue must precede the barrier of phase.
func (c *coordinator) publishValue(ctx context.Context, phase string, value any) error {
	if c.config.GeneratorCount == 1 {
		return nil
	}
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close()); err != nil {
		return err
	}
	for ordinal := 0; encoded.Len() > 0; ordinal++ {
		if err := c.putPayload(ctx, fmt.Sprint(phase, "/", c.config.GeneratorIndex), ordinal, encoded.Next(coordinationChunkSize)); err != nil {
			return err
		}
	}
	return nil
}

// readValue must follow the barrier of phase.
func readValue[T any](ctx context.Context, c *coordinator, phase string, generatorIndex int) (*T, error) {
	chunks, err := c.listPayloads(ctx, fmt.Sprint(phase, "/", generatorIndex))
	if err != nil {
		return nil, err
	}
	value := new(T)
	decompressor, err := gzip.NewReader(bytes.NewReader(slices.Concat(chunks...)))
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(value)
	}
	if err != nil {
		return nil, fmt.Errorf("decode phase %q of generator %d: %w", phase, generatorIndex, err)
	}
	return value, nil
}

// broadcastValue is a barrier that returns the value of generator 0 to every generator.
func broadcastValue[T any](ctx context.Context, c *coordinator, phase string, value *T) (*T, error) {
	if c.config.GeneratorIndex == 0 {
		if err := c.publishValue(ctx, phase, value); err != nil {
			return nil, err
		}
		return value, c.waitAtBarrier(ctx, phase)
	}
	if err := c.waitAtBarrier(ctx, phase); err != nil {
		return nil, err
	}
	return readValue[T](ctx, c, phase, 0)
}

// gatherValues is a barrier after which generator 0 calls merge with the value of each other generator.
func gatherValues[T any](ctx context.Context, c *coordinator, phase string, value *T, merge func(*T)) error {
	if c.config.GeneratorIndex != 0 {
		if err := c.publishValue(ctx, phase, value); err != nil {
			return err
		}
		return c.waitAtBarrier(ctx, phase)
	}
	if err := c.waitAtBarrier(ctx, phase); err != nil {
		return err
	}
	others := make([]*T, c.config.GeneratorCount-1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index := range others {
		group.Go(func() (err error) {
			others[index], err = readValue[T](ctx, c, phase, index+1)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, other := range others {
		merge(other)
	}
	return nil
}
