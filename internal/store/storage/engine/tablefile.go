package engine

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableWriteBytes = 256 << 10

// tableBufferingFS writes table files in large, aligned pieces. Pebble writes each
// block by itself, and the kernel then allocates its cache page by page.
type tableBufferingFS struct{ vfs.FS }

func (fs tableBufferingFS) Unwrap() vfs.FS { return fs.FS }

func (fs tableBufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &bufferedFile{file, bufio.NewWriterSize(file, tableWriteBytes)}, nil
}

// bufferedFile is an append-only file that is read only after it is closed.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

// SyncTo never reports a full sync, because it leaves the buffer unwritten.
func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}
