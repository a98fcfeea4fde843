package eventloop

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// submittedFile lets a test act inside submitWrite, which is the only caller of Fd.
type submittedFile struct {
	vfs.File
	getDescriptor func() uintptr
}

func (f submittedFile) Fd() uintptr { return f.getDescriptor() }

func newAsynchronousFixture(t *testing.T) (*diskFixture, *asynchronousDisk) {
	f := newDiskFixture(t, nil, 1<<20)
	disk, isAsynchronous := f.disk.(*asynchronousDisk)
	if !isAsynchronous || !f.isDirect {
		t.Skip("the kernel has no AIO, or the temporary directory no direct I/O")
	}
	return f, disk
}

func TestBlockedSubmissionStopsNoOtherJob(t *testing.T) {
	f, disk := newAsynchronousFixture(t)
	descriptor, otherJobRan := f.file.Fd(), make(chan struct{})
	var submissionCount atomic.Int32
	f.file = submittedFile{f.file, func() uintptr {
		if submissionCount.Add(1) == 1 {
			f.loop.NewJob(PriorityHigh, func() { close(otherJobRan) }).Schedule()
			<-otherJobRan
		}
		return descriptor
	}}
	startTime := time.Now()
	if err := <-f.startAppend([]byte("first")); err != nil {
		t.Fatal(err)
	}
	if backoff := disk.backoffEnd.Sub(startTime); backoff < backoffFactor*slowSubmitDuration {
		t.Fatalf("backoff %v after a blocked submission, expected at least %v", backoff, backoffFactor*slowSubmitDuration)
	}
	disk.backoffEnd = time.Now().Add(time.Hour)
	if err := <-f.startAppend([]byte("second")); err != nil || submissionCount.Load() != 1 {
		t.Errorf("error %v and %d submissions, expected none during the backoff", err, submissionCount.Load())
	}
}

func TestRefusedSubmissionFailsTheSync(t *testing.T) {
	f, _ := newAsynchronousFixture(t)
	f.file = submittedFile{f.file, func() uintptr { return vfs.InvalidFd }}
	if err := <-f.startAppend([]byte("record")); !errors.Is(err, unix.EBADF) {
		t.Errorf("error %v, expected EBADF", err)
	}
}

// Without O_DSYNC, a direct write ends in the disk's volatile cache. Only a power loss would show that.
func TestDirectWritesAreDurableThroughTheDescriptor(t *testing.T) {
	f, _ := newAsynchronousFixture(t)
	const expected = unix.O_DIRECT | unix.O_DSYNC
	if flags, err := unix.FcntlInt(f.file.Fd(), unix.F_GETFL, 0); err != nil || flags&expected != expected {
		t.Errorf("descriptor flags %#x and error %v, expected O_DIRECT and O_DSYNC", flags, err)
	}
}

func TestIncompleteAsynchronousWriteIsRepeatedOrFails(t *testing.T) {
	for result, expected := range map[int64]error{
		0: nil, pageBytes: nil, -int64(unix.EAGAIN): nil, -int64(unix.EOPNOTSUPP): nil, -int64(unix.EINTR): nil, -int64(unix.EINVAL): nil,
		-int64(unix.EIO): unix.EIO, -int64(unix.ENOSPC): unix.ENOSPC,
	} {
		f, data, ended := newDiskFixture(t, nil, 1<<20), bytes.Repeat([]byte("x"), 2*pageBytes), make(chan error, 1)
		f.Append(data)
		disk := asynchronousDisk{write: f.buildWrite(), done: func(err error) { ended <- err }, remainingStepCount: 1, result: result}
		disk.fallback = portableDisk{f.loop}
		disk.mutex.Lock()
		disk.finishStepAndUnlock()
		if err := <-ended; !errors.Is(err, expected) {
			t.Errorf("result %d: error %v, expected %v", result, err, expected)
		}
		if count := f.loop.GetStatistics().BlockingWriteCount; (count == 1) != (expected == nil) {
			t.Errorf("result %d: %d blocking writes, expected one exactly if the write is repeated", result, count)
		}
		if content, err := os.ReadFile(f.path); expected == nil && !bytes.HasPrefix(content, data) {
			t.Errorf("result %d: the file lacks the appended bytes; error %v", result, err)
		}
	}
}
