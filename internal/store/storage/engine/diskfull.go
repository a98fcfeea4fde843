package engine

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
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

var errNoCompactionSpace = errors.New("the disk has too little free space for a compaction")

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryingFS hides from Pebble the errors that it cannot handle: it retries a failed
// flush in a busy loop, exits on a failed manifest write, and panics on a failed sync of
// its directory. A write blocks until the disk has space for it. After the other errors
// the directory is abandoned: nothing changes it any more, so it is left as by a crash.
type retryingFS struct {
	vfs.FS
	// ctx ends the wait for space, which abandons the directory.
	ctx        context.Context
	onDiskFull func()
	onFailure  func(error)
	// usable ends when the directory is abandoned, with the cause.
	usable    context.Context
	endUsable context.CancelCauseFunc
	// While isOpening is set, any failed write abandons the directory, and later ones
	// are discarded without an error, because pebble.Open retries them forever.
	isOpening             atomic.Bool
	compactionFailureTime atomic.Pointer[time.Time]
}

func newRetryingFS(ctx context.Context, fs vfs.FS, onDiskFull func(), onFailure func(error)) *retryingFS {
	usable, endUsable := context.WithCancelCause(context.Background())
	return &retryingFS{FS: fs, ctx: ctx, onDiskFull: onDiskFull, onFailure: onFailure, usable: usable, endUsable: endUsable}
}

func (fs *retryingFS) isAbandoned() bool { return fs.usable.Err() != nil }

// getAbandonCause returns nil unless the directory is abandoned.
func (fs *retryingFS) getAbandonCause() error { return context.Cause(fs.usable) }

// abandonDirectory reports cause as a failure of the database. Open returns its own failures.
func (fs *retryingFS) abandonDirectory(cause error) {
	fs.endUsable(cause)
	if !fs.isOpening.Load() {
		fs.onFailure(cause)
	}
}

func (fs *retryingFS) hasFailedCompactionWithin(duration time.Duration) bool {
	failureTime := fs.compactionFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < duration
}

func (fs *retryingFS) retryOperation(operation func() error) error {
	for attempt := 0; !fs.isAbandoned(); attempt++ {
		err := operation()
		if !isDiskFull(err) {
			return fs.filterOpeningError(err)
		}
		if attempt == 0 {
			fs.onDiskFull()
		}
		// pebble.Open holds its mutex, so it is repeated instead of delayed.
		if fs.isOpening.Load() || !wait.Sleep(fs.ctx, diskFullRetryInterval) {
			fs.endUsable(err)
		}
	}
	return fs.filterOpeningError(fs.getAbandonCause())
}

// filterOpeningError returns the result of a write as Pebble may see it.
func (fs *retryingFS) filterOpeningError(err error) error {
	if err == nil || isMissingFile(err) || !fs.isOpening.Load() {
		return err
	}
	fs.endUsable(err)
	return nil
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

func (fs *retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && fs.hasFailedCompactionWithin(compactionRetryDelay) && !wait.Sleep(fs.ctx, compactionRetryDelay) {
		fs.endUsable(errNoCompactionSpace)
	}
	file := &retryingFile{fs: fs, isManifest: isManifest(fs.PathBase(name))}
	err := fs.retryOperation(func() error {
		created, err := fs.FS.Create(name, category)
		if err == nil {
			file.File = created
		}
		return err
	})
	if file.filterError(err) != nil {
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
	if fileNumber := parseManifestName(fs.PathBase(name)); fileNumber != 0 {
		watermarkPath := fs.PathJoin(fs.PathDir(name), manifestWatermarkFile)
		return &manifestFile{retryingFile: file, watermarkPath: watermarkPath, written: manifestWatermark{FileNumber: fileNumber}}, nil
	}
	return file, nil
}

func (fs *retryingFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retryOperation(func() (err error) {
		lock, err = fs.FS.Lock(name)
		return err
	})
	if lock == nil && err == nil {
		return nil, fs.getAbandonCause()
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

// List counts as a write during pebble.Open, which leaks a goroutine if its last List fails.
func (fs *retryingFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	return names, fs.filterOpeningError(err)
}

func (fs *retryingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedDirectory{directory, fs}, nil
}

// guardedDirectory abandons the directory instead of returning the error of a sync.
type guardedDirectory struct {
	vfs.File
	fs *retryingFS
}

func (d *guardedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.fs.abandonDirectory(err)
	}
	return nil
}

// retryingFile does not retry Sync: a failed sync may have dropped the dirty pages.
type retryingFile struct {
	vfs.File
	fs         *retryingFS
	isManifest bool
}

// isManifest includes the marker files, which name the current manifest.
func isManifest(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, "marker.")
}

// filterError hides the errors of a manifest, after which Pebble's state in memory would be
// half changed. Pebble then continues in memory only, until the database is closed.
func (f *retryingFile) filterError(err error) error {
	if err == nil || !f.isManifest {
		return f.fs.filterOpeningError(err)
	}
	f.fs.abandonDirectory(err)
	return nil
}

func (f *retryingFile) Sync() error     { return f.filterError(f.File.Sync()) }
func (f *retryingFile) SyncData() error { return f.filterError(f.File.SyncData()) }

func (f *retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryOperation(func() error {
		byteCount, err := f.File.Write(data[writtenCount:])
		writtenCount += byteCount
		return err
	})
	if f.filterError(err) == nil {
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
	f.uncheckedBytes += len(data)
	if f.uncheckedBytes >= spaceProbeBytes {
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
