package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// discardKeyClasses clears the class of each key, as `lamina discard-ranges` may, and restarts the API node.
func (s *system) discardKeyClasses(sampleKeys ...[]byte) {
	s.killAPINode()
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Connect("operator", ""), kv.PriorityDefault, func(transaction *kv.Transaction) error {
		for _, key := range sampleKeys {
			transaction.Write(kv.ClearRange(kv.PrefixRange(key[:1])))
		}
		return nil
	}))
	s.startAPINode()
	time.Sleep(30 * time.Second)
}

func TestSettingOfLostTableSelectsNoOtherTable(t *testing.T) {
	const (
		restoreAtTime = `{"SourceTableName":"accounts","TargetTableName":"copy","RestoreDateTime":%d}`
		restoreLatest = `{"SourceTableName":"accounts","TargetTableName":"copy","UseLatestRestorableTime":true}`
		exportAtTime  = `{"TableArn":"accounts","S3Bucket":"exports","ExportTime":%d}`
		expectedError = "lamina backup restore-table"
	)
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 10, "a")
		second := sleepToNextSecond()
		time.Sleep(3 * time.Second)
		s.discardKeyClasses(keys.LastID())
		s.requireRefusal(expectedError, "RestoreTableToPointInTime", restoreAtTime, second)
		s.requireRefusal(expectedError, "RestoreTableToPointInTime", restoreLatest)
		s.requireRefusal(expectedError, "ExportTableToPointInTime", exportAtTime, second)

		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 5, "b")
		s.requireRefusal(expectedError, "RestoreTableToPointInTime", restoreAtTime, second)
		s.requireRefusal(expectedError, "ExportTableToPointInTime", exportAtTime, second)
		s.call("RestoreTableToPointInTime", restoreAtTime, sleepToNextSecond())
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}
