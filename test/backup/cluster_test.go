package backup

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/restore"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func (s *system) planRestore(selection restore.Selection) *restore.Plan {
	s.t.Helper()
	point, err := restore.ChoosePoint(s.listWindows(), selection)
	requireNoError(s.t, err)
	plan, err := restore.NewPlan(s.t.Context(), restore.Config{Location: s.location, Scratch: newLocation(), Concurrency: 2, Logger: s.Logger}, point)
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

// readStream returns the records of every shard of a stream, in order, and an iterator of the last shard.
func (s *system) readStream(streamARN document) (records []document, iterator document) {
	shards := s.call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription.Shards").value.([]any)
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
		savedRecords, oldIterator := source.readStream(streamARN)
		savedItems, second := source.scanItems("accounts", ""), sleepToNextSecond()
		source.call("TransactWriteItems", payment, "lost")
		time.Sleep(3 * time.Second)
		allRecords, _ := source.readStream(streamARN)

		plan := source.planRestore(restore.Selection{Time: second})
		if _, err := plan.Restore(t.Context(), source.Admin, ignoreProgress); err == nil || !strings.Contains(err.Error(), "already initialized") {
			t.Fatalf("a restore into the running source returned %v, expected a refusal", err)
		}
		source.killAPINode()
		target := startStore(t, 3, restore.ChooseFirstVersion(plan.Point, time.Now()), backup.Options{})
		// The first process is interrupted.
		source.location.readDelay.Store(int64(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		if _, err := plan.Restore(ctx, target.Admin, ignoreProgress); err == nil || !errors.Is(restore.CheckComplete(t.Context(), target.Admin), restore.ErrIncomplete) {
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
		records, _ := target.readStream(streamARN)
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
		plan, damaged := source.planRestore(restore.Selection{}), source.listFiles("ranges/")[0]
		content, err := blob.Read(t.Context(), source.location, damaged.Name, 0, 0)
		requireNoError(t, errors.Join(err, source.location.Write(t.Context(), damaged.Name, content[:len(content)/2])))

		target := startStore(t, 1, restore.ChooseFirstVersion(plan.Point, time.Now()), backup.Options{})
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
