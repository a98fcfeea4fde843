package backup

import (
	"bytes"
	"encoding/json"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestFirstLogFileAfterAnUpgradeHasTheEarlierNameFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.killAPINode()
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			state, _, err := jobs.Read[map[string]json.RawMessage](t.Context(), transaction, keys.BackupCoordinator())
			if err != nil {
				return err
			}
			delete(*state, "HasEndTimes") // Release 0.2.0 lacks it.
			return jobs.Add(transaction, keys.BackupCoordinator(), *state)
		}))
		earlierCount := len(s.listFiles("logs/"))
		s.startAPINode()
		itemCounts := s.saveEachSecond(3)
		time.Sleep(2 * time.Second)
		files := s.listFiles("logs/")[earlierCount:]
		if strings.Count(path.Base(files[0].Name), "-") != 2 || strings.Count(path.Base(files[1].Name), "-") != 4 {
			t.Errorf("the new log files are %v, expected a name with three fields and then one with five", files)
		}
		s.requireItemCounts(itemCounts)
	})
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
