package laminatest

import "syscall"

// GetProcessAttributes makes a child process exit when the test binary times out or is killed.
func GetProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
