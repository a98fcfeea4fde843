package backup

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A restore that release 0.2.0 began has no sort.
func TestRestoreShowsProgressAndRestartsWithoutItsSort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 20, "a")
		s.setRecovery("accounts", true)
		connection := s.Connect("operator", "")
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		for isCleared := false; !isCleared; {
			requireNoError(t, kv.RunTransaction(t.Context(), connection, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				target, err := catalog.Read(t.Context(), transaction, "copy")
				if err != nil || !target.IsCreating {
					return cmp.Or(err, errors.New("the restore ended without showing its 20 items"))
				}
				statistics, err := metadata.ReadValue[catalog.Statistics](t.Context(), transaction, keys.TableStatistics(target.ID))
				isCleared = statistics.GetUsage(target.ID).ItemCount == 20
				if isCleared {
					bulk.ClearSort(transaction, target.ID)
				}
				return err
			}))
		}
		s.waitForValue("Table.TableStatus", "ACTIVE", "DescribeTable", `{"TableName":"copy"}`)
		reports, err := s.service.Verify(t.Context(), []string{"copy"})
		if err != nil || reports[0].ProblemCount > 0 || reports[0].EntryCount == 0 || !slices.Equal(s.scanItems("copy", ""), s.scanItems("accounts", "")) {
			t.Errorf("the check of the copy gave %+v, error %v; expected the source's items and their entries", reports, err)
		}
	})
}

// Ids are uvarints in keys, so the entries of index 129 lie between those of indexes 256 and 257.
func TestRestoreKeepsAnIndexThatLiesBetweenItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		connection := s.Connect("operator", "")
		setNextID := func(id uint32) {
			requireNoError(t, kv.RunTransaction(t.Context(), connection, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				return metadata.WriteValue(transaction, keys.LastID(), id-1)
			}))
		}
		s.createTable("accounts")
		for i := range 400 { // enough entries for an ingestion
			s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"%d"},"kind":{"S":%q}}}`, i, strings.Repeat("k", 1000))
		}
		s.setRecovery("accounts", true)
		setNextID(128)
		s.createTable("unrelated")
		s.putItems("unrelated", 20, "b")

		setNextID(255)
		const index = `"KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}`
		s.call("RestoreTableToPointInTime", `{"SourceTableName":"accounts","TargetTableName":"copy","UseLatestRestorableTime":true,
			"GlobalSecondaryIndexOverride":[{"IndexName":"by-kind",%s},{"IndexName":"second",%[1]s}]}`, index)
		s.requireItems("copy", s.scanItems("accounts", ""))
		s.requireItems("unrelated", s.scanItems("unrelated", ""))
	})
}
