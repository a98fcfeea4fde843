package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	hugePageHeapBytes       = 2 << 30
	reservedDescriptorCount = 8192
)

// reserveKernelResources only affects speed, so it ignores errors.
func reserveKernelResources() {
	// The advice stays with the address range, which the heap then grows into.
	_ = unix.Madvise(make([]byte, hugePageHeapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()

	// Each doubling of the descriptor table blocks new connections for an RCU grace period.
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, reservedDescriptorCount); err == nil {
		_ = unix.Close(descriptor)
	}
}
