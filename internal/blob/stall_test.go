package blob_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// hungFS blocks the calls that take a path until release is closed.
type hungFS struct {
	vfs.FS
	release chan struct{}
}

func (f hungFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	<-f.release
	return f.FS.Open(name, options...)
}

func (f hungFS) Stat(name string) (vfs.FileInfo, error) {
	<-f.release
	return f.FS.Stat(name)
}

func (f hungFS) List(name string) ([]string, error) {
	<-f.release
	return f.FS.List(name)
}

func (f hungFS) Remove(name string) error {
	<-f.release
	return f.FS.Remove(name)
}

func TestCallsToAHungDirectoryEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fs := t.Context(), hungFS{vfs.NewMem(), make(chan struct{})}
		defer close(fs.release)
		location := blob.NewDirectory(fs, "/backup")
		for range 300 { // more calls than may block at one time
			_, readError := blob.Read(ctx, location, "a", 0, 0)
			_, listError := location.List(ctx, "")
			for _, err := range []error{readError, listError, location.Write(ctx, "a", nil), location.Delete(ctx, "a")} {
				if !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Fatalf("the call returned %v, expected a timeout", err)
				}
			}
		}
	})
}

// pausingContext blocks the first caller of Done for a minute, as a pause of the process blocks every goroutine.
type pausingContext struct {
	context.Context
	pause sync.Once
}

func (c *pausingContext) Done() <-chan struct{} {
	c.pause.Do(func() { time.Sleep(time.Minute) })
	return c.Context.Done()
}

func TestPauseOfTheProcessIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := hungFS{vfs.NewMem(), make(chan struct{})}
		// The file system answers 10 s after the pause.
		time.AfterFunc(time.Minute+10*time.Second, func() { close(fs.release) })
		_, err := blob.NewDirectory(fs, "/files").List(&pausingContext{Context: t.Context()}, "")
		<-fs.release
		if err != nil {
			t.Fatalf("List returned %v after a pause, expected no error", err)
		}
	})
}
