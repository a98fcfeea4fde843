package protocol

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// volumeFS has a volume at /files/in/volume. Its first listing returns firstError, unless that is nil, and unmounts it.
type volumeFS struct {
	vfs.FS
	firstError  error
	isUnmounted atomic.Bool
}

func (f *volumeFS) List(name string) ([]string, error) {
	switch {
	case !strings.HasSuffix(name, "/in/volume"):
		return f.FS.List(name)
	case f.isUnmounted.Load():
		return nil, os.ErrNotExist
	case f.firstError != nil:
		f.isUnmounted.Store(true)
		return nil, f.firstError
	}
	return f.FS.List(name)
}

// newVolumeFixture has fileCount files of one item each beside the volume, and one on it.
func newVolumeFixture(t *testing.T, fs *volumeFS, fileCount int) *importFixture {
	f := newImportFixture(t, kvtest.NewModel())
	f.bucket.Location = blob.NewDirectory(fs, "/files")
	for index := range fileCount {
		f.writeFile(fmt.Sprintf("in/%03d.csv", index), formatLedger(fmt.Sprint(index, "-"), 1))
	}
	f.writeFile("in/volume/1.csv", formatLedger("volume", 1))
	return f
}

func TestImportFailsIfAnUnreadableVolumeIsThenUnmounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVolumeFixture(t, &volumeFS{FS: vfs.NewMem(), firstError: syscall.ENOTCONN}, 1)
		f.startNode(f.store)
		f.requireFailed(f.startImport(formatImport("ledger", "in/")), "SourceUnavailable", "in/volume")
	})
}

// The first node loses the store when it queues the volume's file, in its first or second transaction of jobs.
func TestResumedImportOmitsNoListedFile(t *testing.T) {
	for _, fileCount := range []int{1, 200} {
		for _, isUnmounted := range []bool{false, true} {
			t.Run(fmt.Sprintf("fileCount=%d,isUnmounted=%v", fileCount, isUnmounted), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					fs := &volumeFS{FS: vfs.NewMem()}
					f := newVolumeFixture(t, fs, fileCount)
					store, crashed := kvtest.NewFaultStore(f.store), make(chan struct{}, 1)
					store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
						if !slices.ContainsFunc(request.Mutations, func(m kv.Mutation) bool { return bytes.Contains(m.Value, []byte("in/volume/")) }) {
							return kvtest.NoFault
						}
						select {
						case crashed <- struct{}{}:
						default:
						}
						return kvtest.Unavailable
					})
					describeBody, stop := f.startImport(formatImport("ledger", "in/")), f.startNode(store)
					<-crashed
					store.SetError(kv.ErrUnavailable)
					stop()
					fs.isUnmounted.Store(isUnmounted)
					f.startNode(f.store)
					if isUnmounted {
						f.requireFailed(describeBody, "InvalidSourceError", "unmounted")
					} else {
						f.requireCompleted(describeBody, fileCount+1, fileCount+1)
					}
				})
			})
		}
	}
}
