package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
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
			return catalog.WriteValue(transaction, keys.TableDescriptor("accounts"), outdated)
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
