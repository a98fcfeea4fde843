package blob

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCountLinks(t *testing.T) {
	root := resolveLinks(t.TempDir())
	err := errors.Join(os.Mkdir(root+"/real", 0o700), os.Symlink(root+"/real/", root+"/absolute"), os.Symlink("absolute", root+"/relative"),
		os.Symlink("../absolute", root+"/real/inner"), os.Symlink("cycle", root+"/cycle"))
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]int{"real/absent": 0, "absolute/": 1, "relative/absent": 2, "absolute/inner": 3, "cycle": maxLinkCount} {
		if actual, err := NewDirectory(vfs.Default, root+"/"+name).CountLinks(t.Context()); actual != expected || err != nil {
			t.Errorf("CountLinks of %s returned %d and the error %v, expected %d", name, actual, err, expected)
		}
	}
}
