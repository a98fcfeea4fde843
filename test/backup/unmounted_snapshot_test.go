package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestUnmountAtThePublicationOfASnapshotStartsNoBackupUnderTheMountPoint(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		t.Run(fmt.Sprint("hasCrashed=", hasCrashed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{})
				mount := mountLocation(s.location, s.location.Location)
				s.startAPINode()
				s.createTable("accounts")
				s.waitForHealth(noProblems)
				mount.unmountPrefix.Store("snapshots/")
				s.requestSnapshot()
				s.waitUntil("the volume is unmounted", mount.isUnmounted.Load)
				expectedFileCount := 0
				if hasCrashed { // A node that crashes after the write cannot delete the document.
					status := s.getStatus()
					stray := archive.Snapshot{Time: status.Chain.LatestTime + 1, Begin: status.Copying.Begin, Version: status.Cursor}
					requireNoError(t, archive.WriteSnapshot(t.Context(), mount.local, status.Chain.ID, stray, nil))
					expectedFileCount = 1
				}
				itemCounts := s.saveEachSecond(3)
				time.Sleep(time.Minute)
				s.requireRefusal(backupBehind, "CreateBackup", backupRequest)
				if files := readFiles(t, mount.local, ""); len(files) != expectedFileCount {
					t.Errorf("%d files are under the mount point, expected %d", len(files), expectedFileCount)
				}
				mount.isUnmounted.Store(false)
				s.waitForHealth(noProblems)
				s.requireItemCounts(itemCounts)
			})
		})
	}
}
