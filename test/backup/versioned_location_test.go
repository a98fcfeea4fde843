package backup

import (
	"context"
	"fmt"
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
	mutex         sync.Mutex
	deletionTimes map[string]time.Time
	// maxMarkerAge is that of the oldest marker which a listing with an upper bound has scanned.
	maxMarkerAge time.Duration
}

func (l *markerLocation) Delete(ctx context.Context, name string) error {
	l.mutex.Lock()
	l.deletionTimes[name] = time.Now()
	l.mutex.Unlock()
	return l.Location.Delete(ctx, name)
}

func (l *markerLocation) ListRange(ctx context.Context, prefix, after, before string) ([]blob.File, error) {
	l.mutex.Lock()
	for name, deletionTime := range l.deletionTimes {
		if strings.HasPrefix(name, prefix) && after < name && name < before {
			l.maxMarkerAge = max(l.maxMarkerAge, time.Since(deletionTime))
		}
	}
	l.mutex.Unlock()
	return l.Location.ListRange(ctx, prefix, after, before)
}

func TestExpiryScansNoDeleteMarkerOfAnEarlierExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{Retention: 10 * time.Second})
		location := &markerLocation{Location: s.location.Location, deletionTimes: map[string]time.Time{}}
		s.location.Location = location
		s.startAPINode()
		s.createTable("accounts")
		for round := range 3 {
			s.waitForHealth(noProblems)
			s.putItems("accounts", 2, fmt.Sprint(round))
			time.Sleep(2 * time.Second)
			oldFiles := append(s.listFiles("ranges/"), s.listFiles("logs/")...)
			s.requestSnapshot()
			s.waitUntil("the earlier files have expired", func() bool {
				for _, file := range oldFiles {
					if len(s.listFiles(file.Name)) > 0 {
						return false
					}
				}
				return true
			})
			time.Sleep(time.Second)
			s.killAPINode() // The next coordinator must know the position too.
			s.startAPINode()
			time.Sleep(10 * time.Second)
		}
		location.mutex.Lock()
		defer location.mutex.Unlock()
		if location.maxMarkerAge > 5*time.Second {
			t.Errorf("a listing has scanned a delete marker of %v ago, expected none of an earlier expiry", location.maxMarkerAge)
		}
	})
}
