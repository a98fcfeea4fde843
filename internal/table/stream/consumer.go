package stream

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// This file records in the store which access key has read which shard, for the status.

const (
	// MaxConsumerIdleTime exceeds the polling interval of the usual stream libraries.
	MaxConsumerIdleTime = time.Minute
	// ConsumerSaveInterval is how often a node saves the reads that it has served.
	ConsumerSaveInterval = 2 * time.Second
	// ConsumerLagWindow covers one save by each of the nodes that serve a consumer at the same time.
	ConsumerLagWindow = 2 * ConsumerSaveInterval
	// consumerRetention is how long the store remembers a consumer that has stopped.
	consumerRetention = 24 * time.Hour

	// These keep a Consumer, and a transaction that saves some, within the store's limits.
	maxShardsPerConsumer       = 2 * MaxOpenShards
	maxLagsPerConsumer         = 256
	maxAccessKeyIDLength       = 256
	maxConsumersPerTransaction = 32
)

// Consumer is the use of one stream by one access key. Its times are store times.
// Stored format: its JSON.
type Consumer struct {
	StreamID    uint32
	AccessKeyID string
	// TableName and Label locate the stream's Descriptor.
	TableName, Label string
	// FirstReadTime starts anew after a pause, until IsEstablished is true.
	FirstReadTime, LastReadTime time.Duration
	// ReadSecondsByShard has the last read of each shard number, if that is within MaxConsumerIdleTime of LastReadTime.
	ReadSecondsByShard map[uint32]int64
	// Lags has one entry for each save within ConsumerLagWindow of LastReadTime.
	Lags []ConsumerLag
}

// ConsumerLag is the highest Page.Lag of the pages that one node has served up to Time, since its previous save.
type ConsumerLag struct{ Time, Lag time.Duration }

// IsEstablished is false for a short read, such as an operator's.
func (c *Consumer) IsEstablished() bool { return c.LastReadTime-c.FirstReadTime > MaxConsumerIdleTime }

// CountUnreadShards returns how many of openShards were neither opened nor read in the
// MaxConsumerIdleTime before the consumer's last read.
func (c *Consumer) CountUnreadShards(openShards []ShardIdentity) (count int) {
	for _, shard := range openShards {
		_, wasRead := c.ReadSecondsByShard[shard.Number]
		if !wasRead && c.LastReadTime-shard.OpenedAt > MaxConsumerIdleTime {
			count++
		}
	}
	return count
}

// addReads merges one node's reads. now is the present store time.
func (c *Consumer) addReads(reads *unsavedReads, now time.Duration) {
	c.TableName, c.Label = reads.tableName, reads.label
	readTime := now - time.Since(reads.lastTime)
	if c.ReadSecondsByShard == nil {
		c.ReadSecondsByShard, c.FirstReadTime, c.LastReadTime = map[uint32]int64{}, readTime, readTime
	} else if readTime-c.LastReadTime > MaxConsumerIdleTime && !c.IsEstablished() {
		c.FirstReadTime = readTime
	}
	c.LastReadTime = max(c.LastReadTime, readTime)

	c.Lags = slices.DeleteFunc(append(c.Lags, ConsumerLag{readTime, reads.maxLag}), func(saved ConsumerLag) bool {
		return c.LastReadTime-saved.Time > ConsumerLagWindow
	})
	c.Lags = c.Lags[max(len(c.Lags)-maxLagsPerConsumer, 0):]

	for number := range reads.shardNumbers {
		c.ReadSecondsByShard[number] = max(c.ReadSecondsByShard[number], int64(readTime/time.Second))
	}
	// Above the limit the oldest reads go first. Most are of shards that the consumer has finished.
	numbers := slices.SortedFunc(maps.Keys(c.ReadSecondsByShard), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(c.ReadSecondsByShard[b], c.ReadSecondsByShard[a]), cmp.Compare(b, a))
	})
	for index, number := range numbers {
		age := c.LastReadTime - time.Duration(c.ReadSecondsByShard[number])*time.Second
		if age > MaxConsumerIdleTime || index >= maxShardsPerConsumer {
			delete(c.ReadSecondsByShard, number)
		}
	}
}

// ListConsumers returns the consumers of all streams, by stream id and then by access key.
func ListConsumers(ctx context.Context, transaction *kv.Transaction) ([]*Consumer, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(keys.StreamConsumerPrefix())}
	return metadata.ReadValues[Consumer](ctx, transaction, read)
}

// ForgetConsumers deletes the consumers that stopped a day ago, and the stopped ones whose access key was removed.
func ForgetConsumers(ctx context.Context, store kv.Store, hasAccessKey func(id string) bool) error {
	return kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		// The listing is not in the read set, since the running consumers change all the time.
		consumers, err := ListConsumers(ctx, kv.NewTransaction(store, transaction.At))
		for _, consumer := range consumers {
			idleTime := transaction.At.StoreTime - consumer.LastReadTime
			if idleTime > consumerRetention || (idleTime > MaxConsumerIdleTime && !hasAccessKey(consumer.AccessKeyID)) {
				key := keys.StreamConsumer(consumer.StreamID, consumer.AccessKeyID)
				transaction.Request.ReadKeys = append(transaction.Request.ReadKeys, key)
				transaction.Write(kv.Clear(key))
			}
		}
		return err
	})
}

type consumerID struct {
	streamID    uint32
	accessKeyID string
}

// unsavedReads describes the pages that one node has served to one consumer since its last save.
type unsavedReads struct {
	tableName, label string
	lastTime         time.Time
	maxLag           time.Duration
	shardNumbers     map[uint32]struct{}
}

// ConsumerTracker collects the pages that one node serves. It is safe for concurrent use, and its zero value is empty.
type ConsumerTracker struct {
	mutex   sync.Mutex
	unsaved map[consumerID]*unsavedReads
}

// RecordPage notes that accessKeyID has received page. It keeps no reference to either.
func (t *ConsumerTracker) RecordPage(accessKeyID string, page *Page) {
	shards := [1]ShardIdentity{{Number: page.next.ShardNumber}}
	t.recordRead(consumerID{page.StreamID, accessKeyID}, page.TableName, page.next.Label[:], page.Lag, shards[:])
}

// RecordFeedPage is RecordPage for a page that has read every open shard of its streams.
func (t *ConsumerTracker) RecordFeedPage(accessKeyID string, page *FeedPage) {
	for _, stream := range page.Streams {
		id := consumerID{stream.ID, accessKeyID}
		t.recordRead(id, stream.TableName, []byte(stream.FormatLabel()), page.Lag, stream.OpenShards)
	}
}

func (t *ConsumerTracker) recordRead(
	id consumerID, tableName string, label []byte, lag time.Duration, shards []ShardIdentity,
) {
	// JSON must not change the id, from which ForgetConsumers derives the key.
	id.accessKeyID = strings.ToValidUTF8(id.accessKeyID[:min(len(id.accessKeyID), maxAccessKeyIDLength)], "")
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reads := t.unsaved[id]
	if reads == nil {
		if t.unsaved == nil {
			t.unsaved = map[consumerID]*unsavedReads{}
		}
		reads = &unsavedReads{tableName: tableName, label: string(label), shardNumbers: map[uint32]struct{}{}}
		t.unsaved[consumerID{id.streamID, strings.Clone(id.accessKeyID)}] = reads
	}
	reads.lastTime, reads.maxLag = time.Now(), max(reads.maxLag, lag)
	for _, shard := range shards {
		reads.shardNumbers[shard.Number] = struct{}{}
	}
}

// SaveReads merges the pages since its last call into the stored consumers. After an
// error it drops them, since a running consumer repeats its reads.
func (t *ConsumerTracker) SaveReads(ctx context.Context, store kv.Store) error {
	t.mutex.Lock()
	unsaved := t.unsaved
	t.unsaved = nil
	t.mutex.Unlock()
	for ids := range slices.Chunk(slices.Collect(maps.Keys(unsaved)), maxConsumersPerTransaction) {
		err := kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			return saveConsumers(ctx, transaction, ids, unsaved)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func saveConsumers(
	ctx context.Context, transaction *kv.Transaction, ids []consumerID, unsaved map[consumerID]*unsavedReads,
) error {
	consumerKeys := make([][]byte, len(ids))
	for index, id := range ids {
		consumerKeys[index] = keys.StreamConsumer(id.streamID, id.accessKeyID)
	}
	values, err := transaction.Get(ctx, consumerKeys...)
	for index := 0; err == nil && index < len(ids); index++ {
		consumer := &Consumer{StreamID: ids[index].streamID, AccessKeyID: ids[index].accessKeyID}
		if values[index] != nil {
			consumer, err = metadata.DecodeValue[Consumer](values[index])
		}
		if err == nil {
			consumer.addReads(unsaved[ids[index]], transaction.At.StoreTime)
			err = metadata.WriteValue(transaction, consumerKeys[index], consumer)
		}
	}
	return err
}
