package backup

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// These chains of another cluster sort before and after those of a test.
const (
	foreignOwnerID      = "0123456789abcdef"
	earlierForeignChain = "0000000000000000-00000000-" + foreignOwnerID
	laterForeignChain   = "7000000000000000-00000000-" + foreignOwnerID
)

// deniedFS refuses to list the directories of foreignOwnerID while isDenied is set.
type deniedFS struct {
	vfs.FS
	isDenied atomic.Bool
}

func (f *deniedFS) List(name string) ([]string, error) {
	if f.isDenied.Load() && strings.Contains(name, foreignOwnerID) {
		return nil, os.ErrPermission
	}
	return f.FS.List(name)
}

func newSharedLocation(t *testing.T) (*deniedFS, blob.Location) {
	fs := &deniedFS{FS: vfs.NewMem()}
	location := initializeLocation(t, blob.NewDirectory(fs, "/backup"))
	for _, chainID := range []string{earlierForeignChain, laterForeignChain} {
		fileSet{"snapshots/" + chainID + "/file": "", "logs/" + chainID + "/file": ""}.writeTo(t, location)
	}
	return fs, location
}

func TestUnreadableDirectoryOfAnotherClusterStopsNoBackup(t *testing.T) {
	for name, isDeniedAtStart := range map[string]bool{"new chain": true, "new coordinator": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{})
				fs, location := newSharedLocation(t)
				s.location.Location = location
				fs.isDenied.Store(isDeniedAtStart)
				s.startAPINode()
				s.createTable("accounts")
				s.waitForHealth(noProblems)
				s.setRecovery("accounts", true)
				s.killAPINode()
				fs.isDenied.Store(true)
				s.startAPINode()
				time.Sleep(10 * time.Second)
				second, items := s.saveItems(3, "a")
				s.waitUntil("the backup has the items", func() bool { return s.getStatus().Chain.LatestTime >= second })
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
				s.requireItems("copy", items)
			})
		})
	}
}

func TestLaterChainIsFoundBesideUnreadableDirectories(t *testing.T) {
	const source = "aaaaaaaaaaaaaaaa"
	for _, version := range []string{"6000000000000000", "7100000000000000"} {
		fs, location := newSharedLocation(t)
		fileSet{"snapshots/" + version + "-00000000-" + source + "/file": ""}.writeTo(t, location)
		fs.isDenied.Store(true)
		chain := archive.Chain{ID: "0000000000000001-00000000-" + source, Source: source}
		if hasLaterChain, err := archive.HasLaterChain(t.Context(), location, chain); !hasLaterChain || err != nil {
			t.Errorf("for version %s HasLaterChain returned %v and the error %v, expected true", version, hasLaterChain, err)
		}
		if _, err := archive.HasLaterChain(t.Context(), location, archive.Chain{ID: earlierForeignChain, Source: foreignOwnerID}); err == nil {
			t.Error("HasLaterChain ignored an unreadable directory of its own source")
		}
	}
}
