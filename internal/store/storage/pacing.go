package storage

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// A compaction pauses for compactionPauseFactor times its working time,
	// unless level 0 has unpacedSublevelCount sublevels.
	compactionPauseFactor = 3
	maxCompactionPause    = 20 * time.Millisecond
	unpacedSublevelCount  = 11
)

// pacingFS spreads a compaction's CPU and disk use over time. Nodes with equal
// load compact at the same time, so a read cannot avoid it on another replica.
type pacingFS struct {
	vfs.FS
	ctx       context.Context
	isUnpaced *atomic.Bool
}

func (fs pacingFS) Unwrap() vfs.FS { return fs.FS }

func (fs pacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &pacedFile{file, fs, time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	fs         pacingFS
	resumeTime time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if workTime := time.Since(f.resumeTime); workTime > 0 && !f.fs.isUnpaced.Load() {
		wait.Sleep(f.fs.ctx, min(compactionPauseFactor*workTime, maxCompactionPause))
	}
	f.resumeTime = time.Now()
	return f.File.Write(data)
}
