package arrival

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

type descriptorTimer struct {
	descriptor int
	// file waits for descriptor in the runtime's poller.
	file *os.File
}

// NewTimer returns a Timer on the system's clock.
func NewTimer() (Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return Timer{}, os.NewSyscallError("timerfd_create", err)
	}
	return Timer{descriptorTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}}, nil
}

func (t descriptorTimer) sleep(duration time.Duration) {
	// Neither call fails on an open descriptor with a positive duration.
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil)
	var expirationCount [8]byte
	_, _ = t.file.Read(expirationCount[:])
}

func (t descriptorTimer) close() { _ = t.file.Close() }
