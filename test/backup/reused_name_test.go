package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// The accepted replica replaces the descriptor of a later table with the same name, whose setting remains.
func TestReturnedTableIsTheSourceAfterItsNameWasReused(t *testing.T) {
	for _, isLaterTableDeleted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := startRecoverableSystem(t)
			var outdated *catalog.Table
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
				outdated, err = catalog.Read(t.Context(), transaction, "accounts")
				return err
			}))
			s.call("DeleteTable", `{"TableName":"accounts"}`)
			time.Sleep(3 * time.Second)
			s.createTable("accounts")
			s.setRecovery("accounts", true)
			laterSecond, laterItems := s.saveItems(2, "a")
			if isLaterTableDeleted {
				s.call("DeleteTable", `{"TableName":"accounts"}`)
			}
			requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				return catalog.Write(transaction, outdated)
			}))
			s.killAPINode()
			s.startAPINode()
			time.Sleep(30 * time.Second)

			second, items := s.saveItems(5, "b")
			s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
			s.requireItems("latest", items)
			s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`)
			s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "requested", second)
			s.requireItems("requested", items)
			if isLaterTableDeleted {
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "later", laterSecond)
				s.requireItems("later", laterItems)
			}

			s.call("DeleteTable", `{"TableName":"accounts"}`)
			s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "deleted")
			s.requireItems("deleted", items)
		})
	}
}
