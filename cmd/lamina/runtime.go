package main

import (
	"os"
	"runtime/debug"
)

// ballastBytes of untouched memory count as live heap, so a garbage collection
// starts only after at least that much allocation. An API node's own live heap
// is small, and would be collected several times a second.
const ballastBytes = 256 << 20

var heapBallast []byte

// tuneRuntime prepares a process that serves or generates load.
func tuneRuntime() {
	heapBallast = make([]byte, ballastBytes)
	reserveKernelResources()
}

// limitHeapGrowth suits a store node, whose heap is large but has few pointers to scan.
func limitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
}
