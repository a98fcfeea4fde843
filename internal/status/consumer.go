package status

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	maxConsumerLag = time.Minute

	actionStopped = "Restart the consumer before the stream's retention passes, " +
		"or disable the stream if nothing needs it."
	actionStoppedKey = "Restart the consumer before the stream's retention passes, " +
		"or remove its access key if it is retired."
	actionLagging = "Give the consumer more workers, and let it call again at once after a full page."
	actionUnread  = "Check that all its workers run, and that it starts the children of each shard that ends."
)

// readConsumers describes the readers of each enabled stream that has any, by the id of its table.
func readConsumers(ctx context.Context, transaction *kv.Transaction) (map[uint32]*Consumer, error) {
	all, err := stream.ListConsumers(ctx, transaction)
	readersByStream, consumers := map[uint32][]*stream.Consumer{}, map[uint32]*Consumer{}
	for _, reader := range all {
		readersByStream[reader.StreamID] = append(readersByStream[reader.StreamID], reader)
	}
	for streamID, readers := range readersByStream {
		switch descriptor, err := stream.ReadDescriptor(ctx, transaction, readers[0].TableName, readers[0].Label); {
		case errors.Is(err, stream.ErrStreamNotFound):
		case err != nil:
			return nil, fmt.Errorf("stream of table %s: %w", readers[0].TableName, err)
		case descriptor.IsEnabled() && descriptor.ID == streamID:
			consumers[descriptor.TableID] = summarizeReaders(readers, descriptor.OpenShards, transaction.At.StoreTime)
		}
	}
	return consumers, err
}

func summarizeReaders(readers []*stream.Consumer, openShards []stream.ShardIdentity, now time.Duration) *Consumer {
	lastReadTime := readers[0].LastReadTime
	for _, reader := range readers {
		lastReadTime = max(lastReadTime, reader.LastReadTime)
	}
	consumer := &Consumer{IdleSeconds: max(now-lastReadTime, 0).Seconds(), OpenShardCount: len(openShards)}
	for _, reader := range readers {
		for _, saved := range reader.Lags {
			if lastReadTime-saved.Time <= stream.ConsumerLagWindow {
				consumer.LagSeconds = max(consumer.LagSeconds, saved.Lag.Seconds())
			}
		}
		switch unreadCount := reader.CountUnreadShards(openShards); {
		case !reader.IsEstablished():
		case now-reader.LastReadTime > stream.MaxConsumerIdleTime:
			consumer.StoppedAccessKeys = append(consumer.StoppedAccessKeys, reader.AccessKeyID)
		case unreadCount > 0:
			consumer.PartialReaders = append(consumer.PartialReaders, PartialReader{reader.AccessKeyID, unreadCount})
		}
	}
	return consumer
}

func (c *Consumer) isStopped() bool { return c.IdleSeconds > stream.MaxConsumerIdleTime.Seconds() }

func (c *Consumer) isLagging() bool { return c.LagSeconds > maxConsumerLag.Seconds() }

func (r *Report) addConsumerWarnings(tableName string, consumer *Consumer) {
	if consumer.isStopped() {
		r.addWarning(actionStopped, "no consumer has read the stream of %s for %s",
			tableName, formatSeconds(consumer.IdleSeconds))
		return
	}
	if consumer.isLagging() {
		r.addWarning(actionLagging, "a consumer of %s is %s behind", tableName, formatSeconds(consumer.LagSeconds))
	}
	if len(consumer.StoppedAccessKeys) > 0 {
		r.addWarning(actionStoppedKey, "the consumer of %s with access key %s has stopped",
			tableName, joinNames(consumer.StoppedAccessKeys))
	}
	for _, reader := range consumer.PartialReaders {
		r.addWarning(actionUnread,
			"the consumer of %s with access key %s has not read %d of %d open shards for a minute",
			tableName, reader.AccessKeyID, reader.UnreadShardCount, consumer.OpenShardCount)
	}
}

func (c *Consumer) formatPartialReaders() string {
	texts := make([]string, len(c.PartialReaders))
	for index, reader := range c.PartialReaders {
		readCount := c.OpenShardCount - reader.UnreadShardCount
		texts[index] = fmt.Sprintf("%s reads %d of %d shards", reader.AccessKeyID, readCount, c.OpenShardCount)
	}
	return joinNames(texts)
}
