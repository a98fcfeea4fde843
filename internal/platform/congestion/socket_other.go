//go:build !linux

package congestion

import "syscall"

func (Algorithm) applyTo(syscall.RawConn) error { return nil }
