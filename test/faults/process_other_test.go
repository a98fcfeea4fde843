//go:build !linux

package faults

import "syscall"

func getProcessAttributes() *syscall.SysProcAttr { return nil }
