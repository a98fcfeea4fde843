package backup

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// var is a file system, and var/backups is a volume whose only entry is the link to the backup's files.
func TestSingleNodeWritesNoBackupAfterTheVolumeWithItsLinkIsUnmounted(t *testing.T) {
	for name, locationPath := range map[string]string{"one link": "/var/backups/lamina", "two links": "/link/lamina"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				root := t.TempDir()
				volume, linkPath := root+"/var/backups", root+"/var/backups/lamina"
				requireNoError(t, errors.Join(os.MkdirAll(volume, 0o700), os.Mkdir(root+"/target", 0o700), os.Symlink(root+"/target", linkPath), os.Symlink(volume, root+"/link")))
				s := startStore(t, 1, 0, backup.Options{})
				s.location.Location = initializeLocation(t, blob.NewDirectory(vfs.Default, root+locationPath))
				s.startAPINode()
				s.waitForHealth(noProblems)
				s.killAPINode()
				requireNoError(t, os.Remove(linkPath))
				s.startAPINode()
				time.Sleep(time.Minute)
				s.killAPINode()
				fileCount := len(readFiles(t, blob.NewDirectory(vfs.Default, volume), ""))
				if fileCount > 0 {
					t.Errorf("%d files are under the mount point, expected none", fileCount)
				}
			})
		})
	}
}
