package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func isPayment(mutation kv.Mutation) bool {
	return strings.Contains(string(mutation.Value), "payment-")
}

// slowCommitStore delays each commit of a stream record by up to 1.5 s.
type slowCommitStore struct {
	kv.Store
	mutex  sync.Mutex
	random *rand.Rand
}

func (s *slowCommitStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if slices.ContainsFunc(request.Mutations, isPayment) {
		s.mutex.Lock()
		delay := time.Duration(s.random.IntN(1500)) * time.Millisecond
		s.mutex.Unlock()
		time.Sleep(delay)
	}
	return s.Store.Commit(ctx, request)
}

// startSlowPayments returns a system with the table "payments", whose shards roll over every few seconds.
func startSlowPayments(t *testing.T) (s *system, streamARN document) {
	s = startStore(t, 1, 0, backup.Options{})
	s.shardMaxAge = 4 * time.Second
	s.wrapStore = func(store kv.Store) kv.Store {
		return &slowCommitStore{Store: store, random: rand.New(rand.NewPCG(1, 1))}
	}
	s.startAPINode()
	s.createTable("payments")
	s.setRecovery("payments", true)
	return s, s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
}

// listStreamedIDs returns the item id of each record. selectStart returns the members
// of a shard's GetShardIterator call that follow ShardIteratorType, or "" to skip the shard.
func (s *system) listStreamedIDs(streamARN document, selectStart func(shard document) string) (ids []string) {
	description := s.call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription")
	s.requireEqual(description.get("LastEvaluatedShardId"), "null")
	for index := range description.get("Shards").listElements() {
		shard := description.get(fmt.Sprint("Shards.", index))
		start := selectStart(shard)
		if start == "" {
			continue
		}
		iterator := s.call("GetShardIterator", `{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":%s}`,
			streamARN, shard.get("ShardId"), start).get("ShardIterator")
		page := s.call("GetRecords", `{"ShardIterator":%q}`, iterator) // No shard has more than one page.
		for index := range page.get("Records").listElements() {
			ids = append(ids, page.get(fmt.Sprintf("Records.%d.dynamodb.Keys.id.S", index)).String())
		}
	}
	return ids
}

// selectStartAfter is the rule of the guide.
func selectStartAfter(boundary string) func(shard document) string {
	return func(shard document) string {
		first := shard.get("SequenceNumberRange.StartingSequenceNumber").String()
		switch last := shard.get("SequenceNumberRange.EndingSequenceNumber"); {
		case last.value != nil && last.String() <= boundary:
			return ""
		case first <= boundary:
			return fmt.Sprintf(`"AFTER_SEQUENCE_NUMBER","SequenceNumber":%q`, boundary)
		default:
			return fmt.Sprintf(`"AT_SEQUENCE_NUMBER","SequenceNumber":%q`, first)
		}
	}
}

func selectStartAt(timestamp string) func(document) string {
	return func(document) string { return `"AT_TIMESTAMP","Timestamp":` + timestamp }
}

// exportIDs returns the item ids and the summary of an export.
func (s *system) exportIDs(tableName, exportTime string) (ids []string, summary document) {
	arn := s.call("ExportTableToPointInTime", `{"TableArn":%q,"S3Bucket":"exports","ExportTime":%s}`,
		tableName, exportTime).get("ExportDescription.ExportArn")
	for _, line := range s.readExport(arn) {
		var exported document
		requireNoError(s.t, json.Unmarshal([]byte(line), &exported.value))
		ids = append(ids, exported.get("id.S").String())
	}
	name := s.call("DescribeExport", `{"ExportArn":%q}`, arn).get("ExportDescription.ExportManifest").String()
	content, err := blob.Read(s.t.Context(), s.exports, name, 0, 0)
	requireNoError(s.t, err)
	requireNoError(s.t, json.Unmarshal(content, &summary.value))
	return ids, summary
}

// countErrors returns how many of expectedCount distinct ids are absent from ids, and how many ids repeat.
func countErrors(ids []string, expectedCount int) (missedCount, repeatedCount int) {
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(ids))))
	return expectedCount - distinctCount, len(ids) - distinctCount
}

func TestExportAndStreamHaveEachWriteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, writesPerWriter = 16, 28 // This takes about 21 s, so 16 s of the log are merged.
		s, streamARN := startSlowPayments(t)
		firstSecond := sleepToNextSecond()
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for i := range writesPerWriter {
					s.call("PutItem", `{"TableName":"payments","Item":{"id":{"S":"payment-%d-%d"}}}`, writer, i)
				}
			})
		}
		time.Sleep(7 * time.Second)
		s.call("UpdateTable", `{"TableName":"payments","WarmThroughput":{"WriteUnitsPerSecond":1800}}`) // a split
		writers.Wait()
		lastSecond := sleepToNextSecond()
		s.waitUntil("the log is merged", func() bool {
			return slices.ContainsFunc(s.listFiles("logs/"), func(file blob.File) bool {
				return strings.HasSuffix(file.Name, "-1")
			})
		})
		time.Sleep(time.Second)
		exportedIDs, summaries := map[string][]string{}, map[string]document{}
		var mutex sync.Mutex
		for second := firstSecond; second <= lastSecond; second++ {
			writers.Go(func() {
				exportTime := fmt.Sprintf("%d.%d", second, second%2*7) // An export rounds its time down.
				ids, summary := s.exportIDs("payments", exportTime)
				mutex.Lock()
				defer mutex.Unlock()
				exportedIDs[exportTime], summaries[exportTime] = ids, summary
			})
		}
		writers.Wait()
		for _, exportTime := range slices.Sorted(maps.Keys(summaries)) {
			s.requireEqual(summaries[exportTime].get("streamArn"), streamARN.String())
			for name, selectStart := range map[string]func(document) string{
				"AT_TIMESTAMP": selectStartAt(exportTime),
				"the boundary": selectStartAfter(summaries[exportTime].get("streamSequenceNumber").String()),
			} {
				ids := append(s.listStreamedIDs(streamARN, selectStart), exportedIDs[exportTime]...)
				if missed, repeated := countErrors(ids, writerCount*writesPerWriter); missed != 0 || repeated != 0 {
					t.Errorf("the export at %s and the stream from %s miss %d writes and repeat %d",
						exportTime, name, missed, repeated)
				}
			}
		}
	})
}

// The iterator precedes the export, and the backup has yet to save their second.
func TestIteratorAtAnUnsavedTimeMissesNoLaterCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 20
		s, streamARN := startSlowPayments(t)
		second := sleepToNextSecond() + 1
		time.Sleep(500 * time.Millisecond)
		s.location.isDown.Store(true)
		var writers sync.WaitGroup
		for i := range writeCount {
			writers.Go(func() { s.call("PutItem", `{"TableName":"payments","Item":{"id":{"S":"payment-%d"}}}`, i) })
		}
		writers.Wait()
		timestamp := fmt.Sprint(int64(second))
		streamedIDs := s.listStreamedIDs(streamARN, selectStartAt(timestamp))
		s.location.isDown.Store(false)
		s.waitUntil("the second is saved", func() bool {
			response, _ := s.send("ExportTableToPointInTime",
				`{"TableArn":"payments","S3Bucket":"exports","ExportTime":%s}`, timestamp)
			return response.ErrorCode == ""
		})
		exportedIDs, _ := s.exportIDs("payments", timestamp)
		if missed, _ := countErrors(append(streamedIDs, exportedIDs...), writeCount); missed != 0 {
			t.Errorf("the export has %d of %d writes, and the stream misses %d", len(exportedIDs), writeCount, missed)
		}
	})
}

func TestManifestNamesTheStreamOfTheExportedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("payments")
		s.setRecovery("payments", true)
		expectedARNs := map[archive.Second]string{}
		expectedARNs[sleepToNextSecond()] = s.call("DescribeTable", `{"TableName":"payments"}`).
			get("Table.LatestStreamArn").String()
		const update = `{"TableName":"payments","StreamSpecification":{"StreamEnabled":%s}}`
		s.call("UpdateTable", update, "false")
		expectedARNs[sleepToNextSecond()] = "null"
		laterARN := s.call("UpdateTable", update, `true,"StreamViewType":"KEYS_ONLY"`).
			get("TableDescription.LatestStreamArn").String()
		expectedARNs[sleepToNextSecond()] = laterARN
		time.Sleep(time.Second)
		for second, expectedARN := range expectedARNs {
			_, summary := s.exportIDs("payments", fmt.Sprint(int64(second)))
			s.requireEqual(summary.get("streamArn"), expectedARN)
		}
	})
}

// An export at such a second has its second pass, but a consumer may resume from the first.
func TestIteratorAtASecondThatAResetRepeatsStartsInItsFirstPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, streamARN := startSlowPayments(t)
		time.Sleep(10 * time.Second)
		timestamp := fmt.Sprint(int64(sleepToNextSecond()))
		s.call("PutItem", `{"TableName":"payments","Item":{"id":{"S":"first"}}}`)
		s.stepClockBack(8 * time.Second)
		time.Sleep(15 * time.Second)
		if ids := s.listStreamedIDs(streamARN, selectStartAt(timestamp)); !slices.Equal(ids, []string{"first"}) {
			t.Errorf("the stream has the ids %q, expected the one from before the reset", ids)
		}
	})
}
