package backup

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// emptyRecordedResponses rewrites the token records of UpdateContinuousBackups as release 0.2.0 wrote them.
func (s *system) emptyRecordedResponses() (recordCount int) {
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		rows, err := metadata.ReadRows(s.t.Context(), transaction, kv.RangeRead{Range: kv.Range{Begin: []byte{}, End: kv.MaxKey}})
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
