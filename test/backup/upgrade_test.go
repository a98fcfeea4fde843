package backup

import (
	"encoding/json"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestFirstLogFileAfterAnUpgradeHasTheEarlierNameFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.killAPINode()
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			state, _, err := jobs.Read[map[string]json.RawMessage](t.Context(), transaction, keys.BackupCoordinator())
			if err != nil {
				return err
			}
			delete(*state, "HasEndTimes") // Release 0.2.0 lacks it.
			return jobs.Add(transaction, keys.BackupCoordinator(), *state)
		}))
		earlierCount := len(s.listFiles("logs/"))
		s.startAPINode()
		itemCounts := s.saveEachSecond(3)
		time.Sleep(2 * time.Second)
		files := s.listFiles("logs/")[earlierCount:]
		if strings.Count(path.Base(files[0].Name), "-") != 2 || strings.Count(path.Base(files[1].Name), "-") != 4 {
			t.Errorf("the new log files are %v, expected a name with three fields and then one with five", files)
		}
		s.requireItemCounts(itemCounts)
	})
}
