package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestRestoreStaysCompleteWithoutItsProgressRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		source.killAPINode()
		plan := source.planRestore(restore.Selection{})
		target := startStore(t, 1, plan.ChooseFirstVersion(time.Now()), backup.Options{})
		_, err := plan.Restore(t.Context(), target.Admin, ignoreProgress)
		requireNoError(t, err)

		// This is what `lamina discard-ranges` does to the row.
		requireNoError(t, kv.RunTransaction(t.Context(), target.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Write(kv.Clear(keys.RestoreProgress()))
			return nil
		}))
		client := target.Connect("restarted", "")
		requireNoError(t, restore.CheckComplete(t.Context(), client))
		if _, err := plan.Restore(t.Context(), client, ignoreProgress); err == nil || !strings.Contains(err.Error(), "has finished a restore") {
			t.Errorf("a second restore returned %v, expected a refusal", err)
		}
	})
}
