package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

// temporarySuffix ends the name of a file that is being written.
const temporarySuffix = ".lamina-tmp"

type directory struct {
	fs      vfs.FS
	root    string
	limiter *callLimiter
}

// NewDirectory returns the files under root, which the first write creates.
func NewDirectory(fs vfs.FS, root string) Location {
	return &directory{fs, root, newCallLimiter(root, procfs.GetMounts)}
}

func (d *directory) String() string { return d.root }

// useFile calls use, which moves byteCount bytes, with the path of a valid name, and describes its error.
func (d *directory) useFile(ctx context.Context, name string, byteCount int, use func(filePath string) error) error {
	if err := CheckName(name); err != nil {
		return err
	}
	_, err := callFileSystem(ctx, d, byteCount, func() (struct{}, error) { return struct{}{}, use(d.fs.PathJoin(d.root, name)) })
	return describeError(d, name, err)
}

func isAbsent(err error) bool {
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func (d *directory) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if length <= 0 {
		length = math.MaxInt64 - offset
	}
	if err := CheckName(name); err != nil {
		return nil, err
	}
	file, err := callFileSystem(ctx, d, 0, func() (vfs.File, error) { return d.fs.Open(d.fs.PathJoin(d.root, name)) })
	if isAbsent(err) {
		err = ErrNotFound
	}
	if err != nil {
		return nil, describeError(d, name, err)
	}
	limited := &stallLimitedFile{ctx: ctx, directory: d, file: file}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(limited, offset, length), limited}, nil
}

func (d *directory) CheckExists(ctx context.Context, name string) error {
	return d.useFile(ctx, name, 0, func(filePath string) error {
		_, err := d.fs.Stat(filePath)
		if isAbsent(err) {
			return ErrNotFound
		}
		return err
	})
}

func (d *directory) Write(ctx context.Context, name string, content []byte) error {
	if err := d.useFile(ctx, name, 0, func(filePath string) error { return durable.MakeDirectory(d.fs, d.fs.PathDir(filePath)) }); err != nil {
		return err
	}
	return d.Replace(ctx, name, content)
}

func (d *directory) Replace(ctx context.Context, name string, content []byte) error {
	return d.useFile(ctx, name, len(content), func(filePath string) error {
		d.limiter.setPath(resolveLinks(d.root)) // It may block, so NewDirectory cannot call it.
		// Several nodes may write one name at the same time.
		return durable.WriteFileVia(d.fs, filePath, fmt.Sprintf("%s.%x%s", filePath, rand.Uint64(), temporarySuffix), content)
	})
}

// Delete also removes the parent directories that it leaves empty, but for the top one,
// which concurrent writes share. In a bucket it removes none: callers choose the names,
// so any parent may be the operator's, such as a mount point.
func (d *directory) Delete(ctx context.Context, name string) error {
	return d.useFile(ctx, name, 0, func(filePath string) error {
		err := d.fs.Remove(filePath)
		if isAbsent(err) {
			return nil
		}
		if _, isBucket := d.fs.(confinedFS); isBucket {
			return err
		}
		for parent, parentError := path.Dir(name), err; parentError == nil && strings.Contains(parent, "/"); parent = path.Dir(parent) {
			parentPath := d.fs.PathJoin(d.root, parent)
			if _, err := os.Readlink(parentPath); err == nil {
				break // Remove would delete the operator's link, whatever its target holds.
			}
			parentError = d.fs.Remove(parentPath)
		}
		return err
	})
}

func (d *directory) List(ctx context.Context, prefix string) ([]File, error) {
	return d.ListRange(ctx, prefix, "", "")
}

func (d *directory) ListRange(ctx context.Context, prefix, after, before string) ([]File, error) {
	return d.listFiles(ctx, prefix, after, before, completeFiles)
}

// ListWithEmptyDirectories is List, but for a directory it also returns each
// subdirectory that has no entry, as a File whose name ends with a slash.
func ListWithEmptyDirectories(ctx context.Context, location Location, prefix string) ([]File, error) {
	if d, isDirectory := location.(*directory); isDirectory {
		return d.listFiles(ctx, prefix, "", "", completeFilesAndEmptyDirectories)
	}
	return location.List(ctx, prefix)
}

func (d *directory) DeletePartial(ctx context.Context, prefix, before string) error {
	files, err := d.listFiles(ctx, prefix, "", before, temporaryFiles)
	for i := 0; i < len(files) && err == nil; i++ {
		err = d.Delete(ctx, files[i].Name)
	}
	return err
}

// entryFilter selects what a listing returns.
type entryFilter uint8

const (
	completeFiles entryFilter = iota
	completeFilesAndEmptyDirectories
	temporaryFiles
)

// listFiles is ListRange for the entries that filter selects.
func (d *directory) listFiles(ctx context.Context, prefix, after, before string, filter entryFilter) ([]File, error) {
	if err := CheckPrefix(prefix); err != nil {
		return nil, err
	}
	parent, _ := path.Split(prefix)
	files, err := d.appendFiles(ctx, nil, parent, prefix, after, before, filter)
	sortFiles(files)
	return files, describeError(d, prefix+"*", err)
}

// appendFiles appends ListRange's files under parent, which is empty or ends with a slash.
func (d *directory) appendFiles(ctx context.Context, files []File, parent, prefix, after, before string, filter entryFilter) ([]File, error) {
	baseNames, err := callFileSystem(ctx, d, 0, func() ([]string, error) { return d.fs.List(d.fs.PathJoin(d.root, parent)) })
	if isAbsent(err) {
		return files, nil
	}
	if err != nil {
		return nil, err
	}
	if len(baseNames) == 0 && filter == completeFilesAndEmptyDirectories && len(parent) > len(prefix) {
		return append(files, File{Name: parent}), nil
	}
	isTemporary := filter == temporaryFiles
	for _, baseName := range baseNames {
		name := parent + baseName
		// As a directory, name has the files from name+"/" to name+"0".
		if name+"0" <= after || !isBelowBound(name, before) || !strings.HasPrefix(name, prefix) {
			continue
		}
		information, err := callFileSystem(ctx, d, 0, func() (vfs.FileInfo, error) { return d.fs.Stat(d.fs.PathJoin(d.root, name)) })
		switch {
		case isAbsent(err):
			continue
		case errors.Is(err, errLinkWithoutTarget) && name > after && !isTemporary:
			files, err = append(files, File{name, 1}), nil // It is not empty, so an import reads it and fails.
		case errors.Is(err, errLinkWithoutTarget):
			continue
		case err != nil:
		case information.IsDir():
			files, err = d.appendFiles(ctx, files, name+"/", prefix, after, before, filter)
		case name > after && strings.HasSuffix(name, temporarySuffix) == isTemporary:
			files = append(files, File{name, information.Size()})
		}
		if _, isNested := errors.AsType[*EntryError](err); isNested {
			return nil, err
		} else if err != nil {
			return nil, &EntryError{name, err}
		}
	}
	return files, nil
}
