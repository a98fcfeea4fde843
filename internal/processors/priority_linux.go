package processors

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNiceIncrement leaves a thread about a sixth of a core that an event loop saturates.
const backgroundNiceIncrement = 7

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
}
