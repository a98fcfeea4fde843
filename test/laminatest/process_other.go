//go:build !linux

package laminatest

import "syscall"

// newProcessAttributes returns nil: only Linux can end a child with its parent.
func newProcessAttributes(syscall.Signal) *syscall.SysProcAttr { return nil }
