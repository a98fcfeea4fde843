package faults

import "syscall"

// getProcessAttributes makes a node exit when the test binary times out or is killed.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
