package backup

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The second restore is to a later time, so it has records that precede the position of the first one's iterator.
func TestIteratorOfOneRestoreExpiresOnAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		streamARN, second := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), sleepToNextSecond()
		source.putItems("accounts", 20, "a")
		time.Sleep(3 * time.Second)
		sourceID := source.getStatus().Source

		first := source.startRestoredSystem(restore.Selection{Source: sourceID, Time: second})
		_, iterator := first.readStream(streamARN, "")
		nextIterator := first.call("GetRecords", `{"ShardIterator":%q}`, iterator).get("NextShardIterator")
		first.call("GetRecords", `{"ShardIterator":%q}`, nextIterator)
		first.killAPINode()
		time.Sleep(time.Minute)

		target := source.startRestoredSystem(restore.Selection{Source: sourceID})
		target.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, iterator)
		target.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, nextIterator)
	})
}

// shardConsumer stores its checkpoints outside the cluster, so a restore does not reset them.
// It lists only the shards after the last one that it knows, and reads a parent before its child.
type shardConsumer struct {
	streamARN        document
	finishedShardIDs map[string]bool
	// deliveries has the sequence numbers in the order of their delivery.
	deliveries []string
}

// consumeClosedShards reads each closed shard of s that follows c's last one. A shard must fit in one page.
func (c *shardConsumer) consumeClosedShards(s *system) {
	startMember := ""
	if knownIDs := slices.Sorted(maps.Keys(c.finishedShardIDs)); len(knownIDs) > 0 {
		startMember = fmt.Sprintf(`,"ExclusiveStartShardId":%q`, knownIDs[len(knownIDs)-1])
	}
	shards, _ := s.call("DescribeStream", `{"StreamArn":%q%s}`, c.streamARN, startMember).get("StreamDescription.Shards").value.([]any)
	for _, element := range shards {
		shard := document{element}
		shardID, parentID := shard.get("ShardId").String(), shard.get("ParentShardId")
		if parentID.value != nil && !c.finishedShardIDs[parentID.String()] {
			s.t.Errorf("the parent %s of shard %s is not among the finished shards %v", parentID, shardID, c.finishedShardIDs)
		}
		if c.finishedShardIDs[shardID] || shard.get("SequenceNumberRange.EndingSequenceNumber").value == nil {
			continue
		}
		iterator := s.call("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, c.streamARN, shardID).get("ShardIterator")
		page := s.call("GetRecords", `{"ShardIterator":%q}`, iterator)
		s.requireEqual(page.get("NextShardIterator"), "null")
		for _, record := range page.get("Records").value.([]any) {
			c.deliveries = append(c.deliveries, getSequenceNumber(document{record}).String())
		}
		c.finishedShardIDs[shardID] = true
	}
}

// twoRestores is a source with 3 records in a closed shard, and 5 and 20 records before and after firstTime.
type twoRestores struct {
	source    *system
	sourceID  string
	firstTime archive.Second
	consumer  shardConsumer
}

// startTwoRestores calls changeSource after the last record.
func startTwoRestores(t *testing.T, changeSource func(*system)) *twoRestores {
	source := startSystem(t, backup.Options{})
	source.createTable("accounts")
	source.waitForHealth(noProblems)
	streamARN := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
	source.putItems("accounts", 3, "a")
	source.rollShardsOver()
	time.Sleep(3 * time.Second)
	source.putItems("accounts", 5, "b")
	firstTime := sleepToNextSecond()
	source.putItems("accounts", 20, "c")
	changeSource(source)
	time.Sleep(3 * time.Second)
	return &twoRestores{source, source.getStatus().Source, firstTime, shardConsumer{streamARN, map[string]bool{}, nil}}
}

func (s *system) rollShardsOver() {
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		table, err := catalog.Read(s.t.Context(), transaction, "accounts")
		if err != nil {
			return err
		}
		return stream.RollOver(s.t.Context(), transaction, table, 0)
	}))
}

// consumeRestore restores the source to second, and returns the counts of all deliveries and of distinct records so far.
func (r *twoRestores) consumeRestore(second archive.Second) (deliveryCount, recordCount int) {
	target := r.source.startRestoredSystem(restore.Selection{Source: r.sourceID, Time: second})
	defer target.killAPINode()
	r.consumer.consumeClosedShards(target)
	return len(r.consumer.deliveries), len(slices.Compact(slices.Sorted(slices.Values(r.consumer.deliveries))))
}

// Only the 5 records of the shard that the first restore closed are repeated.
func TestConsumerMissesNoRecordAfterASecondRestoreToALaterTime(t *testing.T) {
	for name, changeSource := range map[string]func(*system){
		"open shard":    func(*system) {},
		"closed shard":  (*system).rollShardsOver,
		"deleted table": func(s *system) { s.call("DeleteTable", `{"TableName":"accounts"}`) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := startTwoRestores(t, changeSource)
				r.consumeRestore(r.firstTime)
				if deliveryCount, recordCount := r.consumeRestore(0); recordCount != 28 || deliveryCount != 33 {
					t.Errorf("the consumer got %d records in %d deliveries, expected 28 in 33", recordCount, deliveryCount)
				}
			})
		})
	}
}

func TestSecondRestoreToTheSameOrAnEarlierTimeRepeatsNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startTwoRestores(t, func(*system) {})
		for _, second := range []archive.Second{0, 0, r.firstTime} {
			if deliveryCount, recordCount := r.consumeRestore(second); recordCount != 28 || deliveryCount != 28 {
				t.Errorf("after the restore to %d the consumer has %d records in %d deliveries, expected 28 in 28", second, recordCount, deliveryCount)
			}
		}
	})
}

// consumeSource finishes the source's shards, as a consumer does that has no lag when the source is lost.
func (r *twoRestores) consumeSource() {
	r.source.rollShardsOver()
	time.Sleep(3 * time.Second)
	r.consumer.consumeClosedShards(r.source)
}

func (r *twoRestores) requireNoDuplicateAfterRestore() {
	if deliveryCount, recordCount := r.consumeRestore(0); recordCount != 28 || deliveryCount != 28 {
		r.source.t.Errorf("the consumer has %d records in %d deliveries, expected 28 in 28", recordCount, deliveryCount)
	}
}

// rehearseRestore restores into a cluster that no consumer reads, while the source runs.
func (r *twoRestores) rehearseRestore() {
	plan := r.source.planRestore(restore.Selection{Source: r.sourceID, Time: r.firstTime})
	target := startStore(r.source.t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})
	_, err := plan.Restore(r.source.t.Context(), target.Admin, ignoreProgress)
	requireNoError(r.source.t, err)
}

func (r *twoRestores) makeLocationReadOnly() {
	r.source.killAPINode()
	r.source.location.Location = hookedLocation{r.source.location.Location, func(string) error { return fs.ErrPermission }}
}

// rootOwnedLocation has a directory restores/ that another user has created.
type rootOwnedLocation struct{ blob.Location }

func (l rootOwnedLocation) List(ctx context.Context, prefix string) ([]blob.File, error) {
	if strings.HasPrefix(prefix, "restores/") {
		return nil, fs.ErrPermission
	}
	return l.Location.List(ctx, prefix)
}

func TestFirstRestoreRepeatsNoRecord(t *testing.T) {
	for name, prepare := range map[string]func(*twoRestores){
		"rehearsal":          (*twoRestores).rehearseRestore,
		"read-only location": (*twoRestores).makeLocationReadOnly,
		"unreadable records": func(r *twoRestores) {
			r.makeLocationReadOnly()
			r.source.location.Location = rootOwnedLocation{r.source.location.Location}
		},
		"unrelated file": func(r *twoRestores) {
			requireNoError(r.source.t, r.source.location.Write(r.source.t.Context(), "restores/"+r.sourceID+"/.DS_Store", []byte("x")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := startTwoRestores(t, func(*system) {})
				r.consumeSource()
				prepare(r)
				r.requireNoDuplicateAfterRestore()
			})
		})
	}
}

func TestConsumerMissesNoRecordAfterARecordedRestore(t *testing.T) {
	for name, restoreFirst := range map[string]func(*twoRestores){
		"the location becomes read-only": func(r *twoRestores) {
			r.consumeRestore(r.firstTime)
			r.makeLocationReadOnly()
		},
		"the source starts again": func(r *twoRestores) {
			r.consumeRestore(r.firstTime)
			r.source.startAPINode()
			time.Sleep(time.Minute)
		},
		"the source stops during the restore": func(r *twoRestores) {
			plan := r.source.planRestore(restore.Selection{Source: r.sourceID, Time: r.firstTime})
			time.Sleep(5 * time.Second)
			target := r.source.startSystemFromPlan(plan)
			r.consumer.consumeClosedShards(target)
			target.killAPINode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := startTwoRestores(t, func(*system) {})
				restoreFirst(r)
				if deliveryCount, recordCount := r.consumeRestore(0); recordCount != 28 || deliveryCount != 33 {
					t.Errorf("the consumer got %d records in %d deliveries, expected 28 in 33", recordCount, deliveryCount)
				}
			})
		})
	}
}

// The second restore has the input of a first one, as with `fdbrestore`.
func TestConsumerMissesNoRecordAfterAnUnrecordedRestore(t *testing.T) {
	for name, restoreFirst := range map[string]func(*twoRestores){
		"two copies of the location": func(r *twoRestores) {
			r.consumeRestore(r.firstTime)
			requireNoError(r.source.t, blob.DeleteAll(r.source.t.Context(), r.source.location, "restores/"))
		},
		"read-only location": func(r *twoRestores) {
			r.makeLocationReadOnly()
			r.consumeRestore(r.firstTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := startTwoRestores(t, func(*system) {})
				restoreFirst(r)
				_, recordCount := r.consumeRestore(0)
				laminatest.LogExpectedFailure(t, recordCount != 28, fmt.Sprintf("the consumer got %d records, expected 28", recordCount))
			})
		})
	}
}
