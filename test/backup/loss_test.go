package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// fileSet has the contents of files by their names.
type fileSet map[string]string

func readFiles(t *testing.T, location blob.Location, prefix string) fileSet {
	listed, err := location.List(t.Context(), prefix)
	requireNoError(t, err)
	files := fileSet{}
	for _, file := range listed {
		content, err := blob.Read(t.Context(), location, file.Name, 0, 0)
		requireNoError(t, err)
		files[file.Name] = string(content)
	}
	return files
}

func (f fileSet) writeTo(t *testing.T, location blob.Location) {
	for name, content := range f {
		requireNoError(t, location.Write(t.Context(), name, []byte(content)))
	}
}

// removeFiles returns the files that it has deleted.
func (s *system) removeFiles(prefix string) fileSet {
	synctest.Wait()
	files := readFiles(s.t, s.location, prefix)
	requireNoError(s.t, blob.DeleteAll(s.t.Context(), s.location, prefix))
	return files
}

func startRecoverableSystem(t *testing.T) *system {
	s := startSystem(t, backup.Options{IsOnDemand: true})
	s.createTable("accounts")
	s.setRecovery("accounts", true)
	return s
}

// saveItems returns a restorable second, and the items at it.
func (s *system) saveItems(count int, label string) (archive.Second, []string) {
	s.putItems("accounts", count, label)
	second := sleepToNextSecond()
	time.Sleep(1500 * time.Millisecond)
	return second, s.scanItems("accounts", "")
}

func TestLostLogFileIsReportedAndHealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		earlierSecond, earlierItems := s.saveItems(5, "a")
		lostSecond, lostItems := s.saveItems(10, "b")
		logs := s.listFiles("logs/")
		removed := s.removeFiles(logs[len(logs)-1].Name)
		if windows := s.listWindows(); len(windows) != 1 || windows[0].LatestTime < earlierSecond || windows[0].LatestTime >= lostSecond {
			t.Errorf("the windows are %v, expected one that ends between %v and %v", windows, earlierSecond, lostSecond)
		}
		s.waitForHealth("the backup cannot restore the times since")
		s.waitForHealth(onlyPastLoss)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "lost", lostSecond)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", earlierSecond)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "latest")
		s.requireItems("earlier", earlierItems)
		s.requireItems("latest", lostItems)

		removed.writeTo(t, s.location)
		s.waitForHealth(noProblems)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "lost", lostSecond)
		s.requireItems("lost", lostItems)
	})
}

func TestUnmountKeepsTheEarlierTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		second, items := s.saveItems(5, "a")
		mounted := s.removeFiles("")
		time.Sleep(45 * time.Second)
		s.removeFiles("") // The mount hides what was written under it.
		mounted.writeTo(t, s.location)
		time.Sleep(45 * time.Second)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
		s.requireItems("copy", items)
	})
}

func TestExpirySparesTheLastUndamagedSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{Retention: time.Minute})
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		s.saveItems(5, "a")
		s.requestSnapshot()
		time.Sleep(20 * time.Second)
		second, _ := s.saveItems(10, "b")
		ranges := s.listFiles("ranges/")
		s.removeFiles(ranges[len(ranges)-1].Name)
		time.Sleep(55 * time.Second)
		if reports := s.verifyBackup(restore.Selection{Time: second}); reports[0].ItemCount != 10 {
			t.Errorf("the backup has %+v, expected 10 items", reports)
		}
	})
}

func TestLatestTimeSurvivesUnrelatedDamageAndIsNeverAnOlderChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(5, "a")
		s.setRecovery("accounts", false)
		time.Sleep(5 * time.Second)
		s.setRecovery("accounts", true)
		s.saveItems(10, "b")
		s.killAPINode()
		checkpoints := slices.DeleteFunc(s.listFiles("checkpoints/"), func(file blob.File) bool { return strings.Contains(file.Name, ".") })
		fileSet{checkpoints[0].Name: "x", "checkpoints/.DS_Store": "x", "manifests/.DS_Store": "x"}.writeTo(t, s.location)
		if reports := s.verifyBackup(restore.Selection{}); reports[0].ItemCount != 10 {
			t.Errorf("the backup has %+v, expected 10 items", reports)
		}

		s.removeFiles(checkpoints[1].Name)
		plan := s.planRestore(restore.Selection{})
		if reports, err := plan.Verify(t.Context()); !errors.Is(err, archive.ErrDamaged) || reports[0].ItemCount != 10 {
			t.Errorf("without its checkpoint the backup has %+v and the error %v; expected 10 items and ErrDamaged", reports, err)
		}
		s.removeFiles(strings.Replace(checkpoints[1].Name, "checkpoints", "snapshots", 1))
		if _, err := s.tryPlan(restore.Selection{}); err == nil || !strings.Contains(err.Error(), "--time") {
			t.Errorf("with only the log of the newest chain, the error is %v; expected a request for --time", err)
		}
	})
}

// refusingLocation fails the writes of the files whose names contain refusedText.
type refusingLocation struct {
	blob.Location
	refusedText string
}

func (l refusingLocation) Write(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, l.refusedText) {
		time.Sleep(time.Second) // The later files of its round are written first.
		return errLocationDown
	}
	return l.Location.Write(ctx, name, content)
}

func TestInterruptedCatchUpIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		refusedSecond := archive.GetSecond(time.Now()) + 20
		s.location.Location = refusingLocation{s.location.Location, fmt.Sprintf("-%d-%d-", refusedSecond, refusedSecond+1)}
		s.startAPINode()
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		s.location.isDown.Store(true)
		for range 50 {
			s.putItems("accounts", 1, sleepToNextSecond().String())
		}
		s.location.isDown.Store(false)
		time.Sleep(10 * time.Second)
		if listing := s.listBackups(); len(listing.Problems) > 0 || s.planRestore(restore.Selection{}).Point.Time != refusedSecond {
			t.Errorf("the listing is %+v, expected no problem and the latest time %v", listing, refusedSecond)
		}
	})
}

func TestDamagedOnDemandBackupIsNotAvailableUntilItsFileReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.putItems("accounts", 3, "a")
		arn := s.createBackup()
		s.waitForBackup(arn)
		originals := readFiles(t, s.location, "tables/")
		for name, content := range originals {
			fileSet{name: "x" + content[1:]}.writeTo(t, s.location)
		}
		time.Sleep(time.Minute)
		s.waitForHealth("1 of 1 on-demand backups cannot be restored")
		s.requireRefusal("checksum", "DescribeBackup", `{"BackupArn":%q}`, arn)
		if listing := s.listBackups(); len(listing.TableBackups) > 0 || len(listing.Problems) == 0 {
			t.Errorf("the listing is %+v, expected a problem and no on-demand backup", listing)
		}
		originals.writeTo(t, s.location)
		s.waitForHealth(noProblems)
		s.waitForBackup(arn)
	})
}

func TestDamagedSnapshotIsBypassedAndReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.saveItems(5, "a")
		s.requestSnapshot()
		time.Sleep(5 * time.Second)
		ranges := s.listFiles("ranges/")
		name := ranges[len(ranges)-1].Name
		fileSet{name: "x" + readFiles(t, s.location, name)[name][1:]}.writeTo(t, s.location)
		plan := s.planRestore(restore.Selection{})
		if itemCount, err := countRestoredItems(t.Context(), plan); err != nil || itemCount != 5 || !strings.Contains(fmt.Sprint(plan.ListWarnings()), name) {
			t.Errorf("the restore has %d items, the error %v and the warnings %v; expected 5 items and a warning about %s", itemCount, err, plan.ListWarnings(), name)
		}
		s.waitForHealth(name)
		s.waitForHealth(noProblems)
	})
}
