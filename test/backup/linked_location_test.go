package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// linkedLocation is a symbolic link to the volume /large. While isUnmounted is set, it is empty and on laterMountPoint.
type linkedLocation struct {
	*mountPoint
	laterMountPoint string
}

func (l linkedLocation) FindMountPoint(context.Context) (string, error) {
	if l.isUnmounted.Load() {
		return l.laterMountPoint, nil
	}
	return "/large", nil
}

func TestChainStartsBehindAChangedLinkButNotWhereTheLinkHasGone(t *testing.T) {
	for laterMountPoint, expectsChain := range map[string]bool{"/var": false, "/other": true, "/large/inner": true, "/var/backups/lamina": true} {
		t.Run(laterMountPoint, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{})
				mount := mountLocation(s.location, blob.NewDirectory(vfs.NewMem(), "/var/backups/lamina"))
				s.location.Location = linkedLocation{mount, laterMountPoint}
				s.startAPINode()
				s.waitForHealth(noProblems)
				mount.isUnmounted.Store(true)
				time.Sleep(time.Minute)
				if hasChain := len(readFiles(t, mount.local, "")) > 0; hasChain != expectsChain {
					t.Errorf("hasChain is %v, expected %v", hasChain, expectsChain)
				}
			})
		})
	}
}
