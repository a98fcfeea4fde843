package storage

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/storage/lsm"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	diskFullRetryInterval = 250 * time.Millisecond
	// Compactions leave 1 / headroomDivisor of the disk, up to maxHeadroomBytes, for
	// the flushes and log writes without which nothing can be trimmed.
	headroomDivisor  = 40
	maxHeadroomBytes = 512 << 20
)

var errNoCompactionSpace = errors.New("the disk has too little free space for a compaction")

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryingFS blocks a write until the disk has space for it or ctx ends. A
// compaction's output fails instead, so that its space is freed.
type retryingFS struct {
	vfs.FS
	ctx        context.Context
	onDiskFull func()
}

func newRetryingFS(ctx context.Context, fs vfs.FS, onDiskFull func()) *retryingFS {
	return &retryingFS{FS: fs, ctx: ctx, onDiskFull: onDiskFull}
}

func (fs *retryingFS) retryOperation(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if isDiskFull(err) && attempt == 0 {
			fs.onDiskFull()
		}
		if !isDiskFull(err) || !wait.Sleep(fs.ctx, diskFullRetryInterval) {
			return err
		}
	}
}

func (fs *retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == lsm.CompactionCategory {
		usage, err := fs.GetDiskUsage(fs.PathDir(name))
		if err == nil && usage.AvailBytes < min(usage.TotalBytes/headroomDivisor, maxHeadroomBytes) {
			return nil, errNoCompactionSpace
		}
		return fs.FS.Create(name, category)
	}
	file := &retryingFile{fs: fs}
	err := fs.retryOperation(func() (err error) {
		file.File, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs *retryingFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.retryOperation(func() error { return fs.FS.MkdirAll(directory, mode) })
}

func (fs *retryingFS) Rename(oldName, newName string) error {
	return fs.retryOperation(func() error { return fs.FS.Rename(oldName, newName) })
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
	return writtenCount, err
}
