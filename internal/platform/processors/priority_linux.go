package processors

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// backgroundNiceIncrement leaves a thread about a sixth of a core that an event loop saturates.
const backgroundNiceIncrement = 7

// backgroundTimeSlice is just above that of an event loop, which thus preempts it. Linux before 6.12 ignores it.
const backgroundTimeSlice time.Duration = 200 * time.Microsecond

// LowerPriority makes the rest of the calling goroutine run behind the process's other threads. A thread
// cannot regain its priority without a privilege, so the goroutine keeps its thread, and both end together.
// It does nothing without AddSpares, because the thread keeps its processor while it waits for a core.
func LowerPriority() {
	if spareCount.Load() == 0 {
		return
	}
	runtime.LockOSThread()
	// The system call returns 20 minus the nice value. Only speed depends on either call.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+backgroundNiceIncrement)
	}
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil { // YieldCore can forfeit the rest of a time slice.
		attributes.Runtime = uint64(backgroundTimeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

// YieldCore lets an event loop run that waits for the caller's core. The kernel would switch
// only at its next timer interrupt, up to 4 ms later. Long background work calls it about every 0.2 ms.
func YieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
