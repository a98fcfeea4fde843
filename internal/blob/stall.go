package blob

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A call that moves data gets stallTimeout, and the time for its bytes at minBytesPerSecond.
const minBytesPerSecond = 256 << 10

var (
	errStalled = fmt.Errorf("the file system does not answer: %w", os.ErrDeadlineExceeded)
	errNoSlot  = fmt.Errorf("%d earlier calls are still blocked, so restart this node if the volume works again: %w", maxBlockedCallCount, errStalled)
)

// callFileSystem returns when call does, ctx ends, or the time for byteCount bytes has passed.
// A system call cannot be cancelled, so call may still take effect later, and must share no variable with the caller.
func callFileSystem[T any](ctx context.Context, d *directory, byteCount int, call func() (T, error)) (none T, err error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	// A ticker drops the ticks that a pause of this process misses, so a pause is not taken for a stall.
	ticker, remainingSeconds := time.NewTicker(time.Second), int(stallTimeout/time.Second)+byteCount/minBytesPerSecond
	defer ticker.Stop()
	var result T
	callSlots := d.limiter.getSlots()
	for slots, done := callSlots, make(chan error, 1); ; {
		select {
		case slots <- struct{}{}:
			slots = nil
			go func() {
				var err error
				result, err = call()
				<-callSlots
				done <- err
			}()
		case err := <-done:
			return result, err
		case <-ctx.Done():
			return none, ctx.Err()
		case <-ticker.C:
			remainingSeconds--
			if remainingSeconds > 0 {
				continue
			}
			if slots != nil {
				return none, errNoSlot
			}
			return none, errStalled
		}
	}
}

// stallLimitedFile reads a file of a directory through callFileSystem.
type stallLimitedFile struct {
	ctx       context.Context
	directory *directory
	file      vfs.File
	// mutex keeps file open during a read that has outlived its caller, and guards isClosed.
	mutex    sync.Mutex
	isClosed bool
}

func (f *stallLimitedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	content, err := callFileSystem(f.ctx, f.directory, len(buffer), func() ([]byte, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.isClosed {
			return nil, os.ErrClosed
		}
		content := make([]byte, len(buffer))
		count, err := f.file.ReadAt(content, offset)
		return content[:count], err
	})
	return copy(buffer, content), err
}

// Close does not wait, since it may block too. It loses no data.
func (f *stallLimitedFile) Close() error {
	go func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isClosed = true
		_ = f.file.Close()
	}()
	return nil
}
