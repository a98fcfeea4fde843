package backup

import (
	"context"
	"errors"
	"io"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/wire"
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

// startWithUnreadableCheckpoint returns a system whose second chain is running. The checkpoint of the first returns EIO.
func startWithUnreadableCheckpoint(t *testing.T, options backup.Options) (s *system, location *unreadableLocation, firstChainID string) {
	s = startStore(t, 1, 0, options)
	location = &unreadableLocation{Location: s.location.Location}
	s.location.Location = location
	s.startAPINode()
	s.createTable("accounts")
	s.waitForHealth(noProblems)
	firstChainID = s.getStatus().Chain.ID
	s.killAPINode()
	time.Sleep(wire.MaxHoldAge + time.Minute)
	location.pattern.Store(regexp.MustCompile("^checkpoints/" + firstChainID))
	s.startAPINode()
	s.waitUntil("the second chain has a snapshot", func() bool { return s.getStatus().Chain.ID != firstChainID && s.getStatus().Chain.FirstTime != 0 })
	return s, location, firstChainID
}

func TestUnreadableCheckpointStopsNoExpiryOfAnotherChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, _ := startWithUnreadableCheckpoint(t, backup.Options{Retention: time.Minute})
		prefix := "snapshots/" + s.getStatus().Chain.ID + "/"
		firstName := s.listFiles(prefix)[0].Name
		s.putItems("accounts", 3, "a")
		time.Sleep(3 * time.Second)
		s.requestSnapshot()
		s.waitUntil("the first snapshot has expired", func() bool { return s.listFiles(prefix)[0].Name != firstName })
	})
}

func TestUnreadableCheckpointStopsNoOfflineRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, location, firstChainID := startWithUnreadableCheckpoint(t, backup.Options{})
		s.saveItems(3, "a")
		time.Sleep(3 * time.Second)
		s.killAPINode()
		if itemCount := s.countPlannedItems(s.planRestore(restore.Selection{})); itemCount != 3 {
			t.Errorf("the latest state has %d items, expected 3", itemCount)
		}
		if listing := s.listBackups(); len(listing.Windows) != 2 || len(listing.Problems) != 1 {
			t.Errorf("the listing is %+v, expected 2 windows and the checkpoint's problem", listing)
		}
		location.pattern.Store(regexp.MustCompile("^(checkpoints|clocks)/" + firstChainID))
		if _, err := s.tryPlan(restore.Selection{}); !errors.Is(err, syscall.EIO) {
			t.Errorf("without any record of the clock the error is %v, expected EIO", err)
		}
	})
}
