package blob_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// remountedFS is a hungFS whose new List calls succeed once isRemounted is set. The earlier ones stay blocked.
type remountedFS struct {
	hungFS
	isRemounted *atomic.Bool
}

func (f remountedFS) List(name string) ([]string, error) {
	if f.isRemounted.Load() {
		return f.FS.List(name)
	}
	return f.hungFS.List(name)
}

func TestDirectoryWorksAfterAHungVolumeIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := remountedFS{hungFS{vfs.NewMem(), make(chan struct{})}, new(atomic.Bool)}
		location := blob.NewDirectory(fs, "/backup")
		for range 256 {
			_, _ = location.List(t.Context(), "")
		}
		fs.isRemounted.Store(true)
		_, err := location.List(t.Context(), "")
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprint("List on the new volume returned the error ", err))
		if err != nil && !strings.Contains(err.Error(), "restart this node") {
			t.Errorf("the error %q does not name the remedy", err)
		}
		close(fs.release)
		if _, err := location.List(t.Context(), ""); err != nil {
			t.Errorf("List returned %v after the blocked calls had returned", err)
		}
	})
}
