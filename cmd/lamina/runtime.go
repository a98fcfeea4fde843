package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

const defaultBallastBytes = 256 << 20

// heapBallast is untouched memory that counts as live heap, so a garbage
// collection starts only after at least that much allocation.
var heapBallast []byte

// chooseAPIBallastBytes keeps a busy API node's collections, which delay its calls,
// well under 1% of the time. Its own live heap is small.
func chooseAPIBallastBytes() int { return defaultBallastBytes * min(runtime.GOMAXPROCS(0), 4) }

// tuneRuntime prepares a process that serves or generates load.
func tuneRuntime(ballastBytes int) {
	heapBallast = make([]byte, ballastBytes)
	reserveKernelResources()
}

// limitHeapGrowth suits a store node, whose heap is large but has few pointers to scan.
func limitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
}
