package blob

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mountedFS gives volumeDirectories the device id of a real file system. That of a file in memory is zero.
type mountedFS struct {
	vfs.FS
	volumeDirectories map[string]bool
}

func (f mountedFS) Stat(name string) (vfs.FileInfo, error) {
	if f.volumeDirectories[name] {
		return vfs.Default.Stat("/")
	}
	return f.FS.Stat(name)
}

func TestFindMountPoint(t *testing.T) {
	fs := vfs.NewMem()
	if err := fs.MkdirAll("/mnt/volume", 0o700); err != nil {
		t.Fatal(err)
	}
	for expected, volumeDirectories := range map[string]map[string]bool{"/": nil, "/mnt/volume": {"/mnt/volume": true, "/mnt/volume/backups": true}} {
		actual, err := NewDirectory(mountedFS{fs, volumeDirectories}, "/mnt/volume/backups/absent").FindMountPoint(t.Context())
		if actual != expected || err != nil {
			t.Errorf("FindMountPoint returned %q and the error %v, expected %q", actual, err, expected)
		}
	}
}

func TestFindMountPointFollowsSymbolicLinks(t *testing.T) {
	root := resolveLinks(t.TempDir())
	parent, volume, link := filepath.Join(root, "mnt"), filepath.Join(root, "mnt", "volume"), filepath.Join(root, "link")
	fs := vfs.NewMem()
	if err := errors.Join(os.MkdirAll(volume, 0o700), os.Symlink(volume, link), fs.MkdirAll(parent, 0o700)); err != nil {
		t.Fatal(err)
	}
	// The volume is unmounted, and its parent is on another device than the link.
	actual, err := NewDirectory(mountedFS{fs, map[string]bool{parent: true, volume: true, link: true}}, link).FindMountPoint(t.Context())
	if actual != parent || err != nil {
		t.Errorf("FindMountPoint returned %q and the error %v, expected %q", actual, err, parent)
	}
	if err := os.Remove(volume); err != nil {
		t.Fatal(err)
	}
	if actual, err := NewDirectory(vfs.Default, filepath.Join(link, "backups")).FindMountPoint(t.Context()); err == nil {
		t.Errorf("FindMountPoint returned %q through a dangling link, expected an error", actual)
	}
}
