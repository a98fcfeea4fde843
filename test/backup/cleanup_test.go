package backup

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// hookedLocation fails a write if beforeWrite does, and otherwise completes it even after its context has ended.
type hookedLocation struct {
	blob.Location
	beforeWrite func(name string) error
}

func (l hookedLocation) Write(ctx context.Context, name string, content []byte) error {
	if err := l.beforeWrite(name); err != nil {
		return err
	}
	return l.Location.Write(context.WithoutCancel(ctx), name, content)
}

func (l hookedLocation) Replace(ctx context.Context, name string, content []byte) error {
	return l.Write(ctx, name, content)
}

func TestExpiryEmptiesAFullLocationOfWholeAndPartialFiles(t *testing.T) {
	for _, becomesFull := range []bool{false, true} {
		t.Run(fmt.Sprint("full ", becomesFull), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, fs := startStore(t, 1, 0, backup.Options{IsOnDemand: true, Retention: time.Minute}), vfs.NewMem()
				var isFull atomic.Bool
				s.location.Location = hookedLocation{initializeLocation(t, blob.NewDirectory(fs, "/backup")), func(string) error {
					if isFull.Load() {
						return syscall.ENOSPC
					}
					return nil
				}}
				s.startAPINode()
				s.createTable("accounts")
				s.setRecovery("accounts", true)
				s.saveItems(3, "a")
				s.setRecovery("accounts", false)
				time.Sleep(5 * time.Second)
				s.killAPINode()
				for _, file := range s.listFiles("") {
					fileSet{file.Name + ".1.lamina-tmp": "x"}.writeTo(t, s.location)
				}
				isFull.Store(becomesFull)
				s.options.IsOnDemand = !becomesFull
				s.startAPINode()
				time.Sleep(150 * time.Second)
				if files := s.listFiles(""); len(files) > 0 || strings.Contains(fs.String(), "lamina-tmp") {
					t.Errorf("after the retention the location has:\n%s", fs)
				}
			})
		})
	}
}

// The longer write ends after the deletion that follows the cancellation by a minute.
func TestCancelledBackupLeavesNoLateFile(t *testing.T) {
	for _, writeDuration := range []time.Duration{10 * time.Second, 100 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := startStore(t, 1, 0, backup.Options{})
			var isWriting atomic.Bool
			s.location.Location = hookedLocation{s.location.Location, func(name string) error {
				if strings.HasPrefix(name, "tables/") {
					isWriting.Store(true)
					time.Sleep(writeDuration)
				}
				return nil
			}}
			s.startAPINode()
			s.createTable("accounts")
			s.putItems("accounts", 3, "a")
			arn := s.createBackup()
			s.waitUntil("a file is being written", isWriting.Load)
			s.call("DeleteBackup", `{"BackupArn":%q}`, arn)
			time.Sleep(writeDuration + time.Minute)
			if files := s.listFiles("tables/"); len(files) > 0 {
				t.Errorf("after a write of %v, the cancelled backup has left %v", writeDuration, files)
			}
		})
	}
}

// slowSnapshotListing delays one listing of snapshots, for as long as an audit of a large backup can take.
type slowSnapshotListing struct {
	blob.Location
	isSlow *atomic.Bool
}

func (l slowSnapshotListing) List(ctx context.Context, prefix string) ([]blob.File, error) {
	if strings.HasPrefix(prefix, "snapshots/") && l.isSlow.Swap(false) {
		wait.Sleep(ctx, wire.MaxHoldAge+time.Minute)
	}
	return l.Location.List(ctx, prefix)
}

func TestBackupResumesDuringTheExpiryOfAFullLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		var isFull, isSlow, wasRefused atomic.Bool
		s.location.Location = slowSnapshotListing{hookedLocation{s.location.Location, func(string) error {
			if !isFull.Load() {
				return nil
			}
			if !wasRefused.Swap(true) {
				isSlow.Store(true)
			}
			return syscall.ENOSPC
		}}, &isSlow}
		s.startAPINode()
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		time.Sleep(3 * time.Second)
		isFull.Store(true)
		itemCounts := s.saveEachSecond(10)
		if !wasRefused.Load() || isSlow.Load() {
			t.Fatal("no expiry has started")
		}
		isFull.Store(false)
		time.Sleep(10 * time.Second)
		s.requireItemCounts(itemCounts)
	})
}
