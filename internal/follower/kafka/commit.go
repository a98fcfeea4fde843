package kafka

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	// messageOverheadBytes covers a message's key and header, and the header of its record batch.
	messageOverheadBytes int = 512
	// partHeader has "INDEX/COUNT", from 1, on each part of a transaction that exceeds the topic's message size.
	partHeader string = "lamina-part"
)

var errRepeatedCommit error = errors.New("a commit request was sent more than once, so the producer needs a new epoch")

// endRequestCounter is a kgo.HookBrokerWrite. Before Kafka's transaction.version 2, an EndTxn request names
// only the producer's epoch, so a delayed copy would commit a part of any later transaction of that epoch.
type endRequestCounter struct{ atomic.Int64 }

// OnBrokerWrite also counts a failed write, whose bytes may still arrive.
func (c *endRequestCounter) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.EndTxn.Int16() {
		c.Add(1)
	}
}

// commitBatch closes the producer after an error, whose outcome only the next Acquire can tell.
func (s *Sink) commitBatch(ctx context.Context, batch follower.Batch) error {
	// A commit that outlasts ctx leaves no open transaction, which would block the consumers.
	commitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.producerTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(follower.StopTimeout, cancel) })()
	startTime := time.Now()
	hasProgress, err := s.produceAndCommit(commitContext, batch)
	switch {
	case err == nil:
		s.limits.recordCommit(batch.Transactions, time.Since(startTime))
		s.commitTime, s.idleCursor = time.Now(), ""
		return nil
	case errors.Is(commitContext.Err(), context.DeadlineExceeded):
		s.limits.recordTimeout(batch.Transactions, hasProgress)
	case isAnyOf(err, kerr.ProducerFenced, kerr.InvalidProducerEpoch, kerr.InvalidTxnState, kerr.OperationNotAttempted):
		s.recordFence()
	}
	s.closeProducer()
	return convertError(err)
}

// produceAndCommit sets hasProgress if the brokers have acknowledged any message of batch.Transactions.
func (s *Sink) produceAndCommit(ctx context.Context, batch follower.Batch) (hasProgress bool, err error) {
	if err := s.producer.BeginTransaction(); err != nil {
		return false, err
	}
	var firstError atomic.Pointer[error]
	var isAcknowledged atomic.Bool
	recordResult := func(message *kgo.Record, err error) {
		if err != nil {
			firstError.CompareAndSwap(nil, &err)
		} else if message.Topic == s.config.Topic {
			isAcknowledged.Store(true)
		}
	}
	saved := state{Cursor: batch.Cursor, Generation: s.generation, TopicID: s.topic.id}
	s.producer.Produce(ctx, saved.encodeMessage(s.cursorTopic), recordResult)
	for _, transaction := range batch.Transactions {
		for _, message := range s.encodeMessages(transaction) {
			s.producer.Produce(ctx, message, recordResult)
		}
	}
	if err := s.producer.Flush(ctx); err != nil {
		return isAcknowledged.Load(), fmt.Errorf("the brokers have not acknowledged the messages: %w", err)
	}
	if err := firstError.Load(); err != nil {
		return isAcknowledged.Load(), *err
	}
	err = s.producer.EndTransaction(ctx, kgo.TryCommit)
	if err == nil && s.endRequests.Swap(0) > 1 {
		err = errRepeatedCommit
	}
	return isAcknowledged.Load(), err
}

// encodeMessages returns one message, or parts that end between UTF-8 characters. Each key is unique,
// so that compaction removes nothing.
func (s *Sink) encodeMessages(transaction []byte) (messages []*kgo.Record) {
	cursor, _ := follower.FindCursor(transaction)
	key, partition := []byte(cursor), int32(0)
	if s.config.IsUnordered {
		partition = int32(crc32.ChecksumIEEE(key) % uint32(s.topic.partitionCount))
	}
	for rest := transaction; len(rest) > 0; {
		size := min(len(rest), s.topic.maxMessageBytes-messageOverheadBytes)
		for size < len(rest) && !utf8.RuneStart(rest[size]) {
			size--
		}
		messages = append(messages,
			&kgo.Record{Topic: s.config.Topic, Partition: partition, Key: key, Value: rest[:size]})
		rest = rest[size:]
	}
	if len(messages) > 1 {
		for index, message := range messages {
			message.Key = fmt.Appendf(nil, "%s/%d", cursor, index+1)
			message.Headers = []kgo.RecordHeader{
				{Key: partHeader, Value: fmt.Appendf(nil, "%d/%d", index+1, len(messages))},
			}
		}
	}
	return messages
}
