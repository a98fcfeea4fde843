package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// markerLocation keeps a delete marker for each data file, as a versioned bucket does.
type markerLocation struct {
	blob.Location
	mutex sync.Mutex
	// round counts the test's expiries, and deletionRounds has its value at the deletion of each name.
	round          int
	deletionRounds map[string]int
	// maxMarkerAge is that of the oldest marker which a listing with an upper bound has scanned, in rounds.
	maxMarkerAge int
}

func (l *markerLocation) Delete(ctx context.Context, name string) error {
	l.mutex.Lock()
	l.deletionRounds[name] = l.round
	l.mutex.Unlock()
	return l.Location.Delete(ctx, name)
}

func (l *markerLocation) ListRange(ctx context.Context, prefix, after, before string) ([]blob.File, error) {
	l.mutex.Lock()
	for name, deletionRound := range l.deletionRounds {
		if strings.HasPrefix(name, prefix) && after < name && name < before {
			l.maxMarkerAge = max(l.maxMarkerAge, l.round-deletionRound)
		}
	}
	l.mutex.Unlock()
	return l.Location.ListRange(ctx, prefix, after, before)
}

// expireSnapshot requests a snapshot, and returns the earlier data files once expiry has deleted all of them.
func (s *system) expireSnapshot(label string) fileSet {
	s.t.Helper()
	s.waitForHealth(noProblems)
	s.putItems("accounts", 2, label)
	time.Sleep(2 * time.Second)
	synctest.Wait()
	oldFiles := readFiles(s.t, s.location, "ranges/")
	maps.Copy(oldFiles, readFiles(s.t, s.location, "logs/"))
	s.requestSnapshot()
	s.waitUntil("the earlier files have expired", func() bool {
		return !slices.ContainsFunc(s.listFiles(""), func(file blob.File) bool { return oldFiles[file.Name] != "" })
	})
	time.Sleep(time.Second)
	return oldFiles
}

func TestExpiryScansTheDeleteMarkersOfOneEarlierExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{Retention: 10 * time.Second})
		location := &markerLocation{Location: s.location.Location, deletionRounds: map[string]int{}}
		s.location.Location = location
		s.startAPINode()
		s.createTable("accounts")
		for round := range 4 {
			location.mutex.Lock()
			location.round = round
			location.mutex.Unlock()
			s.expireSnapshot(fmt.Sprint(round))
			s.killAPINode() // The next coordinator must know the position too.
			s.startAPINode()
			time.Sleep(10 * time.Second)
		}
		location.mutex.Lock()
		defer location.mutex.Unlock()
		if location.maxMarkerAge > 1 {
			t.Errorf("a listing has scanned a delete marker of %d expiries ago, expected at most 1", location.maxMarkerAge)
		}
	})
}

// A copy to a new location that overlaps an expiry has a snapshot's data files without its document.
// So has a location in which a paused node's write takes effect after the expiry.
func TestExpiryDeletesFilesThatAppearAfterTheirExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{Retention: 10 * time.Second})
		s.createTable("accounts")
		s.expireSnapshot("first")
		s.expireSnapshot("second").writeTo(t, s.location)
		s.expireSnapshot("third")
	})
}
