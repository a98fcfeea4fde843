package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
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
		files := s.listFiles("logs/")
		damaged := files[len(files)-1] // It has only the descriptor.
		content, err := blob.Read(t.Context(), s.location, damaged.Name, 0, 0)
		requireNoError(t, err)
		content[10] ^= 1
		requireNoError(t, s.location.Write(t.Context(), damaged.Name, content))
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}
