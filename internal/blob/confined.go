package blob

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// confinedFS is the operating system's file system, on which no symbolic link leads out of root.
// Others write to a bucket's directory, and a link would give them the API node's own files.
// It overrides the methods that a directory uses.
type confinedFS struct {
	vfs.FS
	root string
}

// useRoot calls use with f.root, and with filePath relative to it.
func useRoot[T any](f confinedFS, filePath string, use func(root *os.Root, name string) (T, error)) (result T, err error) {
	root, err := os.OpenRoot(f.root)
	if err != nil {
		return result, fmt.Errorf("the bucket's directory is unmounted or inaccessible: %s", err.Error()) // not os.ErrNotExist, which is a missing file
	}
	defer root.Close()
	return use(root, f.getName(filePath))
}

func (f confinedFS) changeRoot(filePath string, change func(root *os.Root, name string) error) error {
	_, err := useRoot(f, filePath, func(root *os.Root, name string) (struct{}, error) { return struct{}{}, change(root, name) })
	return err
}

func (f confinedFS) getName(filePath string) string {
	return filepath.Join(".", strings.TrimPrefix(filePath, f.root))
}

// isInside is false for root and its parents, which the operator has chosen.
func (f confinedFS) isInside(filePath string) bool { return len(filePath) > len(f.root) }

func (f confinedFS) Open(filePath string, _ ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(useRoot(f, filePath, (*os.Root).Open))
}

func (f confinedFS) Create(filePath string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(useRoot(f, filePath, (*os.Root).Create))
}

func (f confinedFS) List(filePath string) ([]string, error) {
	file, err := useRoot(f, filePath, (*os.Root).Open)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// errLinkWithoutTarget is no absence: the target may be on an unmounted volume, so it must be neither omitted nor created.
var errLinkWithoutTarget = errors.New("the symbolic link has no target; mount its volume, or create it")

func (f confinedFS) Stat(filePath string) (vfs.FileInfo, error) {
	if f.isInside(filePath) {
		_, err := useRoot(f, filePath, (*os.Root).Stat)
		if isAbsent(err) {
			if _, err := useRoot(f, filePath, (*os.Root).Readlink); err == nil {
				return nil, fmt.Errorf("%s: %w", filePath, errLinkWithoutTarget)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return f.FS.Stat(filePath)
}

// MkdirAll never creates root, whose absence may mean that its volume is unmounted.
func (f confinedFS) MkdirAll(filePath string, mode os.FileMode) error {
	return f.changeRoot(filePath, func(root *os.Root, name string) error { return root.MkdirAll(name, mode) })
}

func (f confinedFS) Remove(filePath string) error { return f.changeRoot(filePath, (*os.Root).Remove) }

func (f confinedFS) Rename(oldPath, newPath string) error {
	return f.changeRoot(oldPath, func(root *os.Root, name string) error { return root.Rename(name, f.getName(newPath)) })
}

// confinedFile adapts an *os.File to vfs.File.
type confinedFile struct{ *os.File }

func wrapFile(file *os.File, err error) (vfs.File, error) { return confinedFile{file}, err }

func (confinedFile) Preallocate(_, _ int64) error { return nil }
func (confinedFile) Prefetch(_, _ int64) error    { return nil }
func (confinedFile) Stat() (vfs.FileInfo, error)  { return nil, errors.ErrUnsupported }
func (f confinedFile) SyncData() error            { return f.Sync() }
func (f confinedFile) SyncTo(int64) (bool, error) { return true, f.Sync() }
