// Package durable creates small files and directories that survive a power loss.
package durable

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const temporarySuffix = ".tmp"

// MakeDirectory creates path and its missing parents, readable by the owner only.
func MakeDirectory(fs vfs.FS, path string) error {
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := MakeDirectory(fs, fs.PathDir(path)); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncParent(fs, path)
}

// WriteFile atomically replaces the file at path.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	return WriteFileVia(fs, path, path+temporarySuffix, content)
}

// WriteFileVia is WriteFile for concurrent writers, each with its own temporaryPath.
func WriteFileVia(fs vfs.FS, path, temporaryPath string, content []byte) error {
	return replaceFile(fs, path, temporaryPath, content, func(string) error { return nil })
}

// WritePrivateFile is WriteFile on the operating system's file system, with mode 0600.
func WritePrivateFile(path string, content []byte) error {
	return replaceFile(vfs.Default, path, path+temporarySuffix, content, func(name string) error { return os.Chmod(name, 0o600) })
}

func replaceFile(fs vfs.FS, path, temporaryPath string, content []byte, prepare func(temporaryPath string) error) error {
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = prepare(temporaryPath)
	if err == nil {
		_, err = file.Write(content)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncParent(fs, path)
}

// SyncParent makes the directory entry of path durable.
func SyncParent(fs vfs.FS, path string) error {
	parent, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
