package backup

import (
	"testing"
	"testing/synctest"
)

func TestLookupReportsAPaymentThatASecondRestoreHasUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		arn := s.createBackup()
		s.waitForBackup(arn)
		for _, token := range []string{"undone", "kept"} {
			s.call("DeleteTable", `{"TableName":"accounts"}`)
			s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
			s.waitUntilActive("accounts")
			s.call("TransactWriteItems", ledgerPayment, token)
		}
		s.requireEqual(s.call("LookupToken", `{"Token":"undone"}`).get("status"), "TABLE_REPLACED")
		s.requireEqual(s.call("LookupToken", `{"Token":"kept"}`).get("status"), "COMMITTED")
	})
}
