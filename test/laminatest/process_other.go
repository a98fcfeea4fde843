//go:build !linux

package laminatest

import "syscall"

// GetProcessAttributes returns nil: only Linux can end a child with its parent.
func GetProcessAttributes() *syscall.SysProcAttr { return nil }
