package storage

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// readOnlyFS refuses to create the next remainingFailures table files.
type readOnlyFS struct {
	vfs.FS
	remainingFailures atomic.Int32
}

func (fs *readOnlyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && fs.remainingFailures.Add(-1) >= 0 {
		return nil, syscall.EROFS
	}
	return fs.FS.Create(name, category)
}

// Pebble repeats a failed flush at once, and each failure is logged.
func TestFailedFlushesAreRetriedAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failureCount = 20
		fs := &readOnlyFS{FS: vfs.NewMem()}
		fs.remainingFailures.Store(failureCount)
		config := &Config{Directory: "storage", CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)}
		database, err := openEngine(newRetryingFS(t.Context(), fs, func() {}), config, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		startTime := time.Now()
		if err := errors.Join(database.Set([]byte("key"), nil, pebble.NoSync), database.Flush(), database.Close()); err != nil {
			t.Fatal(err)
		}
		if elapsed := time.Since(startTime); elapsed < failureCount*diskFullRetryInterval {
			t.Fatalf("%d failed flushes took %v, expected a delay of %v after each", failureCount, elapsed, diskFullRetryInterval)
		}
	})
}
