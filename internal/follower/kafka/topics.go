package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	cursorTopicSuffix string = ".cursor"
	// Compaction skips the newest segment, whose default size is 1 GiB.
	cursorSegmentBytes string = "67108864"
	// A topic's max.message.bytes is used within these bounds.
	minMessageBytes int = 2 * messageOverheadBytes
	maxMessageBytes int = 16 << 20
	// sufficientReplicaCount bounds the replicas that an existing cursor's topic must have.
	sufficientReplicaCount int = 3

	policySetting          string = "cleanup.policy"
	compactPolicy          string = "compact"
	minInSyncSetting       string = "min.insync.replicas"
	uncleanElectionSetting string = "unclean.leader.election.enable"
)

type topicDescription struct {
	id                              string
	partitionCount, maxMessageBytes int
	// replicaCount is that of the partition with the fewest.
	replicaCount int
	settings     map[string]string
}

// getMinInSyncCount returns 0 for brokers without that setting.
func (d topicDescription) getMinInSyncCount() int {
	count, _ := strconv.Atoi(d.settings[minInSyncSetting])
	return min(count, d.replicaCount)
}

// readDescription leaves maxMessageBytes unset.
func (r *topicReader) readDescription(ctx context.Context, topic string) (topicDescription, error) {
	details, err := r.admin.ListTopics(ctx, topic)
	detail := details[topic]
	if err := cmp.Or(err, detail.Err); err != nil {
		return topicDescription{}, fmt.Errorf("describe topic %s: %w", topic, err)
	}
	description := topicDescription{
		id: detail.ID.String(), partitionCount: max(len(detail.Partitions), 1), settings: map[string]string{},
	}
	for _, partition := range detail.Partitions {
		count := len(partition.Replicas)
		description.replicaCount = min(cmp.Or(description.replicaCount, count), count)
	}
	resources, err := r.admin.DescribeTopicConfigs(ctx, topic)
	for _, resource := range resources {
		err = cmp.Or(err, resource.Err)
		for _, setting := range resource.Configs {
			description.settings[setting.Key] = setting.MaybeValue()
		}
	}
	if err != nil || len(description.settings) == 0 || description.replicaCount == 0 {
		return topicDescription{}, fmt.Errorf("read the settings of topic %s: %w",
			topic, cmp.Or(err, errors.New("the brokers report no settings or no replicas")))
	}
	return description, nil
}

func (r *topicReader) describeTopic(ctx context.Context, topic string) (topicDescription, error) {
	description, err := r.readDescription(ctx, topic)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		return topicDescription{}, fmt.Errorf("topic %s does not exist; create it with the replication and "+
			"the retention that its consumers need", topic) // A broker that has just started may not know it yet.
	} else if err != nil {
		return topicDescription{}, err
	}
	text := description.settings["max.message.bytes"]
	limit, err := strconv.Atoi(text)
	if err != nil || limit < minMessageBytes {
		return topicDescription{}, follower.RefusalErrorf("max.message.bytes of topic %s is %q, expected at least %d",
			topic, text, minMessageBytes)
	}
	description.maxMessageBytes = min(limit, maxMessageBytes)
	return description, nil
}

// prepareCursorTopic creates topic with the replication of data if it is missing, and otherwise checks that it keeps
// its last message. Only a starting feed checks the replication, since an operator changes one topic at a time.
func (r *topicReader) prepareCursorTopic(ctx context.Context, topic string, data topicDescription, isStarting bool) error {
	description, err := r.readDescription(ctx, topic)
	switch policy := description.settings[policySetting]; {
	case errors.Is(err, kerr.UnknownTopicOrPartition):
		settings := map[string]*string{policySetting: new(compactPolicy), "segment.bytes": new(cursorSegmentBytes)}
		if count := data.getMinInSyncCount(); count > 0 {
			settings[minInSyncSetting] = new(strconv.Itoa(count))
		}
		if value := data.settings[uncleanElectionSetting]; value != "" {
			settings[uncleanElectionSetting] = &value
		}
		if _, err := r.admin.CreateTopic(ctx, 1, int16(data.replicaCount), settings, topic); err != nil {
			return fmt.Errorf("create topic %s with cleanup.policy=compact and %d replicas: %w",
				topic, data.replicaCount, err)
		}
		return nil
	case err != nil:
		return err
	case policy != compactPolicy:
		return follower.RefusalErrorf("cleanup.policy of topic %s is %q, which would delete the cursor; set it to %q",
			topic, policy, compactPolicy)
	case isStarting:
		return checkReplication(topic, description, data)
	}
	return nil
}

// checkReplication refuses a cursor's topic that can lose a commit which data keeps.
func checkReplication(topic string, cursor, data topicDescription) error {
	const consequence = "so a broker's failure could repeat transactions"
	replicaCount := min(data.replicaCount, sufficientReplicaCount)
	inSyncCount := min(data.getMinInSyncCount(), sufficientReplicaCount-1)
	switch {
	case cursor.replicaCount < replicaCount:
		return follower.RefusalErrorf("the replication factor of topic %s is %d, %s; raise it to %d with "+
			"kafka-reassign-partitions.sh", topic, cursor.replicaCount, consequence, replicaCount)
	case cursor.getMinInSyncCount() < inSyncCount:
		return follower.RefusalErrorf("%s of topic %s is %d, %s; set it to %d",
			minInSyncSetting, topic, cursor.getMinInSyncCount(), consequence, inSyncCount)
	case cursor.settings[uncleanElectionSetting] == "true" && data.settings[uncleanElectionSetting] != "true":
		return follower.RefusalErrorf("%s of topic %s is true, %s; set it to false",
			uncleanElectionSetting, topic, consequence)
	}
	return nil
}
