package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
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
		s.damageLastLogFile() // It has only the descriptor.
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}

// acceptingStore lists an incarnation at acceptedVersion, unless that is 0, as after `lamina accept-outdated`.
type acceptingStore struct {
	kv.Store
	acceptedVersion *atomic.Uint64
}

func (s acceptingStore) ListIncarnations(_ context.Context, version kv.Version) ([]kv.Incarnation, error) {
	if accepted := kv.Version(s.acceptedVersion.Load()); accepted != 0 && accepted <= version {
		return []kv.Incarnation{{Version: accepted}}, nil
	}
	return nil, nil
}

// The accepted replica has the descriptor and the setting, and the backup's only record of the deletion is damaged.
func TestTimeAfterADeletionInADamagedFileFailsTheExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		var acceptedVersion atomic.Uint64
		s.wrapStore = func(store kv.Store) kv.Store { return acceptingStore{store, &acceptedVersion} }
		s.startAPINode()
		s.createTable("accounts")
		s.setRecovery("accounts", true)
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
			acceptedVersion.Store(uint64(transaction.At.Version))
			return catalog.Write(transaction, outdated)
		}))
		exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","ExportTime":%d}`, second).get("ExportDescription.ExportArn")
		export := s.waitForValue("ExportDescription.ExportStatus", "FAILED", "DescribeExport", `{"ExportArn":%q}`, exportARN)
		if message := export.get("ExportDescription.FailureMessage").String(); !strings.Contains(message, "whether the source table existed") {
			t.Errorf("the export failed with %q, expected a message about the table's existence", message)
		}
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
