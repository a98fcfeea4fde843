// Package runtimetune adapts the Go runtime and the C allocator to a long-running
// server. It changes speed and memory use, never results.
//
// Each measure relies on behaviour that neither Go nor glibc promises, so run this
// package's tests after an upgrade of either. journal/runtime-monitor.md has the gains.
//
//   - A ballast makes garbage collections rare. It relies on a large allocation
//     counting as live heap without being touched (TestBallastIsNotResident).
//   - On Linux with 1.5 GiB or more, the heap gets huge pages, mapped ahead of its growth. That
//     relies on the heap growing back into a freed allocation (TestHeapGrowsIntoAdvisedRange).
//   - A store node keeps the heap goal of its recent peak. That relies on the runtime returning
//     only the pages above the goal.
//   - A busy API node raises its heap goal, so that collections delay under 1% of its calls.
//   - On Linux with cgo, the runtime's monitor thread wakes less often. That relies on its
//     being the first thread that the runtime creates (TestOnlyTheMonitorThreadHasTimerSlack).
//
// One setting is always on, because a store node's memory grows without it: glibc
// uses a single arena (see malloc_linux.go).
package runtimetune

import (
	"os"
	"runtime/debug"
)

// EnvironmentVariable turns the tuning off if it is "false". It is also the
// environment's form of the flag --runtime-tuning.
const EnvironmentVariable = "LAMINA_RUNTIME_TUNING"

// ballastBytes of untouched memory count as live heap, so a garbage collection
// starts only after at least that much allocation. An API node's own live heap
// is small, and would be collected several times a second.
const ballastBytes = 256 << 20

var heapBallast [][]byte

// Apply tunes the process, or makes sure that it is not tuned. Call it once, before
// the process does anything else: without isEnabled it may execute the program again.
func Apply(isEnabled bool) error {
	if !isEnabled {
		return removeTimerSlack()
	}
	heapBallast = allocateUntouched(ballastBytes)
	reserveKernelResources()
	return nil
}

// IsEnabled reports whether Apply has tuned the process.
func IsEnabled() bool { return heapBallast != nil }

// allocateUntouched allocates byteCount bytes in pieces. The runtime clears the whole of an
// allocation that starts in memory which was used before, and only the first piece can.
func allocateUntouched(byteCount int) [][]byte {
	const pieceBytes = 32 << 20
	pieces := make([][]byte, byteCount/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
	}
	return pieces
}

// LimitHeapSize sets a storage node's soft memory limit to half of memoryBytes, and leaves the rest to
// the block cache. The garbage of a burst of large reads could otherwise exhaust a small cgroup.
// It follows Apply, and does nothing if GOMEMLIMIT is set or the heap may hold the block cache.
func LimitHeapSize(memoryBytes uint64) {
	if hasCacheOutsideHeap {
		SetSoftMemoryLimit(int64(memoryBytes / 2))
	}
}

// SetSoftMemoryLimit makes the runtime collect garbage before limitBytes are resident. It follows Apply, and does nothing if GOMEMLIMIT is set.
func SetSoftMemoryLimit(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if IsEnabled() {
		limitBytes += ballastBytes
	}
	debug.SetMemoryLimit(limitBytes)
}
