package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	stateKey string = "cursor"
	// firstSearchCount is the number of offsets at the end of a partition that are searched first.
	firstSearchCount int64 = 16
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

// readState returns the last committed state, or the zero state. With isFinal it waits for the open transactions.
func (r *topicReader) readState(ctx context.Context, topic string, isFinal bool) (state, error) {
	messages, _, err := r.readLastMessages(ctx, topic, isFinal)
	if err != nil || messages[0] == nil {
		return state{}, err
	}
	return decodeState(messages[0])
}

// checkAppend refuses a start without a saved cursor that could repeat a message of topic.
// appendAfter is Config.AppendAfter.
func (r *topicReader) checkAppend(ctx context.Context, topic, appendAfter string) error {
	ends, err := r.admin.ListEndOffsets(ctx, topic)
	if err := cmp.Or(err, ends.Error()); err != nil {
		return fmt.Errorf("list the offsets of topic %s: %w", topic, err)
	}
	isEmpty := true
	for _, end := range ends[topic] {
		isEmpty = isEmpty && end.Offset <= 0
	}
	if isEmpty {
		return nil
	}
	problem := fmt.Sprintf("topic %s has had messages, but %[1]s%s has no cursor", topic, cursorTopicSuffix)
	if appendAfter == "" {
		return follower.RefusalErrorf("%s; to append to it, pass the Cursor of its last message to --from", problem)
	}
	messages, hasDeleted, err := r.readLastMessages(ctx, topic, true)
	if err != nil {
		return fmt.Errorf("%s; comparing --from with its last message needs the ACL Read: %w", problem, err)
	}
	if len(messages) == 0 && hasDeleted {
		return follower.RefusalErrorf("%s, and no message is left to compare with --from; create %s again, "+
			"and pass the last Cursor that its consumers have received to --from", problem, topic)
	}
	lastCursor := ""
	for _, message := range messages {
		cursor, _, _ := strings.Cut(string(message.Key), "/")
		if _, isCursor := stream.ParseFeedCursor(cursor); isCursor {
			lastCursor = max(lastCursor, cursor)
		}
	}
	if sequenceNumber, _, _ := strings.Cut(lastCursor, "-"); sequenceNumber > appendAfter {
		return follower.RefusalErrorf("%s, and --from would repeat them; to append to it, pass --from %s",
			problem, lastCursor)
	}
	return nil
}

// readLastMessages returns the last committed message of each partition that has one. hasDeleted is set if any
// partition has lost its first offsets. With isFinal it waits for the open transactions.
func (r *topicReader) readLastMessages(
	ctx context.Context, topic string, isFinal bool,
) (messages map[int32]*kgo.Record, hasDeleted bool, err error) {
	listEnds := r.admin.ListCommittedOffsets
	if isFinal {
		listEnds = r.admin.ListEndOffsets
	}
	starts, startError := r.admin.ListStartOffsets(ctx, topic)
	ends, endError := listEnds(ctx, topic)
	err = cmp.Or(startError, endError, starts.Error(), ends.Error())
	if err != nil || len(ends[topic]) == 0 || len(ends[topic]) != len(starts[topic]) {
		return nil, false, fmt.Errorf("list the offsets of topic %s: %w",
			topic, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
	}
	messages = map[int32]*kgo.Record{}
	for partition, end := range ends[topic] {
		start := starts[topic][partition].Offset
		hasDeleted = hasDeleted || start > 0
		for count, begin := firstSearchCount, end.Offset; begin > start; count *= 16 {
			begin = max(end.Offset-count, start)
			last, err := r.findLastMessage(ctx, topic, partition, begin, end.Offset)
			if err != nil {
				return nil, false, fmt.Errorf("read topic %s: %w", topic, err)
			} else if last != nil {
				messages[partition] = last
				break
			}
		}
	}
	return messages, hasDeleted, nil
}

// findLastMessage reads at least the offsets [begin, end). The last of them is a transaction's marker, or a message.
func (r *topicReader) findLastMessage(
	ctx context.Context, topic string, partition int32, begin, end int64,
) (last *kgo.Record, err error) {
	consumer, err := kgo.NewClient(append([]kgo.Opt{
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NewOffset().At(begin)}}),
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
