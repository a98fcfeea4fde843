package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGuardedFSRefusesEveryAccessToAnotherDirectory(t *testing.T) {
	const path, otherPath, category = "/file", "/other", vfs.WriteCategoryUnspecified
	getError := func(_ vfs.File, err error) error { return err }
	for name, access := range map[string]func(vfs.FS) error{
		"Create":        func(fs vfs.FS) error { return getError(fs.Create(path, category)) },
		"Open":          func(fs vfs.FS) error { return getError(fs.Open(path)) },
		"OpenReadWrite": func(fs vfs.FS) error { return getError(fs.OpenReadWrite(path, category)) },
		"ReuseForWrite": func(fs vfs.FS) error { return getError(fs.ReuseForWrite(path, otherPath, category)) },
		"Link":          func(fs vfs.FS) error { return fs.Link(path, otherPath) },
		"Rename":        func(fs vfs.FS) error { return fs.Rename(path, otherPath) },
		"Remove":        func(fs vfs.FS) error { return fs.Remove(path) },
		"RemoveAll":     func(fs vfs.FS) error { return fs.RemoveAll(path) },
	} {
		for storedID, expected := range map[uint64]error{0: ErrDirectoryReplaced, 1: nil, 2: ErrDirectoryReplaced} {
			fs := vfs.NewMem()
			err := writeJSON(fs, path, "content")
			if storedID != 0 {
				err = errors.Join(err, writeJSON(fs, "/"+identityFile, Identity{FormatVersion: formatVersion, DirectoryID: storedID}))
			}
			if err != nil {
				t.Fatal(err)
			}
			if err := access(&guardedFS{fs, "/", 1, inodeID{}}); !errors.Is(err, expected) {
				t.Errorf("%s with the stored directory id %d: error %v, expected %v", name, storedID, err, expected)
			}
		}
	}
}

func TestGuardedFSTellsARealDirectoryFromItsCopy(t *testing.T) {
	directory := t.TempDir() + "/data"
	lock, err := claimDirectory(vfs.Default, directory, Identity{FormatVersion: formatVersion, DirectoryID: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	inode, err := readInodeID(vfs.Default, directory)
	fs := &guardedFS{vfs.Default, directory, 1, inode}
	if err := errors.Join(err, fs.checkDirectory(), os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old"))); err != nil {
		t.Fatal(err)
	}
	if err := fs.checkDirectory(); !errors.Is(err, ErrDirectoryReplaced) {
		t.Errorf("error %v, expected %v", err, ErrDirectoryReplaced)
	}
}
