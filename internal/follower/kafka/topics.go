package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	cursorTopicSuffix string = ".cursor"
	stateKey          string = "cursor"
	// Compaction skips the newest segment, whose default size is 1 GiB.
	cursorSegmentBytes string = "67108864"
	// A topic's max.message.bytes is used within these bounds.
	minMessageBytes int = 2 * messageOverheadBytes
	maxMessageBytes int = 16 << 20
	// firstSearchCount is the number of offsets at the end of the cursor's topic that are searched first.
	firstSearchCount int64         = 16
	readTimeout      time.Duration = 30 * time.Second
)

// state is the value of a message in the cursor's topic.
// Stored format: JSON.
type state struct {
	// Cursor is empty before the first batch.
	Cursor string
	// Generation counts the instances that have acquired the sink.
	Generation int64
	// TopicID identifies the topic that has the transactions up to Cursor.
	TopicID string
}

func (s state) encodeMessage(topic string) *kgo.Record {
	value, _ := json.Marshal(s) // Strings and integers cannot fail.
	return &kgo.Record{Topic: topic, Key: []byte(stateKey), Value: value}
}

func decodeState(message *kgo.Record) (saved state, err error) {
	err = json.Unmarshal(message.Value, &saved)
	if _, isCursor := stream.ParseFeedCursor(saved.Cursor); err != nil || saved.Generation < 1 ||
		(!isCursor && saved.Cursor != "") {
		return saved, follower.RefusalErrorf("the message at offset %d of topic %s is not a feed's cursor",
			message.Offset, message.Topic)
	}
	return saved, nil
}

type topicDescription struct {
	id                              string
	partitionCount, maxMessageBytes int
}

// topicReader is a short-lived client, so that no cached metadata outlives a failure.
type topicReader struct {
	admin   *kadm.Client
	options []kgo.Opt
}

func (s *Sink) runWithReader(ctx context.Context, read func(context.Context, *topicReader) error) error {
	client, err := kgo.NewClient(s.config.ClientOptions...)
	if err != nil {
		return &follower.RefusalError{Cause: err}
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// Other requests retry until ctx ends, and then hide the cause.
	if err := client.Ping(ctx); err != nil {
		return convertError(fmt.Errorf("connect to the brokers: %w", err))
	}
	return convertError(read(ctx, &topicReader{kadm.NewClient(client), s.config.ClientOptions}))
}

// convertError marks the errors that only a change of the configuration removes.
func convertError(err error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	isPermanent := slices.ContainsFunc([]error{
		kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
		kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed,
		kerr.InvalidTopicException, kerr.PolicyViolation, kerr.InvalidRecord, kerr.InvalidTransactionTimeout,
	}, func(permanent error) bool { return errors.Is(err, permanent) })
	if isUntrusted || isPermanent {
		return &follower.RefusalError{Cause: err}
	}
	return err
}

func (r *topicReader) describeTopic(ctx context.Context, topic string) (topicDescription, error) {
	details, err := r.admin.ListTopics(ctx, topic)
	if err := cmp.Or(err, details[topic].Err); errors.Is(err, kerr.UnknownTopicOrPartition) {
		return topicDescription{}, fmt.Errorf("topic %s does not exist; create it with the replication and "+
			"the retention that its consumers need", topic) // A broker that has just started may not know it yet.
	} else if err != nil {
		return topicDescription{}, fmt.Errorf("describe topic %s: %w", topic, err)
	}
	text, err := r.readSetting(ctx, topic, "max.message.bytes")
	if err != nil {
		return topicDescription{}, err
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < minMessageBytes {
		return topicDescription{}, follower.RefusalErrorf("max.message.bytes of topic %s is %q, expected at least %d",
			topic, text, minMessageBytes)
	}
	detail := details[topic]
	return topicDescription{detail.ID.String(), max(len(detail.Partitions), 1), min(limit, maxMessageBytes)}, nil
}

func (r *topicReader) readSetting(ctx context.Context, topic, name string) (string, error) {
	resources, err := r.admin.DescribeTopicConfigs(ctx, topic)
	for _, resource := range resources {
		err = cmp.Or(err, resource.Err)
		for _, setting := range resource.Configs {
			if setting.Key == name {
				return setting.MaybeValue(), nil
			}
		}
	}
	return "", fmt.Errorf("read %s of topic %s: %w", name, topic, cmp.Or(err, errors.New("it has no such setting")))
}

// prepareCursorTopic creates topic if it is missing, and checks that its retention keeps the last message.
func (r *topicReader) prepareCursorTopic(ctx context.Context, topic string) error {
	const policySetting, compactPolicy = "cleanup.policy", "compact"
	policy, err := r.readSetting(ctx, topic, policySetting)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		const brokerDefault = -1
		settings := map[string]*string{policySetting: new(compactPolicy), "segment.bytes": new(cursorSegmentBytes)}
		if _, err := r.admin.CreateTopic(ctx, 1, brokerDefault, settings, topic); err != nil {
			return fmt.Errorf("create topic %s with cleanup.policy=compact: %w", topic, err)
		}
		return nil
	}
	if err == nil && policy != compactPolicy {
		return follower.RefusalErrorf("cleanup.policy of topic %s is %q, which would delete the cursor; set it to %q",
			topic, policy, compactPolicy)
	}
	return err
}

func (r *topicReader) checkEmpty(ctx context.Context, topic string) error {
	ends, err := r.admin.ListEndOffsets(ctx, topic)
	if err := cmp.Or(err, ends.Error()); err != nil {
		return fmt.Errorf("list the offsets of topic %s: %w", topic, err)
	}
	for _, end := range ends[topic] {
		if end.Offset > 0 {
			return follower.RefusalErrorf("topic %s has had messages, but %[1]s%s has no cursor; to append to it, "+
				"pass a sequence number or the Cursor of its last message to --from", topic, cursorTopicSuffix)
		}
	}
	return nil
}

// readState returns the last committed state, or the zero state. With isFinal it waits for the open transactions.
func (r *topicReader) readState(ctx context.Context, topic string, isFinal bool) (state, error) {
	listEnds := r.admin.ListCommittedOffsets
	if isFinal {
		listEnds = r.admin.ListEndOffsets
	}
	starts, startError := r.admin.ListStartOffsets(ctx, topic)
	ends, endError := listEnds(ctx, topic)
	start, hasStart := starts.Lookup(topic, 0)
	end, hasEnd := ends.Lookup(topic, 0)
	if err := cmp.Or(startError, endError, start.Err, end.Err); err != nil || !hasStart || !hasEnd {
		return state{}, fmt.Errorf("list the offsets of topic %s: %w",
			topic, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
	}
	for count, begin := firstSearchCount, end.Offset; begin > start.Offset; count *= 16 {
		begin = max(end.Offset-count, start.Offset)
		last, err := r.findLastMessage(ctx, topic, begin, end.Offset)
		if err != nil {
			return state{}, fmt.Errorf("read topic %s: %w", topic, err)
		} else if last != nil {
			return decodeState(last)
		}
	}
	return state{}, nil
}

// findLastMessage reads at least the offsets [begin, end). The last of them is a transaction's marker, or a message.
func (r *topicReader) findLastMessage(
	ctx context.Context, topic string, begin, end int64,
) (last *kgo.Record, err error) {
	consumer, err := kgo.NewClient(append([]kgo.Opt{
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {0: kgo.NewOffset().At(begin)}}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.DisableFetchSessions(),
	}, r.options...)...)
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	for next := begin; next < end; {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for message := range fetches.RecordsAll() {
			next = message.Offset + 1
			if !message.Attrs.IsControl() {
				last = message
			}
		}
	}
	return last, nil
}
