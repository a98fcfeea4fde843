package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// findUnreadableLogFile returns why release 0.2.0 cannot restore second from files, or "". That release
// needs format version 1 for the files before second, and for the name of the next one.
func (s *system) findUnreadableLogFile(files []blob.File, second archive.Second) string {
	for _, file := range files {
		fields := strings.Split(path.Base(file.Name), "-")
		if len(fields) != 3 {
			return file.Name + " has a name of format version 2"
		}
		var fileSecond int64
		_, err := fmt.Sscan(fields[2], &fileSecond)
		requireNoError(s.t, err)
		if archive.Second(fileSecond) >= second {
			return ""
		}
		content, err := blob.Read(s.t.Context(), s.location, file.Name, 0, 0)
		requireNoError(s.t, err)
		if !strings.HasSuffix(string(content), "\x01lamina-backup") {
			return file.Name + " has no footer of format version 1"
		}
	}
	return "no log file follows it"
}

// oneRoundFeed fails once a round has set HasEndTimes.
type oneRoundFeed struct {
	kv.ChangeFeed
	store kv.Store
}

func (f oneRoundFeed) ListSteps(ctx context.Context, after kv.Version) ([]kv.Step, error) {
	if status, err := capture.GetStatus(ctx, f.store); err != nil || status.HasEndTimes {
		return nil, kv.ErrUnavailable
	}
	return f.ChangeFeed.ListSteps(ctx, after)
}

// runOneSavingRound runs an API node until it has continued the log of release 0.2.0.
func (s *system) runOneSavingRound() {
	s.wrapFeed = func(feed kv.ChangeFeed) kv.ChangeFeed { return oneRoundFeed{feed, s.Admin} }
	s.startAPINode()
	s.waitUntil("a round is saved", func() bool { return s.getStatus().HasEndTimes })
	s.killAPINode()
	s.wrapFeed = nil
	time.Sleep(10 * time.Second) // Its lease ends.
}

func TestLastCommitsBeforeAnUpgradeAreSavedInTheEarlierFormat(t *testing.T) {
	// The second downtime puts the last commits and the first of the new release in different rounds.
	const longDowntime = 2 * archive.MaxRoundSeconds * time.Second
	for _, testCase := range []struct {
		downtime           time.Duration
		changesCoordinator bool
	}{{0, false}, {longDowntime, false}, {longDowntime, true}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				sleepToNextSecond()
				time.Sleep(500 * time.Millisecond)
				s.putItems("accounts", 1, "a")
				s.killAPINode()
				requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
					state, _, err := jobs.Read[map[string]json.RawMessage](t.Context(), transaction, keys.BackupCoordinator())
					if err != nil {
						return err
					}
					delete(*state, "HasEndTimes") // Release 0.2.0 lacks it.
					return jobs.Add(transaction, keys.BackupCoordinator(), *state)
				}))
				earlierCount, second := len(s.listFiles("logs/")), archive.GetSecond(time.Now())+1
				time.Sleep(testCase.downtime)
				if testCase.changesCoordinator {
					s.runOneSavingRound()
				}
				s.startAPINode()
				time.Sleep(time.Second)
				itemCounts := map[archive.Second]int{second: 1}
				for laterSecond, addedCount := range s.saveEachSecond(20) {
					itemCounts[laterSecond] = 1 + addedCount
				}
				time.Sleep(2 * time.Second)
				s.requireItemCounts(itemCounts)

				files := s.listFiles("logs/")[earlierCount:]
				if cause := s.findUnreadableLogFile(files, second); cause != "" {
					t.Errorf("release 0.2.0 cannot restore %v: %s", second, cause)
				}
				if name := files[len(files)-1].Name; strings.Count(path.Base(name), "-") != 4 {
					t.Errorf("the last log file is %s, expected a name with the five fields of format version 2", name)
				}
			})
		})
	}
}

// emptyRecordedResponses rewrites the token records of UpdateContinuousBackups as release 0.2.0 wrote them.
func (s *system) emptyRecordedResponses() (recordCount int) {
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		rows, err := catalog.ReadRows(s.t.Context(), transaction, kv.RangeRead{Range: kv.Range{Begin: []byte{}, End: kv.MaxKey}})
		recordCount = 0
		for _, row := range rows {
			header, response, isRecord := bytes.Cut(row.Value, []byte(`{"Response":{"ContinuousBackupsDescription"`))
			if bytes.Contains(response, []byte("LatestRestorableDateTime")) {
				transaction.Write(kv.Clear(row.Key)) // That release had no second record.
			} else if isRecord {
				transaction.Write(kv.Set(row.Key, append(bytes.Clone(header), `{"Response":{}}`...)))
				recordCount++
			}
		}
		return err
	}))
	return recordCount
}

func TestRecoveryChangeReplaysAnEmptyRecordedResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		setRecovery := func(key string) document {
			s.idempotencyKey = key
			return s.setRecovery("accounts", key != "disable")
		}
		for _, key := range []string{"enable", "enable again", "disable"} {
			setRecovery(key)
		}
		if recordCount := s.emptyRecordedResponses(); recordCount < 3 {
			t.Fatalf("%d records were rewritten, expected at least 3", recordCount)
		}
		s.requireEqual(setRecovery("enable").get("PointInTimeRecoveryStatus"), "ENABLED")
		current := s.call("DescribeContinuousBackups", `{"TableName":"accounts"}`)
		s.requireEqual(current.get("ContinuousBackupsDescription.PointInTimeRecoveryDescription.PointInTimeRecoveryStatus"), "DISABLED")

		s.idempotencyKey = ""
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.requireEqual(setRecovery("enable again").get("PointInTimeRecoveryStatus"), "ENABLED")
		s.requireEqual(setRecovery("disable").get("PointInTimeRecoveryStatus"), "DISABLED")
	})
}
