package backup

import (
	"context"
	"io"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// unreadableLocation returns EIO for each file and listing whose name matches pattern.
type unreadableLocation struct {
	blob.Location
	pattern atomic.Pointer[regexp.Regexp]
}

func (l *unreadableLocation) isUnreadable(name string) bool {
	pattern := l.pattern.Load()
	return pattern != nil && pattern.MatchString(name)
}

func (l *unreadableLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if l.isUnreadable(name) {
		return nil, syscall.EIO
	}
	return l.Location.Open(ctx, name, offset, length)
}

func (l *unreadableLocation) ListRange(ctx context.Context, directory, after, before string) ([]blob.File, error) {
	if l.isUnreadable(directory) {
		return nil, syscall.EIO
	}
	return l.Location.ListRange(ctx, directory, after, before)
}

func TestUnreadableFileOfAClosedChainStopsNoBackup(t *testing.T) {
	for _, directories := range []string{"checkpoints", "checkpoints|clocks", "logs"} {
		t.Run(directories, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
				location := &unreadableLocation{Location: s.location.Location}
				s.location.Location = location
				s.startAPINode()
				s.createTable("accounts")
				s.setRecovery("accounts", true)
				s.saveItems(3, "a")
				oldChain := s.getStatus().Chain
				s.setRecovery("accounts", false)
				s.waitUntil("the chain has ended", func() bool { return s.getStatus().Chain == nil })

				location.pattern.Store(regexp.MustCompile("^(" + directories + ")/" + oldChain.ID))
				s.call("UpdateContinuousBackups", `{"TableName":"accounts","PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":true}}`)
				time.Sleep(20 * time.Second)
				if status := s.getStatus(); status.Chain == nil || status.Source != oldChain.Source {
					t.Fatalf("the state is %+v, expected a chain of the source %s", status.State, oldChain.Source)
				}
				second, items := s.saveItems(5, "b")
				s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "copy", second)
				s.requireItems("copy", items)
			})
		})
	}
}
