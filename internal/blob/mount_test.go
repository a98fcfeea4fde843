package blob

import (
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
