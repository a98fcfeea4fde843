package backup

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// getContinuation requires that the feed of "accounts" refuses from, and returns the sequence number in the error.
func (s *system) getContinuation(from string) string {
	s.t.Helper()
	response, _ := s.send("GetTransactions", `{"TableNames":["accounts"],"From":%q}`, from)
	sequenceNumber := regexp.MustCompile(`1\d{30}`).Find(response.Body)
	if response.ErrorCode != "ExpiredIteratorException" || sequenceNumber == nil {
		s.t.Fatalf("From %s returned %s, expected ExpiredIteratorException with a sequence number", from, response.Body)
	}
	return string(sequenceNumber)
}

// followIDs returns the ids that the feed of "accounts" has after from, and its last cursor.
func (s *system) followIDs(from string) (ids []string, cursor string) {
	s.t.Helper()
	lines, cursor, err := s.followFeed(from, "accounts")
	requireNoError(s.t, err)
	for _, line := range lines {
		ids = append(ids, line.get("Records.0.dynamodb.Keys.id.S").String())
	}
	return ids, cursor
}

func (s *system) putID(id string) {
	s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":%q}}}`, id)
}

func (s *system) requireIDs(actual []string, expected ...string) {
	s.t.Helper()
	if !slices.Equal(actual, expected) {
		s.t.Errorf("the ids are %v, expected %v", actual, expected)
	}
}

// startStoppedStore starts the machine after a pause, and then the API node.
func (s *system) startStoppedStore() {
	time.Sleep(5 * time.Second)
	s.Machines[0].Start()
	s.Admin = s.Connect(fmt.Sprint("admin-", s.callCount.Add(1)), "")
	s.startAPINode()
	time.Sleep(3 * time.Second)
}

// copyStoppedStore restarts the store. rollBack stops it, and puts back its files from that restart.
func (s *system) copyStoppedStore() (rollBack func()) {
	machine := s.Machines[0]
	s.killAPINode()
	machine.Shutdown()
	oldFiles := readFiles(s.t, blob.NewDirectory(machine.Disk, "/"), "")
	s.startStoppedStore()
	return func() {
		s.killAPINode()
		machine.Shutdown()
		for name := range readFiles(s.t, blob.NewDirectory(machine.Disk, "/"), "") {
			requireNoError(s.t, machine.Disk.Remove("/"+name))
		}
		oldFiles.writeTo(s.t, blob.NewDirectory(machine.Disk, "/"))
	}
}

func TestOnlyPositionsOfTheAbandonedHistoryAreRefusedAfterARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		streamARN := s.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
		s.putID("kept")
		_, keptCursor := s.followIDs("oldest")
		_, keptIterator := s.readStream(streamARN, "")
		keptIterator = s.call("GetRecords", `{"ShardIterator":%q}`, keptIterator).get("NextShardIterator")
		rollBack := s.copyStoppedStore()
		time.Sleep(10 * time.Second)
		s.putID("abandoned")
		ids, cursor := s.followIDs(keptCursor)
		s.requireIDs(ids, "abandoned")
		records, iterator := s.readStream(streamARN, "")
		rollBack()
		s.startStoppedStore()
		s.putID("new")
		time.Sleep(20 * time.Second)
		s.copyStoppedStore() // A later restart does not change the position from which to continue.
		s.putID("later")

		for _, from := range []string{keptCursor, s.getContinuation(cursor)} {
			ids, _ := s.followIDs(from)
			s.requireIDs(ids, "new", "later")
		}
		s.requireRefusal("ExpiredIteratorException", "GetRecords", `{"ShardIterator":%q}`, iterator)
		s.requireEqual(s.call("GetRecords", `{"ShardIterator":%q}`, keptIterator).get("Records.0.dynamodb.Keys.id.S"), "new")
		startAfter := func(number any) func(document) string {
			return func(document) string { return fmt.Sprintf(`"AFTER_SEQUENCE_NUMBER","SequenceNumber":"%v"`, number) }
		}
		for _, number := range []any{getSequenceNumber(records[0]), s.getContinuation(cursor)} {
			s.requireIDs(s.listStreamedIDs(streamARN, startAfter(number)), "new", "later")
		}
		shardID := s.call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription.Shards.0.ShardId")
		s.requireRefusal("continue after sequence number "+s.getContinuation(cursor), "GetShardIterator",
			`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":%s}`, streamARN, shardID, startAfter(getSequenceNumber(records[1]))(document{}))
	})
}

func TestFeedRefusesASequenceNumberOfTheAbandonedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		rollBack := s.copyStoppedStore()
		time.Sleep(10 * time.Second)
		_, cursor := s.followIDs("oldest")
		rollBack()
		s.startStoppedStore()
		s.putID("new")
		time.Sleep(20 * time.Second)
		sequenceNumber, _, _ := strings.Cut(cursor, "-")
		lines, _, err := s.followFeed(sequenceNumber, "accounts")
		laminatest.LogExpectedFailure(t, err == nil && len(lines) == 0, "the feed skips a record after a start from older data directories")
	})
}

func TestCursorOfOneRestoreContinuesWithTheAddedRecordsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		source.putID("shared")
		firstTime := sleepToNextSecond()
		source.putID("added")
		_, sourceCursor := source.followIDs("oldest")
		time.Sleep(3 * time.Second)
		sourceID := source.getStatus().Source
		first := source.startRestoredSystem(restore.Selection{Source: sourceID, Time: firstTime})
		first.putID("first")
		_, firstCursor := first.followIDs("oldest")
		first.killAPINode()

		second := source.startRestoredSystem(restore.Selection{Source: sourceID})
		second.putID("second")
		for cursor, expected := range map[string][]string{firstCursor: {"added", "second"}, sourceCursor: {"second"}} {
			ids, _ := second.followIDs(second.getContinuation(cursor))
			second.requireIDs(ids, expected...)
		}
	})
}

// The follower plans its intervals with a cursor from before the restarts.
func TestFollowerReadsABacklogAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		var expected []string
		for round := range 3 {
			for index := range 40 {
				expected = append(expected, fmt.Sprint(round, "-", index))
				s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":%q},"payload":{"S":%q}}}`,
					expected[len(expected)-1], strings.Repeat("x", 100_000))
				time.Sleep(20 * time.Millisecond)
			}
			s.killAPINode()
			s.Machines[0].Shutdown()
			s.startStoppedStore()
		}
		ids, _ := s.followIDs("oldest")
		s.requireIDs(ids, expected...)
	})
}

func TestConsumersContinueAfterAForcedRecoveryThatUndoesARollover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		consumer := shardConsumer{s.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn"), map[string]bool{}, nil}
		_, earlyCursor := s.followIDs("oldest")
		s.putID("kept")
		rollBack := s.copyStoppedStore()
		s.putID("undone")
		s.rollShardsOver()
		consumer.consumeClosedShards(s)
		_, lateCursor := s.followIDs("oldest")
		rollBack()
		s.recoverStore(false)
		time.Sleep(3 * time.Second)
		s.putID("new")

		undoneNumber, _, _ := strings.Cut(lateCursor, "-")
		for from, expected := range map[string][]string{earlyCursor: {"kept", "new"}, lateCursor: {"new"}, undoneNumber: {"new"}} {
			ids, _ := s.followIDs(s.getContinuation(from))
			s.requireIDs(ids, expected...)
		}
		s.rollShardsOver()
		consumer.consumeClosedShards(s)
		if len(consumer.deliveries) != 3 || !slices.IsSorted(consumer.deliveries) {
			t.Errorf("the shard consumer got %v, expected 3 rising sequence numbers", consumer.deliveries)
		}
	})
}

func TestTwoRestoresHaveRisingVersionsAndDifferentShardIDs(t *testing.T) {
	for _, isSourceAhead := range []bool{true, false} {
		t.Run(fmt.Sprint("isSourceAhead=", isSourceAhead), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := startSystem(t, backup.Options{})
				source.createTable("accounts")
				source.waitForHealth(noProblems)
				streamARN := source.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
				if isSourceAhead {
					source.setClockOffset(10 * time.Minute)
					source.setClockOffset(0)
					source.rollShardsOver()
				}
				time.Sleep(5 * time.Second)
				selection := restore.Selection{Source: source.getStatus().Source}
				restoreAndWrite := func() (shardID, sequenceNumber string) {
					target := source.startRestoredSystem(selection)
					defer target.killAPINode()
					target.putID("new")
					records, _ := target.readStream(streamARN, "")
					shards := target.call("DescribeStream", `{"StreamArn":%q}`, streamARN).get("StreamDescription.Shards").value.([]any)
					return document{shards[len(shards)-1]}.get("ShardId").String(), getSequenceNumber(records[0]).String()
				}
				if !isSourceAhead { // The source is down during the first restore, and then returns.
					source.killAPINode()
					source.Machines[0].Shutdown()
					time.Sleep(time.Minute)
				}
				firstID, firstNumber := restoreAndWrite()
				if !isSourceAhead {
					source.Machines[0].Start()
					source.startAPINode()
				}
				time.Sleep(20 * time.Second)
				if secondID, secondNumber := restoreAndWrite(); secondID <= firstID || secondNumber <= firstNumber {
					t.Errorf("the second restore wrote %s in %s, after %s in %s on the first", secondNumber, secondID, firstNumber, firstID)
				}
			})
		})
	}
}
