package backup

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// linkOnVolume is on targetMountPoint while the symbolic link linkPath exists, and otherwise on parentMountPoint.
type linkOnVolume struct {
	blob.Location
	linkPath, targetMountPoint, parentMountPoint string
}

func (l linkOnVolume) FindMountPoint(context.Context) (string, error) {
	if _, err := os.Readlink(l.linkPath); err == nil {
		return l.targetMountPoint, nil
	}
	return l.parentMountPoint, nil
}

// var is a file system, and var/backups is a volume whose only entry is the link to the backup's files.
func TestSingleNodeWritesNoBackupAfterTheVolumeWithItsLinkIsUnmounted(t *testing.T) {
	for name, testCase := range map[string]struct{ locationPath, targetMountPoint string }{
		"target on the root file system": {"/var/backups/lamina", ""},
		"two links":                      {"/link/lamina", "/target"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				root := t.TempDir()
				volume, linkPath := root+"/var/backups", root+"/var/backups/lamina"
				requireNoError(t, errors.Join(os.MkdirAll(volume, 0o700), os.Mkdir(root+"/target", 0o700), os.Symlink(root+"/target", linkPath), os.Symlink(volume, root+"/link")))
				s := startStore(t, 1, 0, backup.Options{})
				s.location.Location = linkOnVolume{blob.NewDirectory(vfs.Default, root+testCase.locationPath), linkPath, root + testCase.targetMountPoint, root + "/var"}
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
