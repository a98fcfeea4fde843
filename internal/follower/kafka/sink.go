// Package kafka is a follower.Sink that writes each transaction to a topic exactly once.
//
// A batch's messages and its cursor commit in one Kafka transaction. The cursor is in a compacted topic,
// because a consumer group's offsets and the data topic's messages expire. That topic's name is also the
// transactional id, so the instance that initializes its producer last fences all others. A broker reports
// a timed-out transaction like a fenced one, so a sink compares generations before it initializes again.
package kafka

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	// transactionTimeout also bounds how long a killed feed blocks the read_committed consumers of a partition.
	transactionTimeout time.Duration = 30 * time.Second
	// idleCommitInterval is the time between the commits of a cursor that advances without transactions.
	idleCommitInterval time.Duration = 5 * time.Second
	// messageOverheadBytes covers a message's key and header, and the header of its record batch.
	messageOverheadBytes int = 512
	// partHeader has "INDEX/COUNT", from 1, on each part of a transaction that exceeds the topic's message size.
	partHeader string = "lamina-part"
)

// Config describes the destination.
type Config struct {
	Topic string
	// ClientOptions has the brokers, and the means to connect to them.
	ClientOptions []kgo.Opt
	// IsUnordered spreads the transactions over all partitions. Otherwise all go to partition 0.
	IsUnordered bool
	// MayAppend allows a start without a saved cursor in a topic that has messages.
	MayAppend bool
}

// Sink implements follower.Sink.
type Sink struct {
	config      Config
	cursorTopic string
	// generation is that of the states that this sink writes. hasAcquired is set once one has committed.
	generation  int64
	hasAcquired bool
	// topic is set by ReadCursor.
	topic topicDescription
	// producer is nil before Acquire, and after an error.
	producer *kgo.Client
	// commitTime is zero until the first batch after Acquire.
	commitTime time.Time
	// idleCursor is empty, or follows the last commit of producer without a transaction between them.
	idleCursor string
}

// NewSink returns a sink, which has not connected yet.
func NewSink(config Config) *Sink {
	return &Sink{config: config, cursorTopic: config.Topic + cursorTopicSuffix}
}

// ReadCursor also checks the topic, and creates the cursor's topic.
func (s *Sink) ReadCursor(ctx context.Context) (cursor string, err error) {
	err = s.runWithReader(ctx, func(ctx context.Context, reader *topicReader) error {
		s.topic, err = reader.describeTopic(ctx, s.config.Topic)
		if err != nil {
			return err
		}
		if err := reader.prepareCursorTopic(ctx, s.cursorTopic); err != nil {
			return err
		}
		// An instance commits a state before its first message, so the state is read last.
		var emptinessError error
		if !s.hasAcquired && !s.config.MayAppend {
			emptinessError = reader.checkEmpty(ctx, s.config.Topic)
		}
		saved, err := reader.readState(ctx, s.cursorTopic, false)
		switch cursor = saved.Cursor; {
		case err != nil:
			return err
		case s.hasAcquired && saved.Generation > s.generation:
			return follower.ErrFenced
		case saved.Cursor != "" && saved.TopicID != s.topic.id:
			return follower.RefusalErrorf("the cursor %s in topic %s belongs to a deleted topic of this name; "+
				"delete %[2]s to start again", saved.Cursor, s.cursorTopic)
		case saved.Generation == 0:
			return emptinessError
		}
		return nil
	})
	return cursor, err
}

// Acquire aborts the open transaction of any earlier producer, this instance's included.
func (s *Sink) Acquire(ctx context.Context) (cursor string, err error) {
	s.closeProducer()
	s.producer, err = kgo.NewClient(append([]kgo.Opt{
		kgo.TransactionalID(s.cursorTopic), kgo.TransactionTimeout(transactionTimeout),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.SnappyCompression()),
		kgo.ProducerBatchMaxBytes(int32(s.topic.maxMessageBytes)), kgo.MaxBufferedRecords(1 << 20),
		kgo.ConcurrentTransactionsBackoff(2 * time.Millisecond), kgo.MetadataMinAge(250 * time.Millisecond),
	}, s.config.ClientOptions...)...)
	if err != nil {
		return "", &follower.RefusalError{Cause: err}
	}
	err = s.runWithReader(ctx, func(ctx context.Context, reader *topicReader) error {
		if _, _, err := s.producer.ProducerID(ctx); err != nil {
			return fmt.Errorf("initialize the transactional id %s: %w", s.cursorTopic, err)
		}
		saved, err := reader.readState(ctx, s.cursorTopic, true)
		switch cursor = saved.Cursor; {
		case err != nil:
			return err
		case s.hasAcquired && saved.Generation < s.generation:
			return follower.RefusalErrorf("topic %s has lost the cursor", s.cursorTopic)
		case s.hasAcquired && saved.Generation > s.generation:
			return follower.ErrFenced // The later instance finds its own generation, and initializes again.
		case !s.hasAcquired:
			s.generation = saved.Generation + 1
		}
		return nil
	})
	if err == nil {
		err = s.commitBatch(ctx, follower.Batch{Cursor: cursor})
	}
	s.hasAcquired, s.commitTime = s.hasAcquired || err == nil, time.Time{}
	return cursor, err
}

// WriteBatch returns after the commit.
func (s *Sink) WriteBatch(ctx context.Context, batch follower.Batch) error {
	if len(batch.Transactions) == 0 && time.Since(s.commitTime) < idleCommitInterval {
		s.idleCursor = batch.Cursor
		return nil
	}
	return s.commitBatch(ctx, batch)
}

// GetPendingCursor returns "", since WriteBatch holds nothing back.
func (s *Sink) GetPendingCursor() string { return "" }

// commitBatch closes the producer after an error, whose outcome only the next Acquire can tell.
func (s *Sink) commitBatch(ctx context.Context, batch follower.Batch) error {
	// A commit that outlasts ctx leaves no open transaction, which would block the consumers.
	commitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), transactionTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(follower.StopTimeout, cancel) })()
	if err := s.produceAndCommit(commitContext, batch); err != nil {
		s.closeProducer()
		return convertError(err)
	}
	s.commitTime, s.idleCursor = time.Now(), ""
	return nil
}

func (s *Sink) produceAndCommit(ctx context.Context, batch follower.Batch) error {
	if err := s.producer.BeginTransaction(); err != nil {
		return err
	}
	var firstError atomic.Pointer[error]
	recordError := func(_ *kgo.Record, err error) {
		if err != nil {
			firstError.CompareAndSwap(nil, &err)
		}
	}
	saved := state{Cursor: batch.Cursor, Generation: s.generation, TopicID: s.topic.id}
	s.producer.Produce(ctx, saved.encodeMessage(s.cursorTopic), recordError)
	for _, transaction := range batch.Transactions {
		for _, message := range s.encodeMessages(transaction) {
			s.producer.Produce(ctx, message, recordError)
		}
	}
	if err := s.producer.Flush(ctx); err != nil {
		return fmt.Errorf("the brokers have not acknowledged the messages: %w", err)
	}
	if err := firstError.Load(); err != nil {
		return *err
	}
	return s.producer.EndTransaction(ctx, kgo.TryCommit)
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

func (s *Sink) closeProducer() {
	if s.producer != nil {
		s.producer.Close()
		s.producer, s.idleCursor = nil, ""
	}
}

// Close commits the last batch's cursor, and releases the connections.
func (s *Sink) Close() error {
	if s.idleCursor != "" {
		ctx, cancel := context.WithTimeout(context.Background(), follower.StopTimeout)
		defer cancel()
		_ = s.produceAndCommit(ctx, follower.Batch{Cursor: s.idleCursor}) // The saved cursor follows the same transactions.
	}
	s.closeProducer()
	return nil
}
