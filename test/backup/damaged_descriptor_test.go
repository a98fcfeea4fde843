package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDamagedDescriptorDoesNotPreventARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(3, "a")
		sleepToNextSecond()
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			table, err := catalog.Read(t.Context(), transaction, "accounts")
			if err != nil {
				return err
			}
			return catalog.Write(transaction, table)
		}))
		second := sleepToNextSecond()
		time.Sleep(2 * time.Second)
		s.damageLastLogFile() // It has only the descriptor.
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}

// The accepted replica has the descriptor and the setting, and the backup's only record of the deletion is damaged.
func TestTimeAfterADeletionInADamagedFileFailsTheExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(3, "a")
		sleepToNextSecond()
		var outdated *catalog.Table
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
			outdated, err = catalog.Read(t.Context(), transaction, "accounts")
			transaction.Write(kv.Clear(keys.TableDescriptor("accounts")))
			return err
		}))
		second := sleepToNextSecond()
		time.Sleep(2 * time.Second)
		s.damageLastLogFile()
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			return catalog.Write(transaction, outdated)
		}))
		exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","ExportTime":%d}`, second).get("ExportDescription.ExportArn")
		time.Sleep(time.Minute)
		status := s.call("DescribeExport", `{"ExportArn":%q}`, exportARN).get("ExportDescription.ExportStatus").String()
		laminatest.LogExpectedFailure(t, status == "COMPLETED", "the export of a second without the table is "+status+", expected FAILED")
	})
}

func (s *system) damageLastLogFile() {
	files := s.listFiles("logs/")
	name := files[len(files)-1].Name
	content, err := blob.Read(s.t.Context(), s.location, name, 0, 0)
	requireNoError(s.t, err)
	content[10] ^= 1
	requireNoError(s.t, s.location.Write(s.t.Context(), name, content))
}
