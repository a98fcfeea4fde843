package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

func (s *system) tryPlan(selection restore.Selection) (*restore.Plan, error) {
	return restore.NewPlan(s.t.Context(), restore.Config{Location: s.location, Scratch: newEmptyLocation(), Concurrency: 2, Logger: s.Logger}, selection)
}

func (s *system) planRestore(selection restore.Selection) *restore.Plan {
	s.t.Helper()
	plan, err := s.tryPlan(selection)
	requireNoError(s.t, err)
	return plan
}

func (s *system) verifyBackup(selection restore.Selection) []restore.TableReport {
	s.t.Helper()
	reports, err := s.planRestore(selection).Verify(s.t.Context())
	requireNoError(s.t, err)
	return reports
}

func ignoreProgress(*restore.Progress) {}

const payment = `{"ClientRequestToken":%q,"TransactItems":[{"Update":{"TableName":"accounts","Key":{"id":{"S":"item-4"}},
	"UpdateExpression":"ADD balance :n","ExpressionAttributeValues":{":n":{"N":"-1"}}}}]}`

// readStream returns the records of the shards that DescribeStream lists with describeMembers, in order, and an iterator of the last shard.
func (s *system) readStream(streamARN document, describeMembers string) (records []document, iterator document) {
	shards := s.call("DescribeStream", `{"StreamArn":%q%s}`, streamARN, describeMembers).get("StreamDescription.Shards").value.([]any)
	for _, shard := range shards {
		iterator = s.call("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, streamARN, document{shard}.get("ShardId")).get("ShardIterator")
		for _, record := range s.call("GetRecords", `{"ShardIterator":%q}`, iterator).get("Records").value.([]any) {
			records = append(records, document{record})
		}
	}
	return records, iterator
}

func getSequenceNumber(record document) *big.Int {
	number, _ := new(big.Int).SetString(record.get("dynamodb.SequenceNumber").String(), 10)
	return number
}

func TestRestoredClusterHasItemsStreamsAndTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.putItems("accounts", 10, "a")
		source.waitForHealth(noProblems)
		source.putItems("accounts", 15, "b")
		source.call("TransactWriteItems", payment, "saved")
		streamARN := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
		savedRecords, oldIterator := source.readStream(streamARN, "")
		savedItems, second := source.scanItems("accounts", ""), sleepToNextSecond()
		source.call("TransactWriteItems", payment, "lost")
		time.Sleep(3 * time.Second)
		allRecords, _ := source.readStream(streamARN, "")

		plan := source.planRestore(restore.Selection{Time: second})
		if _, err := plan.Restore(t.Context(), source.Admin, ignoreProgress); err == nil || !strings.Contains(err.Error(), "already initialized") {
			t.Fatalf("a restore into the running source returned %v, expected a refusal", err)
		}
		source.killAPINode()
		target := startStore(t, 3, plan.ChooseFirstVersion(time.Now()), backup.Options{})
		// The first process is interrupted.
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		if _, err := plan.Restore(ctx, &pausedCluster{Cluster: target.Admin}, ignoreProgress); err == nil || !errors.Is(restore.CheckComplete(t.Context(), target.Admin), restore.ErrIncomplete) {
			t.Fatalf("the interrupted restore returned %v, or the cluster may be used", err)
		}
		if _, err := source.planRestore(restore.Selection{Time: second + 1}).Restore(t.Context(), target.Admin, ignoreProgress); err == nil {
			t.Fatal("a restore to another time continued the interrupted one")
		}
		_, err := plan.Restore(t.Context(), target.Admin, ignoreProgress)
		requireNoError(t, errors.Join(err, restore.CheckComplete(t.Context(), target.Admin)))

		target.startAPINode()
		target.call("TransactWriteItems", payment, "saved")
		target.requireItems("accounts", savedItems)
		target.call("TransactWriteItems", payment, "lost")
		target.requireEqual(target.call("GetItem", `{"TableName":"accounts","Key":{"id":{"S":"item-4"}}}`).get("Item.balance.N"), "98")
		target.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, oldIterator)
		time.Sleep(3 * time.Second)
		records, _ := target.readStream(streamARN, "")
		if len(records) != len(savedRecords)+1 || !slices.EqualFunc(records[:len(savedRecords)], savedRecords, func(a, b document) bool { return a.String() == b.String() }) {
			t.Fatalf("the stream has %d records, expected the %d saved ones and one more", len(records), len(savedRecords))
		}
		if newest, lost := getSequenceNumber(records[len(records)-1]), getSequenceNumber(allRecords[len(allRecords)-1]); newest.Cmp(lost) <= 0 {
			t.Errorf("the new sequence number %v is not above %v, which a consumer of the source has seen", newest, lost)
		}
	})
}

func TestDamagedBackupNeverCompletesARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.putItems("accounts", 10, "a")
		source.waitForHealth(noProblems)
		source.killAPINode()
		damaged := source.listFiles("ranges/")[0]
		content, err := blob.Read(t.Context(), source.location, damaged.Name, 0, 0)
		content[10] ^= 1 // in a block, which the plan does not read
		requireNoError(t, errors.Join(err, source.location.Write(t.Context(), damaged.Name, content)))
		plan := source.planRestore(restore.Selection{})

		target := startStore(t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})
		_, verifyError := plan.Verify(t.Context())
		_, restoreError := plan.Restore(t.Context(), target.Admin, ignoreProgress)
		for _, err := range []error{verifyError, restoreError} {
			if !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), damaged.Name) {
				t.Errorf("the error is %v, expected ErrDamaged with the name %s", err, damaged.Name)
			}
		}
		if err := restore.CheckComplete(t.Context(), target.Admin); !errors.Is(err, restore.ErrIncomplete) {
			t.Errorf("CheckComplete returned %v, expected ErrIncomplete", err)
		}
	})
}

func TestVerifyFindsAnIndexThatDiffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 10, "a")
		s.waitForHealth(noProblems)
		if reports := s.verifyBackup(restore.Selection{}); !slices.Equal(reports, []restore.TableReport{{Name: "accounts", ItemCount: 10, EntryCount: 10}}) {
			t.Errorf("the reports are %+v, expected 10 items and entries", reports)
		}
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			const indexID = 2
			entries, err := transaction.GetRange(t.Context(), kv.RangeRead{Range: kv.PrefixRange(keys.IndexPrefix(indexID)), RowLimit: 1})
			if err == nil {
				transaction.Write(kv.Clear(entries.Rows[0].Key))
			}
			return err
		}))
		time.Sleep(3 * time.Second)
		if _, err := s.planRestore(restore.Selection{}).Verify(t.Context()); err == nil || !strings.Contains(err.Error(), "index by-kind") {
			t.Errorf("Verify returned %v, expected an error that names the index", err)
		}
	})
}

func TestConsumerMissesNoRecordAfterAClusterRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		streamARN, second := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), sleepToNextSecond()
		for range 2 {
			requireNoError(t, kv.RunTransaction(t.Context(), source.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				table, err := catalog.Read(t.Context(), transaction, "accounts")
				if err != nil {
					return err
				}
				return stream.RollOver(t.Context(), transaction, table, 0)
			}))
		}
		time.Sleep(2 * time.Second)
		// The consumer has finished the shards that were open at the restored second, and lists only those after the last that it knows.
		known := source.call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription.Shards")
		lastID := known.get(fmt.Sprint(len(known.listElements())-1, ".ShardId"))

		target := source.startRestoredSystem(restore.Selection{Time: second})
		target.putItems("accounts", 20, "a")
		if records, _ := target.readStream(streamARN, fmt.Sprintf(`,"ExclusiveStartShardId":%q`, lastID)); len(records) != 20 {
			t.Errorf("the shards after %s have %d records, expected 20", lastID, len(records))
		}
	})
}

func TestPausedRestoreCannotChangeAClusterInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.putItems("accounts", 10, "a")
		source.waitForHealth(noProblems)
		source.killAPINode()
		plan := source.planRestore(restore.Selection{})
		target := startStore(t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})

		paused := &pausedCluster{Cluster: target.Admin, resumeRows: make(chan struct{}), resumeOthers: make(chan struct{})}
		var running sync.WaitGroup
		running.Go(func() {
			if _, err := plan.Restore(t.Context(), paused, ignoreProgress); err != nil {
				t.Error(err)
			}
		})
		target.waitUntil("the first process is about to write rows", paused.isPaused.Load)
		_, err := plan.Restore(t.Context(), target.Admin, ignoreProgress)
		requireNoError(t, err)
		target.startAPINode()
		target.putItems("accounts", 10, "b")
		expected := target.scanItems("accounts", "")
		close(paused.resumeRows)
		time.Sleep(5 * time.Second)
		close(paused.resumeOthers)
		running.Wait()
		target.requireItems("accounts", expected)
	})
}

// pausedCluster is the connection of a process that stops at its first commit of rows. Afterwards
// its writes run before it can learn, from its jobs or the progress, that it has been replaced.
type pausedCluster struct {
	restore.Cluster
	isPaused                 atomic.Bool
	resumeRows, resumeOthers chan struct{}
}

func (c *pausedCluster) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if request.Priority == kv.PriorityBackground {
		c.isPaused.Store(true)
		waitForSignal(ctx, c.resumeRows)
	}
	if ctx.Err() != nil {
		return kv.Versionstamp{}, kv.ErrUnavailable
	}
	return c.Cluster.Commit(ctx, request)
}

func (c *pausedCluster) Get(ctx context.Context, version kv.Version, readKeys [][]byte) ([][]byte, error) {
	if c.isPaused.Load() && !bytes.Equal(readKeys[0], keys.RestoreCompletion()) {
		waitForSignal(ctx, c.resumeOthers)
	}
	return c.Cluster.Get(ctx, version, readKeys)
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}

func TestConsumerMissesNoRecordAfterASecondRestoreOfOneBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		streamARN := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
		selection := restore.Selection{Source: source.getStatus().Source}
		known := source.startRestoredSystem(selection).call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription.Shards")
		lastID := known.get(fmt.Sprint(len(known.listElements())-1, ".ShardId"))

		target := source.startRestoredSystem(selection)
		target.putItems("accounts", 20, "a")
		if records, _ := target.readStream(streamARN, fmt.Sprintf(`,"ExclusiveStartShardId":%q`, lastID)); len(records) != 20 {
			t.Errorf("the shards after %s have %d records, expected 20", lastID, len(records))
		}
	})
}
