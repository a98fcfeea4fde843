package eventloop

import (
	"os"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// After an io_submit of at least slowSubmitDuration, writes use goroutines for backoffFactor
	// times as long, at most maxBackoff. That bounds the share of the loop's time that a sick disk takes.
	slowSubmitDuration = 2 * time.Millisecond
	backoffFactor      = 20
	maxBackoff         = 10 * time.Second

	// These are IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
	commandWrite     = 1
	flagSignalsEvent = 1
)

// enableDirectWrites makes the writes of file durable and bypass the page cache, if its file system
// can with pageBytes of alignment.
func enableDirectWrites(file vfs.File, reservedBytes int64) directMode {
	if file.Fd() == vfs.InvalidFd {
		return directMode{}
	}
	descriptor := int(file.Fd())
	var status unix.Statx_t
	_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) // before Linux 6.1 the alignments stay 0
	if max(status.Dio_mem_align, status.Dio_offset_align) > pageBytes {
		return directMode{}
	}
	// The flag RWF_DSYNC of a single write is no substitute for O_DSYNC: gVisor ignores it without an error.
	if err := reopenDescriptor(descriptor, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC); err != nil {
		return directMode{}
	}
	// A write beyond the file's size or over a cached page has to block, and so costs a goroutine.
	isAllocated := unix.Fallocate(descriptor, 0, 0, reservedBytes) == nil
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	// XFS refuses RWF_NOWAIT whenever it has to update the file's time stamp, and ext4 if a write
	// continues from a written page into an unwritten one. Under load, either is nearly always.
	var fileSystem unix.Statfs_t
	_ = unix.Fstatfs(descriptor, &fileSystem)
	if isAllocated && (fileSystem.Type == unix.XFS_SUPER_MAGIC || fileSystem.Type == unix.EXT4_SUPER_MAGIC) {
		return directMode{isDirect: true, nonblockingBytes: reservedBytes}
	}
	return directMode{isDirect: true}
}

// reopenDescriptor replaces the flags of descriptor. F_SETFL would ignore O_DSYNC, and vfs.FS takes no flags.
func reopenDescriptor(descriptor, flags int) error {
	reopened, err := unix.Open("/proc/self/fd/"+strconv.Itoa(descriptor), flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(reopened)
	return unix.Dup3(reopened, descriptor, unix.O_CLOEXEC)
}

// controlBlock is struct iocb on a little-endian machine.
type controlBlock struct {
	_                        uint64
	_, writeFlags            uint32
	command, _               uint16
	descriptor               uint32
	address, size, offset, _ uint64
	flags, eventDescriptor   uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	data, block          uint64
	result, secondResult int64
}

// asynchronousDisk submits direct writes through Linux AIO, so that no thread sleeps for them.
// It leaves to fallback every write that the kernel cannot start without waiting.
type asynchronousDisk struct {
	context         uintptr
	eventDescriptor int
	stopWatching    func()
	fallback        portableDisk
	// submitJob has no other work and holds no lock, because io_submit can block in spite of
	// RWF_NOWAIT, as in the journal of ext4. The loop then continues on a new worker.
	submitJob *Job

	mutex sync.Mutex
	write pageWrite
	done  func(error)
	// A write ends with the last of two steps: the return of io_submit, and the arrival of result.
	remainingStepCount int
	result             int64 // the bytes written, or a negated errno
	backoffEnd         time.Time
}

// NewDisk returns a Disk that uses Linux AIO or, if loop or the kernel has none, goroutines.
func NewDisk(loop *Loop) Disk {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return portableDisk{loop}
	}
	d := &asynchronousDisk{eventDescriptor: descriptor, fallback: portableDisk{loop}}
	d.submitJob = loop.NewJob(PriorityHigh, d.submitWrite)
	d.stopWatching, err = loop.WatchDescriptor(descriptor, loop.NewJob(PriorityHigh, d.collectResult))
	if err == nil {
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&d.context)), 0)
		if errno == 0 {
			return d
		}
		d.stopWatching()
	}
	_ = unix.Close(descriptor)
	return portableDisk{loop}
}

func (d *asynchronousDisk) Close() {
	d.stopWatching()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, d.context, 0, 0) // it fails only for an invalid context
	_ = unix.Close(d.eventDescriptor)
}

func (d *asynchronousDisk) startWrite(write pageWrite, done func(error)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !write.isDirect || time.Now().Before(d.backoffEnd) {
		d.fallback.startWrite(write, done)
		return
	}
	d.write, d.done, d.remainingStepCount = write, done, 2
	d.submitJob.Schedule()
}

func (d *asynchronousDisk) buildControlBlock() *controlBlock {
	var writeFlags uint32
	if d.write.offset+int64(len(d.write.pages)) > d.write.nonblockingBytes {
		writeFlags = unix.RWF_NOWAIT
	}
	return &controlBlock{
		command: commandWrite, writeFlags: writeFlags, descriptor: uint32(d.write.file.Fd()),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(d.write.pages)))), // d.write keeps the pages alive
		size:    uint64(len(d.write.pages)), offset: uint64(d.write.offset),
		flags: flagSignalsEvent, eventDescriptor: uint32(d.eventDescriptor),
	}
}

func (d *asynchronousDisk) submitWrite() {
	startTime := time.Now()
	block := d.buildControlBlock()
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, d.context, 1, uintptr(unsafe.Pointer(&block)))
	duration := time.Since(startTime)

	d.mutex.Lock()
	if duration >= slowSubmitDuration {
		d.backoffEnd = time.Now().Add(min(backoffFactor*duration, maxBackoff))
	}
	if errno != 0 { // no event follows
		d.result, d.remainingStepCount = -int64(errno), 1
	}
	d.finishStepAndUnlock()
}

func (d *asynchronousDisk) collectResult() {
	var event completionEvent
	var timeout unix.Timespec
	d.mutex.Lock()
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, d.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 || count == 0 { // the notification was spurious, or has followed Close
		d.mutex.Unlock()
		return
	}
	d.result = event.result
	d.finishStepAndUnlock()
}

func (d *asynchronousDisk) finishStepAndUnlock() {
	d.remainingStepCount--
	write, done, result, hasEnded := d.write, d.done, d.result, d.remainingStepCount == 0
	d.mutex.Unlock()
	switch errno := unix.Errno(-result); {
	case !hasEnded:
	case result == int64(len(write.pages)):
		done(nil)
	case result >= 0 || errno == unix.EAGAIN || errno == unix.EINTR || errno == unix.EOPNOTSUPP || errno == unix.EINVAL:
		// The kernel never restarts an interrupted submission, and one before 4.13 answers the flags with EINVAL.
		d.fallback.startWrite(write, done) // it also reports the cause of a short write
	default:
		done(os.NewSyscallError("asynchronous write", errno))
	}
}
