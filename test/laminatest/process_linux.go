package laminatest

import "syscall"

// newProcessAttributes sends signal to a child process when the test binary exits.
func newProcessAttributes(signal syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: signal}
}
