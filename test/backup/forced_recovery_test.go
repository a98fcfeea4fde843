package backup

import (
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// recoverStore forces a recovery of the stopped machine from the sequencer log on its disk, and starts the API node again.
func (s *system) recoverStore(acceptsDivergedStorage bool) {
	s.recoverStoreWithOptions(sequencer.RecoveryOptions{AcceptsDivergedStorage: acceptsDivergedStorage})
}

// recoverStoreWithOptions sets the NodeName and Now of options.
func (s *system) recoverStoreWithOptions(options sequencer.RecoveryOptions) {
	machine := s.Machines[0]
	options.NodeName, options.Now = machine.Name, time.Now()
	_, err := sequencer.ForceRecovery(machine.Disk, storetest.GetRoleDirectory(wire.RoleSequencer), options)
	requireNoError(s.t, err)
	machine.Start()
	s.Admin = s.Connect("recovered-admin", "")
	s.startAPINode()
}

// The sequencer loses the commits of a second that the backup has yet to save, and storage keeps them.
func TestBackupHasTheLostCommitsThatStorageKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, oldItems := s.saveItems(2, "a")
		time.Sleep(3 * time.Second)
		sleepToNextSecond()
		time.Sleep(200 * time.Millisecond)
		machine, directory := s.Machines[0], storetest.GetRoleDirectory(wire.RoleSequencer)
		oldLog := readFiles(t, blob.NewDirectory(machine.Disk, directory), "")
		s.putItems("accounts", 4, "kept")
		items := s.scanItems("accounts", "")
		s.killAPINode()
		machine.Shutdown()
		requireNoError(t, machine.Disk.RemoveAll(directory))
		oldLog.writeTo(t, blob.NewDirectory(machine.Disk, directory))
		s.recoverStore(true)

		time.Sleep(20 * time.Second)
		s.requireItems("accounts", items)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.requireItems("latest", items)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", second)
		s.requireItems("earlier", oldItems)
	})
}

// The recovery advances the version by 10 s more than the clock.
func TestSecondsAfterAQuickRecoveryHaveTheirWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.killAPINode()
		s.Machines[0].Shutdown()
		s.recoverStore(false)
		s.waitUntil("the API node serves", func() bool {
			response, _ := s.send("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-1"}}}`)
			return response.Status == http.StatusOK
		})
		itemCounts := s.saveEachSecond(12)
		time.Sleep(3 * time.Second)
		windows := s.listWindows()
		maps.DeleteFunc(itemCounts, func(second archive.Second, _ int) bool { return !hasTime(windows, second) })
		if len(itemCounts) < 6 {
			t.Errorf("only %d of 12 seconds are in the windows %v", len(itemCounts), windows)
		}
		s.requireItemCounts(itemCounts)
	})
}

// recoverFromSlowClock calls write while the store's clock is two days behind. It then corrects
// the clock and forces a recovery, which advances store time by those two days.
func (s *system) recoverFromSlowClock(write func()) {
	s.setClockOffset(-48 * time.Hour)
	write()
	s.killAPINode()
	s.Machines[0].Shutdown()
	s.Machines[0].SetClockOffset(0)
	s.recoverStore(false)
}

func TestForcedRecoveryAfterSlowClocksKeepsTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.recoverFromSlowClock(func() { s.call("TransactWriteItems", ledgerPayment, "first") })
		for _, delay := range []time.Duration{5 * time.Second, 2 * time.Minute} { // The tokens' expiry runs meanwhile.
			time.Sleep(delay)
			s.call("TransactWriteItems", ledgerPayment, "first")
			s.requireBalance(99)
		}
	})
}

func TestForcedRecoveryAfterSlowClocksKeepsStreamRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		streamARN := s.call("DescribeTable", `{"TableName":"accounts"}`).get("Table.LatestStreamArn")
		time.Sleep(2 * time.Minute) // The stream's trimming records a version at a store time.
		s.recoverFromSlowClock(func() {})
		time.Sleep(2 * time.Minute)
		if ids := s.listStreamedIDs(streamARN, func(document) string { return `"TRIM_HORIZON"` }); len(ids) == 0 {
			t.Error("a stream record was trimmed within 4 minutes")
		}
	})
}
