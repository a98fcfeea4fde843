package storage

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	diskFullRetryInterval = 250 * time.Millisecond
	closingRetryInterval  = 10 * time.Millisecond
	spaceProbeBytes       = 256 << 10

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// Compactions leave 1 / headroomDivisor of the disk, up to maxHeadroomBytes, for
	// the flushes and log writes without which nothing can be trimmed.
	headroomDivisor      = 40
	maxHeadroomBytes     = 512 << 20
	compactionRetryDelay = 5 * time.Second
)

var (
	errAbandoned         = errors.New("storage stopped while the disk was full")
	errNoCompactionSpace = errors.New("the disk has too little free space for a compaction")
)

// retryingFS blocks a write until the disk has space for it, because Pebble
// retries a failed flush in a busy loop and exits on a failed manifest write.
type retryingFS struct {
	vfs.FS
	ctx        context.Context
	onDiskFull func()
	// usable ends when ctx ends during a wait, or by abandonDirectory. Every later
	// change then fails, which leaves the directory as a crash would.
	usable           context.Context
	abandonDirectory context.CancelFunc
	// While isOpening is set, such changes are discarded without an error, because
	// pebble.Open retries a failed write forever.
	isOpening             atomic.Bool
	compactionFailureTime atomic.Pointer[time.Time]
}

func newRetryingFS(ctx context.Context, fs vfs.FS, onDiskFull func()) *retryingFS {
	usable, abandonDirectory := context.WithCancel(context.Background())
	return &retryingFS{FS: fs, ctx: ctx, onDiskFull: onDiskFull, usable: usable, abandonDirectory: abandonDirectory}
}

func (fs *retryingFS) isAbandoned() bool { return fs.usable.Err() != nil }

func (fs *retryingFS) hasFailedCompactionWithin(duration time.Duration) bool {
	failureTime := fs.compactionFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < duration
}

func (fs *retryingFS) retryOperation(operation func() error) error {
	for attempt := 0; !fs.isAbandoned(); attempt++ {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if attempt == 0 {
			fs.onDiskFull()
		}
		// pebble.Open holds its mutex, so it is repeated instead of delayed.
		if fs.isOpening.Load() || !wait.Sleep(fs.ctx, diskFullRetryInterval) {
			fs.abandonDirectory()
		}
	}
	if fs.isOpening.Load() {
		return nil
	}
	return errAbandoned
}

// waitForSpace returns once directory exists and has room for a small file.
func (fs *retryingFS) waitForSpace(directory string) error {
	if err := fs.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	path := fs.PathJoin(directory, "storage-space-probe")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, spaceProbeBytes))
	return errors.Join(err, file.Close(), fs.FS.Remove(path))
}

// filterError returns err, or nil if it follows from abandoning the directory.
func (fs *retryingFS) filterError(err error) error {
	if fs.isAbandoned() {
		return nil
	}
	return err
}

func (fs *retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && fs.hasFailedCompactionWithin(compactionRetryDelay) && !wait.Sleep(fs.ctx, compactionRetryDelay) {
		fs.abandonDirectory()
	}
	file := &retryingFile{fs: fs}
	err := fs.retryOperation(func() error {
		created, err := fs.FS.Create(name, category)
		if err == nil {
			file.File = created
		}
		return err
	})
	if err != nil {
		// Pebble repeats a compaction at once, also on a read-only file system.
		if !wait.Sleep(fs.ctx, diskFullRetryInterval) && category == compactionCategory {
			time.Sleep(closingRetryInterval)
		}
		return nil, err
	}
	if file.File == nil { // discarded
		return vfs.NewMem().Create("discarded", category)
	}
	if category == compactionCategory {
		return &compactionFile{File: file.File, fs: fs, directory: fs.PathDir(name)}, nil
	}
	return file, nil
}

func (fs *retryingFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retryOperation(func() (err error) {
		lock, err = fs.FS.Lock(name)
		return err
	})
	if lock == nil && err == nil {
		return nil, errAbandoned
	}
	return lock, err
}

func (fs *retryingFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.retryOperation(func() error { return fs.FS.MkdirAll(directory, mode) })
}

func (fs *retryingFS) Rename(oldName, newName string) error {
	return fs.retryOperation(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *retryingFS) Link(oldName, newName string) error {
	return fs.retryOperation(func() error { return fs.FS.Link(oldName, newName) })
}

func (fs *retryingFS) Remove(name string) error {
	return fs.retryOperation(func() error { return fs.FS.Remove(name) })
}

// retryingFile does not retry Sync: a failed sync may have dropped the dirty pages.
type retryingFile struct {
	vfs.File
	fs *retryingFS
}

func (f *retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryOperation(func() error {
		byteCount, err := f.File.Write(data[writtenCount:])
		writtenCount += byteCount
		return err
	})
	if err == nil {
		return len(data), nil
	}
	return writtenCount, err
}

// compactionFile fails instead of waiting for space, so that Pebble deletes the
// compaction's partial output.
type compactionFile struct {
	vfs.File
	fs             *retryingFS
	directory      string
	uncheckedBytes int
}

func (f *compactionFile) Write(data []byte) (writtenCount int, err error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= spaceProbeBytes {
		f.uncheckedBytes, err = 0, f.checkHeadroom()
	}
	if err == nil {
		writtenCount, err = f.File.Write(data)
	}
	if err != nil {
		f.fs.compactionFailureTime.Store(new(time.Now()))
	}
	return writtenCount, err
}

func (f *compactionFile) checkHeadroom() error {
	usage, err := f.fs.GetDiskUsage(f.directory)
	if err == nil && usage.AvailBytes < min(usage.TotalBytes/headroomDivisor, maxHeadroomBytes) {
		return errNoCompactionSpace
	}
	return nil
}
