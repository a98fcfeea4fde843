package protocol

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// unmountedLocation lists no files after its first listing, until remountTime.
type unmountedLocation struct {
	blob.Location
	remountTime time.Time
	listCount   atomic.Int64
}

func (l *unmountedLocation) List(ctx context.Context, prefix string) ([]blob.File, error) {
	if l.listCount.Add(1) > 1 && time.Now().Before(l.remountTime) {
		return nil, nil
	}
	return l.Location.List(ctx, prefix)
}

func TestImportOutlastsOnlyAShortUnmountDuringItsListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.writeFile("in.csv", formatLedger("a", 3))
		location := &unmountedLocation{Location: f.bucket.Location, remountTime: time.Now().Add(8 * time.Minute)}
		f.bucket.Location = location
		f.startNode(f.store)
		f.requireFailed(f.startImport(formatImport("ledger", "in")), "SourceUnavailable", "has no file")
		f.requireFailed(f.startImport(formatImport("ledger", "absent")), "InvalidSourceError", "has no file")

		location.listCount.Store(0)
		f.requireCompleted(f.startImport(formatImport("ledger", "in")), 3, 3)
	})
}
