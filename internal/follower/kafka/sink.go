// Package kafka is a follower.Sink that writes each transaction to a topic exactly once.
//
// A batch's messages and its cursor commit in one Kafka transaction. The cursor is in a compacted topic,
// because a consumer group's offsets and the data topic's messages expire. That topic's name is also the
// transactional id, so the instance that initializes its producer last fences all others. A broker reports
// a timed-out transaction like a fenced one, so a sink compares generations before it initializes again.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	// idleCommitInterval is the time between the commits of a cursor that advances without transactions.
	idleCommitInterval time.Duration = 5 * time.Second
	// A fenced instance waits before it initializes again, so that a successor can commit its generation.
	// The delay doubles from minTakeoverDelay to maxTakeoverDelay, and is reset after takeoverResetInterval.
	minTakeoverDelay      time.Duration = time.Second
	maxTakeoverDelay      time.Duration = 32 * time.Second
	takeoverResetInterval time.Duration = 5 * time.Minute
)

// Config describes the destination.
type Config struct {
	Topic string
	// ClientOptions has the brokers, and the means to connect to them.
	ClientOptions []kgo.Opt
	// IsUnordered spreads the transactions over all partitions. Otherwise all go to partition 0.
	IsUnordered bool
	// AppendAfter is the sequence number at which a feed without a saved cursor starts, or empty for any other start.
	// It allows a topic that has messages, unless they follow that number.
	AppendAfter string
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
	// endRequests counts the EndTxn requests of producer's current transaction.
	endRequests *endRequestCounter
	limits      commitLimits
	// producerTimeout is producer's transaction timeout.
	producerTimeout time.Duration
	// committedCursor is that of the last commit that WriteBatch has seen succeed.
	committedCursor string
	// fenceTime is when a broker last reported producer as fenced.
	fenceTime     time.Time
	takeoverDelay time.Duration
	// commitTime is zero until the first batch after Acquire.
	commitTime time.Time
	// idleCursor is empty, or follows the last commit of producer without a transaction between them.
	idleCursor string
}

// NewSink returns a sink, which has not connected yet.
func NewSink(config Config) *Sink {
	return &Sink{config: config, cursorTopic: config.Topic + cursorTopicSuffix, limits: newCommitLimits()}
}

// ReadCursor also checks the topic, and creates the cursor's topic.
func (s *Sink) ReadCursor(ctx context.Context) (cursor string, err error) {
	if delay := time.Until(s.fenceTime.Add(s.takeoverDelay)); delay > 0 && !wait.Sleep(ctx, delay) {
		return "", ctx.Err()
	}
	err = s.runWithReader(ctx, func(ctx context.Context, reader *topicReader) error {
		s.topic, err = reader.describeTopic(ctx, s.config.Topic)
		if err != nil {
			return err
		}
		if err := reader.prepareCursorTopic(ctx, s.cursorTopic, s.topic, !s.hasAcquired); err != nil {
			return err
		}
		saved, err := reader.readState(ctx, s.cursorTopic, false)
		var appendError error
		if err == nil && saved.Cursor == "" && !s.hasAcquired {
			appendError = reader.checkAppend(ctx, s.config.Topic, s.config.AppendAfter)
			// Another instance commits a cursor before its first message, so the state is read last.
			saved, err = reader.readState(ctx, s.cursorTopic, false)
		}
		switch cursor = saved.Cursor; {
		case err != nil:
			return err
		case s.hasAcquired && saved.Generation > s.generation:
			return follower.ErrFenced
		case saved.Cursor != "" && saved.TopicID != s.topic.id:
			return follower.RefusalErrorf("the cursor %s in topic %s belongs to a deleted topic of this name; "+
				"delete %[2]s to start again", saved.Cursor, s.cursorTopic)
		case saved.Cursor == "":
			return appendError
		}
		return nil
	})
	return cursor, err
}

// Acquire aborts the open transaction of any earlier producer, this instance's included.
func (s *Sink) Acquire(ctx context.Context) (cursor string, err error) {
	s.closeProducer()
	err = s.runWithReader(ctx, func(ctx context.Context, reader *topicReader) error {
		if err := s.openProducer(ctx, reader.options); err != nil {
			return err
		}
		saved, err := reader.readState(ctx, s.cursorTopic, true)
		switch cursor = saved.Cursor; {
		case err != nil:
			return err
		case s.hasAcquired && saved.Generation > s.generation:
			return follower.ErrFenced // The later instance finds its own generation, and initializes again.
		case saved.Cursor < s.committedCursor:
			// A restart would continue from the older cursor. Without any, it checks the topic's messages.
			if err := s.commitBatch(ctx, follower.Batch{}); err != nil {
				return err
			}
			fallthrough
		case s.hasAcquired && saved.Generation < s.generation:
			return follower.RefusalErrorf("topic %s has lost the cursor; pass the Cursor of the last message "+
				"in topic %s to --from", s.cursorTopic, s.config.Topic)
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

func (s *Sink) openProducer(ctx context.Context, clientOptions []kgo.Opt) (err error) {
	s.endRequests, s.producerTimeout = new(endRequestCounter), s.limits.timeout
	s.producer, err = kgo.NewClient(append([]kgo.Opt{
		kgo.TransactionalID(s.cursorTopic), kgo.TransactionTimeout(s.producerTimeout), kgo.WithHooks(s.endRequests),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.SnappyCompression()),
		kgo.ProducerBatchMaxBytes(int32(s.topic.maxMessageBytes)), kgo.MaxBufferedRecords(1 << 20),
		kgo.ConcurrentTransactionsBackoff(2 * time.Millisecond), kgo.MetadataMinAge(250 * time.Millisecond),
	}, clientOptions...)...)
	if err != nil {
		return &follower.RefusalError{Cause: err}
	}
	if _, _, err := s.producer.ProducerID(ctx); errors.Is(err, kerr.InvalidTransactionTimeout) && s.limits.lowerTimeout() {
		s.closeProducer()
		return s.openProducer(ctx, clientOptions)
	} else if err != nil {
		return fmt.Errorf("initialize the transactional id %s with a transaction timeout of %v: %w",
			s.cursorTopic, s.producerTimeout, err)
	}
	return nil
}

// WriteBatch returns after the commit. It divides a batch that the brokers would not accept within their timeout.
func (s *Sink) WriteBatch(ctx context.Context, batch follower.Batch) error {
	if len(batch.Transactions) == 0 && time.Since(s.commitTime) < idleCommitInterval {
		s.idleCursor = batch.Cursor
		return nil
	}
	for {
		part := batch
		part.Transactions = batch.Transactions[:s.limits.countTransactions(batch.Transactions)]
		batch.Transactions = batch.Transactions[len(part.Transactions):]
		if len(batch.Transactions) > 0 {
			part.Cursor, _ = follower.FindCursor(part.Transactions[len(part.Transactions)-1])
		}
		if err := s.commitBatch(ctx, part); err != nil {
			return err
		}
		s.committedCursor = part.Cursor
		if len(batch.Transactions) == 0 {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// recordFence delays the next ReadCursor. An instance that has never acquired the sink is itself the successor.
func (s *Sink) recordFence() {
	if !s.hasAcquired {
		return
	}
	if time.Since(s.fenceTime) > takeoverResetInterval {
		s.takeoverDelay = 0
	}
	s.fenceTime, s.takeoverDelay = time.Now(), min(max(2*s.takeoverDelay, minTakeoverDelay), maxTakeoverDelay)
}

// GetPendingCursor returns "", since WriteBatch holds nothing back.
func (s *Sink) GetPendingCursor() string { return "" }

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
		_, _ = s.produceAndCommit(ctx, follower.Batch{Cursor: s.idleCursor}) // The saved cursor follows the same transactions.
	}
	s.closeProducer()
	return nil
}
