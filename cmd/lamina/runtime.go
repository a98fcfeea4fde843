package main

// ballastBytes of untouched memory count as live heap, so a garbage collection
// starts only after at least that much allocation. An API node's own live heap
// is small, and would be collected several times a second.
const ballastBytes = 256 << 20

var heapBallast []byte //nolint:unused // only the garbage collector reads it

// tuneRuntime prepares a process that serves or generates load.
func tuneRuntime() {
	heapBallast = make([]byte, ballastBytes)
	reserveKernelResources()
}
