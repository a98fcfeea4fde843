package blob

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
)

// replaceableFS blocks each List call that starts while isHung is set, until release is closed.
type replaceableFS struct {
	vfs.FS
	isHung       atomic.Bool
	blockedCount atomic.Int64
	release      chan struct{}
}

func (f *replaceableFS) List(name string) ([]string, error) {
	if f.isHung.Load() {
		f.blockedCount.Add(1)
		<-f.release
	}
	return f.FS.List(name)
}

func TestDirectoryWorksAfterAHungVolumeIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &replaceableFS{FS: vfs.NewMem(), release: make(chan struct{})}
		volume, other := &procfs.MountInfo{MountID: 2, MountPoint: `/the\040volume`}, &procfs.MountInfo{MountID: 100, MountPoint: `/the\040vol`}
		location := &directory{fs, "/the volume/backup", newCallLimiter("/the volume/backup", func() ([]*procfs.MountInfo, error) {
			return []*procfs.MountInfo{{MountID: 1, MountPoint: "/"}, volume, other}, nil
		})}
		exhaustSlots := func() {
			fs.isHung.Store(true)
			fs.blockedCount.Store(0)
			var err error
			for range maxBlockedCallCount + 10 {
				other.MountID++
				_, err = location.List(t.Context(), "")
			}
			if blockedCount := fs.blockedCount.Load(); blockedCount != maxBlockedCallCount || !errors.Is(err, errNoSlot) {
				t.Fatalf("%d calls are blocked and the error is %v, expected %d and errNoSlot", blockedCount, err, maxBlockedCallCount)
			}
			if !strings.Contains(err.Error(), "restart this node") {
				t.Errorf("the error %q does not name the remedy", err)
			}
			fs.isHung.Store(false)
		}
		for range 2 {
			exhaustSlots()
			volume.MountID++
			if _, err := location.List(t.Context(), ""); err != nil {
				t.Errorf("List on the new volume returned the error %v", err)
			}
		}
		exhaustSlots()
		close(fs.release)
		if _, err := location.List(t.Context(), ""); err != nil {
			t.Errorf("List returned %v after the blocked calls had returned", err)
		}
	})
}
