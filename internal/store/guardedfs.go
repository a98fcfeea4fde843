package store

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDirectoryReplaced stops a node whose data directory has been exchanged while it ran.
var ErrDirectoryReplaced = errors.New("the data directory was deleted, or a volume was mounted or unmounted at its path; check the mount, and start the node again")

// guardedFS opens and changes files only while the path of a data directory leads to the same
// directory. Otherwise a node that starts before its volume is mounted would, after the mount,
// read and overwrite the volume's files in place of its own.
type guardedFS struct {
	vfs.FS
	directory   string
	directoryID uint64
	// inode tells the directory from a snapshot or copy of it, which has the same directoryID.
	inode inodeID
}

// inodeID identifies a file among those that are mounted.
type inodeID struct{ device, number uint64 }

// readInodeID returns the zero inodeID if fs has no inodes.
func readInodeID(fs vfs.FS, path string) (inodeID, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return inodeID{}, err
	}
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return inodeID{uint64(status.Dev), status.Ino}, nil //nolint:unconvert,nolintlint // Dev is an int32 on macOS.
	}
	return inodeID{}, nil
}

func (g *guardedFS) checkDirectory() error {
	owner, err := ReadIdentity(g.FS, g.directory)
	inode, statError := readInodeID(g.FS, g.directory)
	if errors.Is(err, os.ErrNotExist) || (err == nil && owner.DirectoryID != g.directoryID) || (statError == nil && inode != g.inode) {
		return fmt.Errorf("%s: %w", g.directory, ErrDirectoryReplaced)
	}
	return nil // The roles report a failing disk.
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.checkDirectory(); err != nil {
		return nil, err
	}
	return g.FS.Create(name, category)
}

func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.checkDirectory(); err != nil {
		return nil, err
	}
	return g.FS.Open(name, options...)
}

func (g *guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := g.checkDirectory(); err != nil {
		return nil, err
	}
	return g.FS.OpenReadWrite(name, category, options...)
}

func (g *guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := g.checkDirectory(); err != nil {
		return nil, err
	}
	return g.FS.ReuseForWrite(oldName, newName, category)
}

func (g *guardedFS) Link(oldName, newName string) error {
	if err := g.checkDirectory(); err != nil {
		return err
	}
	return g.FS.Link(oldName, newName)
}

func (g *guardedFS) Rename(oldName, newName string) error {
	if err := g.checkDirectory(); err != nil {
		return err
	}
	return g.FS.Rename(oldName, newName)
}

func (g *guardedFS) Remove(name string) error {
	if err := g.checkDirectory(); err != nil {
		return err
	}
	return g.FS.Remove(name)
}

func (g *guardedFS) RemoveAll(name string) error {
	if err := g.checkDirectory(); err != nil {
		return err
	}
	return g.FS.RemoveAll(name)
}
