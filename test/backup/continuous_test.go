package backup

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func (s *system) describeHealth() string {
	findings, err := capture.CheckHealth(s.t.Context(), s.Admin)
	requireNoError(s.t, err)
	return fmt.Sprintf("%+v", findings)
}

func (s *system) waitForHealth(expected string) {
	s.t.Helper()
	s.waitUntil("the status has "+expected, func() bool { return strings.Contains(s.describeHealth(), expected) })
}

const (
	noProblems   = "Problems:[]"
	onlyPastLoss = "Problems:[{Message:the backup has lost"
)

func (s *system) listBackups() *restore.Listing {
	listing, err := restore.ListBackups(s.t.Context(), s.location, math.MaxInt64)
	requireNoError(s.t, err)
	return listing
}

func (s *system) listWindows() []archive.Window { return s.listBackups().Windows }

func TestShortOutageLeavesNoGapAndLongOneIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		s.waitForHealth("there is no continuous backup")
		s.startAPINode()
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		// runOutage returns a second within the outage, and the items at it.
		runOutage := func(label string, duration time.Duration) (archive.Second, []string) {
			s.location.isDown.Store(true)
			s.putItems("accounts", 10, label)
			second := sleepToNextSecond()
			time.Sleep(duration)
			s.waitForHealth(errLocationDown.Error())
			s.location.isDown.Store(false)
			return second, s.scanItems("accounts", "")
		}
		second, items := runOutage("a", wire.MaxHoldAge/3)
		s.waitForHealth(noProblems)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "short", second)
		s.requireItems("short", items)

		lostSecond, lastItems := runOutage("b", wire.MaxHoldAge+time.Minute)
		s.waitForHealth("the backup has a gap since")
		s.waitForHealth(noProblems + " Facts:[{Name:Backup ")
		s.waitForHealth("Last backup gap")
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "lost", lostSecond+2)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "before", second)
		s.requireItems("before", items)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "after")
		s.requireItems("after", lastItems)
	})
}

func TestEmptiedLocationStartsANewBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 10, "a")
		s.setRecovery("accounts", true)
		second := sleepToNextSecond()
		time.Sleep(2500 * time.Millisecond)
		requireNoError(t, blob.DeleteAll(t.Context(), s.location, ""))
		s.waitForHealth("lacks the backup's files")
		s.waitForHealth(onlyPastLoss)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.requireItems("copy", s.scanItems("accounts", ""))
	})
}

func TestEmptiedLocationDiscardsTheTimesBeforeAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 10, "a")
		s.setRecovery("accounts", true)
		s.location.isDown.Store(true)
		s.putItems("accounts", 10, "b")
		time.Sleep(wire.MaxHoldAge + time.Minute)
		s.location.isDown.Store(false)
		s.waitForHealth("Last backup gap")
		s.waitForHealth(noProblems)
		requireNoError(t, blob.DeleteAll(t.Context(), s.location, ""))
		s.waitForHealth("lacks the backup's files")
		s.waitForHealth(onlyPastLoss)

		description := s.call("DescribeContinuousBackups", `{"TableName":"accounts"}`).get("ContinuousBackupsDescription.PointInTimeRecoveryDescription")
		s.requireEqual(description.get("EarliestRestorableDateTime"), fmt.Sprint(int64(s.listWindows()[0].EarliestTime)))
	})
}

func TestNodeWithAnotherLocationIsReportedAndDoesNoHarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := startStore(t, 1, 0, backup.Options{})
		misconfigured := &system{Cluster: first.Cluster, t: t, location: initializeLocation(t, newEmptyLocation()), peerAddress: "misconfigured"}
		first.peerAddress, first.options.CallPeer = "first", func(ctx context.Context, _ string, message []byte) ([]byte, error) {
			return misconfigured.service.Backups.HandleCall(ctx, message)
		}
		first.startAPINode()
		first.createTable("accounts")
		first.waitForHealth(noProblems)
		misconfigured.startAPINode()
		first.waitForHealth("API node misconfigured takes no part in the backup: --backup-url must be the same")

		// It becomes the coordinator for a while, which must not end the chain.
		first.putItems("accounts", 10, "a")
		first.killAPINode()
		first.waitUntil("the other node has failed", func() bool {
			status, err := capture.GetStatus(t.Context(), first.Admin)
			return err == nil && strings.Contains(status.Failure, "lacks the backup's files")
		})
		first.startAPINode()
		misconfigured.killAPINode()
		time.Sleep(10 * time.Second)
		if reports := first.verifyBackup(restore.Selection{}); len(first.listWindows()) != 1 || reports[0].ItemCount != 10 || len(misconfigured.listFiles("")) > 0 {
			t.Errorf("the backup has the windows %v and %+v; expected one window with 10 items, and no file in the other location", first.listWindows(), reports)
		}
	})
}

func TestRolledBackClusterStartsItsOwnBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 5, "a")
		s.waitForHealth(noProblems)
		machine := s.Machines[0]
		copied := machine.Disk.CloneAfterPowerLoss(nil)
		time.Sleep(20 * time.Second)
		s.putItems("accounts", 10, "b")
		second := sleepToNextSecond()
		time.Sleep(3 * time.Second)
		s.killAPINode()
		machine.Crash()
		machine.Disk = copied
		machine.Start()
		s.Admin = s.Connect("second-admin", "")
		s.startAPINode()
		time.Sleep(40 * time.Second)

		if reports := s.verifyBackup(restore.Selection{Time: second}); reports[0].ItemCount != 10 {
			t.Errorf("the backup of a second that the rollback has undone has %+v, expected 10 items", reports)
		}
		windows := s.listWindows()
		if _, err := s.tryPlan(restore.Selection{}); err == nil || !strings.Contains(err.Error(), "--source") {
			t.Errorf("choosing the latest of %v returned %v, expected a request for --source", windows, err)
		}
		if reports := s.verifyBackup(restore.Selection{Source: windows[len(windows)-1].Chain.Source}); reports[0].ItemCount != 5 {
			t.Errorf("the new backup has %+v, expected 5 items", reports)
		}
	})
}

func TestRetentionDeletesOnlyWhatNoTimeNeeds(t *testing.T) {
	const retention = 2 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		// The log's first directory ends a minute after the start.
		s := startStore(t, 1, 1<<32-wire.VersionsIn(time.Minute), backup.Options{Retention: retention})
		s.startAPINode()
		s.createTable("accounts")
		s.putItems("accounts", 10, "a")
		s.waitForHealth(noProblems)
		firstWindow, firstFiles := s.listWindows()[0], append(s.listFiles("ranges/"), s.listFiles("logs/")...)
		for range 15 {
			time.Sleep(time.Minute)
			s.putItems("accounts", 1, "b")
			listing := s.listBackups()
			window := listing.Windows[0]
			if len(listing.Problems) > 0 || (window.EarliestTime != firstWindow.EarliestTime && time.Since(window.EarliestTime.Time()) < retention) {
				t.Fatalf("at %v the backup restores only %v, with the problems %v", time.Now().UTC(), window, listing.Problems)
			}
			if reports := s.verifyBackup(restore.Selection{Time: window.EarliestTime}); len(reports) != 1 || reports[0].ItemCount != 10 {
				t.Fatalf("the earliest time of %v has %+v, expected 10 items", window, reports)
			}
		}
		for _, file := range firstFiles {
			if len(s.listFiles(file.Name)) > 0 {
				t.Errorf("%s has outlived the retention", file.Name)
			}
		}
	})
}

func TestClockStepsKeepTheBackupRestorable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		for round, offset := range []time.Duration{-5 * time.Second, 5 * time.Minute, 0} {
			s.waitForHealth(noProblems)
			s.setClockOffset(offset)
			s.resetClock()
			s.putItems("accounts", round+1, "a")
			time.Sleep(20 * time.Second)
			windows := s.listWindows()
			if lag := time.Now().Add(offset).Sub(windows[len(windows)-1].LatestTime.Time()); lag < 0 || lag > 3*time.Second {
				t.Errorf("with the clock offset %v the latest time is %v behind the store's clock", offset, lag)
			}
			if reports := s.verifyBackup(restore.Selection{Source: s.getStatus().Source}); reports[0].ItemCount != int64(round+1) {
				t.Errorf("with the clock offset %v the backup has %+v, expected %d items", offset, reports, round+1)
			}
		}
	})
}
