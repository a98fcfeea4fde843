package backup

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

func TestOperatorRestoresATimeBeforeTheBackupsStateWasDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRevertibleSystem(t)
		s.waitForHealth(noProblems)
		second, items := s.saveItems(3, "b")
		time.Sleep(10 * time.Second)
		s.revertFirstRange() // No row was saved, so the range becomes empty.
		request := control.OperatorRestore{Store: s.Admin, Location: s.location, SourceName: "accounts", Time: second, TargetName: "copy"}
		if _, err := request.Start(t.Context()); err == nil {
			t.Fatal("a cluster that has discarded no range restored from another owner's chain")
		}
		request.Store = s.wrapStore(s.Admin)
		_, err := request.Start(t.Context())
		requireNoError(t, err)
		s.requireItems("copy", items)
		if files := s.listFiles("scratch/"); len(files) > 0 {
			t.Errorf("the restore has left %v", files)
		}
	})
}

func TestDeletedTableHasNoTimeInAChainAfterAClockReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.createTable("other")
		s.setRecovery("other", true) // This keeps the backup running after the deletion.
		second, items := s.saveItems(3, "a")
		s.runFastClock(2 * time.Minute)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		time.Sleep(8 * time.Second)
		s.resetClock()
		s.waitForSecondChain()
		time.Sleep(10 * time.Second)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "later", archive.GetSecond(time.Now())-3)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", second)
		s.requireItems("earlier", items)
	})
}

func TestTimeThatExpiresDuringAVerificationIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{Retention: time.Minute})
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		second, _ := s.saveItems(5, "a")
		s.requestSnapshot()
		plan := s.planRestore(restore.Selection{Time: second})
		if err := plan.ExplainExpiry(t.Context(), archive.ErrDamaged); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("damage of an unexpired time became %v", err)
		}
		time.Sleep(100 * time.Second)
		if err := plan.ExplainExpiry(t.Context(), archive.ErrDamaged); !strings.Contains(err.Error(), "has expired; the location restores") {
			t.Errorf("a missing file gave %v, expected an expiry and the remaining times", err)
		}
	})
}

func TestAdoptionNeedsARunningAPINode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.waitForBackup(s.createBackup())
		s.adoptBackups(0)
		s.killAPINode() // The store now equals that of a copy in which no API node has run.
		if inherited, err := backup.ListInherited(t.Context(), s.Admin); err == nil {
			t.Errorf("the inherited backups are %v, expected an error", inherited)
		}
	})
}
