// Package runtimetune adapts the Go runtime and the C allocator to a long-running
// server. It changes speed and memory use, never results.
//
// Each measure relies on behaviour that neither Go nor glibc promises, so run this
// package's tests after an upgrade of either. journal/runtime-monitor.md has the gains.
//
//   - A ballast makes garbage collections rare. It relies on a large allocation
//     counting as live heap without being touched (TestBallastIsNotResident).
//   - On Linux the heap gets huge pages, which are mapped ahead of its growth. That
//     relies on the heap growing back into a freed allocation (TestHeapGrowsIntoAdvisedRange).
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

var heapBallast []byte //nolint:unused // it is only kept alive

// Apply tunes the process, or makes sure that it is not tuned. Call it once, before
// the process does anything else: without isEnabled it may execute the program again.
func Apply(isEnabled bool) error {
	if !isEnabled {
		return removeTimerSlack()
	}
	heapBallast = make([]byte, ballastBytes)
	reserveKernelResources()
	return nil
}

// LimitHeapGrowth suits a store node, whose heap is large but has few pointers to
// scan. Its memory budget depends on this, so it is independent of Apply.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
}
