// Package processors separates the cores that a process may keep busy from the count
// of the Go scheduler's processors.
//
// That scheduler has no priorities. While flushes, compactions and garbage collection hold
// every processor, an event loop or a read waits for the end of a time slice of 10 ms. With
// spare processors each has a thread, and the kernel runs the one that has just woken first.
package processors

import (
	"runtime"
	"sync/atomic"
)

const (
	minSpareCount = 2
	// The garbage collector takes one in collectorDivisor processors. It makes up
	// for a remainder with time slices of the others, also of an event loop's.
	collectorDivisor = 4
)

var spareCount atomic.Int32

// AddSpares raises GOMAXPROCS, and leaves the result of CountCores as it is.
func AddSpares() {
	coreCount := CountCores()
	total := (coreCount + minSpareCount + collectorDivisor - 1) / collectorDivisor * collectorDivisor
	runtime.GOMAXPROCS(total)
	spareCount.Store(int32(total - coreCount))
}

// CountCores returns the count of threads that long computations may use together.
func CountCores() int { return runtime.GOMAXPROCS(0) - int(spareCount.Load()) }
