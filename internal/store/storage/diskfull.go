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

	"github.com/beacon-ledger/lamina/internal/rpc"
)

const diskFullRetryInterval = 250 * time.Millisecond

var errAbandoned = errors.New("storage stopped while the disk was full")

// retryingFS blocks a write until the disk has space for it, because Pebble
// retries a failed flush in a busy loop and exits on a failed manifest write.
type retryingFS struct {
	vfs.FS
	ctx        context.Context
	onDiskFull func()
	// isAbandoned is set when ctx ends during a wait. Every later change then
	// fails, which leaves the directory as a crash would.
	isAbandoned atomic.Bool
}

func (fs *retryingFS) retryOperation(operation func() error) error {
	for attempt := 0; !fs.isAbandoned.Load(); attempt++ {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if attempt == 0 {
			fs.onDiskFull()
		}
		if !rpc.Sleep(fs.ctx, diskFullRetryInterval) {
			fs.isAbandoned.Store(true)
		}
	}
	return errAbandoned
}

// filterError returns err, or nil if it follows from abandoning the directory.
func (fs *retryingFS) filterError(err error) error {
	if fs.isAbandoned.Load() {
		return nil
	}
	return err
}

func (fs *retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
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

func (fs *retryingFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retryOperation(func() (err error) {
		lock, err = fs.FS.Lock(name)
		return err
	})
	return lock, err
}

func (fs *retryingFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.retryOperation(func() error { return fs.FS.MkdirAll(directory, mode) })
}

func (fs *retryingFS) Rename(oldName, newName string) error {
	return fs.retryOperation(func() error { return fs.FS.Rename(oldName, newName) })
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
	return writtenCount, err
}
