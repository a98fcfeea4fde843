package backup

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// `lamina accept-outdated` brings the descriptor back, while the setting's range keeps the deletion.
func TestTableThatReturnsAfterItsDeletionStaysRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		runTransaction := func(body func(*kv.Transaction) error) {
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, body))
		}
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 10, "a")
		earlierItems, earlierSecond := s.scanItems("accounts", ""), sleepToNextSecond()
		time.Sleep(3 * time.Second)
		var outdated *catalog.Table
		runTransaction(func(transaction *kv.Transaction) (err error) {
			outdated, err = catalog.Read(t.Context(), transaction, "accounts")
			return err
		})
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		time.Sleep(time.Minute)

		runTransaction(func(transaction *kv.Transaction) error {
			transaction.Request.ChangesMetadata = true
			return metadata.WriteValue(transaction, keys.TableDescriptor("accounts"), outdated)
		})
		s.requestSnapshot() // The command starts a new chain, whose snapshot lacks the cleared items.
		time.Sleep(30 * time.Second)
		s.putItems("accounts", 5, "b")
		laterSecond := sleepToNextSecond()
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.requireItems("latest", s.scanItems("accounts", ""))

		const restoreAtTime = `{"SourceTableName":"accounts","TargetTableName":%q,"RestoreDateTime":%d}`
		s.call("RestoreTableToPointInTime", restoreAtTime, "later", laterSecond)
		s.requireItems("later", s.scanItems("accounts", ""))
		s.call("RestoreTableToPointInTime", restoreAtTime, "earlier", earlierSecond)
		s.requireItems("earlier", earlierItems)

		// The stored setting decides whether the backup runs, and when the setting expires.
		time.Sleep(2 * time.Minute)
		runTransaction(func(transaction *kv.Transaction) error {
			setting, err := backup.ReadSetting(t.Context(), transaction, outdated)
			if err == nil && (setting == nil || setting.DeletedAt != 0) {
				t.Errorf("the setting is %+v, expected one without a deletion", setting)
			}
			return err
		})
	})
}

func TestTimeBetweenATablesDeletionAndItsReturnIsRefused(t *testing.T) {
	for _, isDeletedAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startRecoverableSystem(t)
			s.createTable("other")
			s.setRecovery("other", true) // This keeps the backup running after the deletion.
			s.saveItems(3, "a")
			earlierItems, earlierSecond := s.scanItems("accounts", ""), sleepToNextSecond()
			time.Sleep(3 * time.Second)
			var outdated *catalog.Table
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
				outdated, err = catalog.Read(t.Context(), transaction, "accounts")
				return err
			}))
			s.call("DeleteTable", `{"TableName":"accounts"}`)
			time.Sleep(30 * time.Second)
			second := sleepToNextSecond()
			time.Sleep(30 * time.Second)
			requireRefusals := func() {
				s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
				s.requireRefusal("InvalidExportTimeException", "ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","ExportTime":%d}`, second)
			}
			requireRefusals()

			// `lamina accept-outdated` brings the descriptor back, and starts a snapshot.
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				return catalog.Write(transaction, outdated)
			}))
			if isDeletedAgain {
				s.call("DeleteTable", `{"TableName":"accounts"}`)
			}
			requireRefusals()
			s.requestSnapshot()
			time.Sleep(30 * time.Second)
			requireRefusals()
			s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", earlierSecond)
			s.requireItems("earlier", earlierItems)
		})
	}
}

// The accepted replica has the setting too, so only the backup has a record of the deletion.
func TestTimeAfterADeletionThatTheSettingLacksFailsTheOperation(t *testing.T) {
	for _, isNameReused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startRecoverableSystem(t)
			s.createTable("other")
			s.setRecovery("other", true) // This keeps the backup running after the deletion.
			earlierSecond, earlierItems := s.saveItems(3, "a")
			var outdatedTable *catalog.Table
			var outdatedSetting *backup.Setting
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
				outdatedTable, err = catalog.Read(t.Context(), transaction, "accounts")
				if err == nil {
					outdatedSetting, err = backup.ReadSetting(t.Context(), transaction, outdatedTable)
				}
				return err
			}))
			s.call("DeleteTable", `{"TableName":"accounts"}`)
			time.Sleep(10 * time.Second)
			if isNameReused {
				s.createTable("accounts")
			}
			second := sleepToNextSecond()
			time.Sleep(10 * time.Second)
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				return errors.Join(catalog.Write(transaction, outdatedTable), outdatedSetting.Write(transaction))
			}))
			s.requestSnapshot()
			time.Sleep(30 * time.Second)

			s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
			exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","ExportTime":%d}`, second).get("ExportDescription.ExportArn")
			export := s.waitForValue("ExportDescription.ExportStatus", "FAILED", "DescribeExport", `{"ExportArn":%q}`, exportARN)
			expected := fmt.Sprint("the source table did not exist at the requested time, ", second)
			s.requireEqual(export.get("ExportDescription.FailureMessage"), expected)
			time.Sleep(10 * time.Second)
			s.requireRefusal(expected, "DescribeTable", `{"TableName":"copy"}`)
			s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", earlierSecond)
			s.requireItems("earlier", earlierItems)
		})
	}
}
