package main

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/admission"
)

func TestDefaultLimitsOfAnAPINodeFitItsMemory(t *testing.T) {
	// Running calls, those that wait for memory or for a range, and the two budgets of unauthenticated bodies.
	const bulkBytes = admission.DefaultMaxBulkBytes * (8 + 2 + 1 + 2 + 1) / 8
	for _, memoryBytes := range []uint64{2 << 30, 4 << 30, 64 << 30} {
		limits := computeAPIMemoryLimits(memoryBytes, 64*512)
		totalBytes := int64(bulkBytes + limits.smallCallCount*admission.SmallCallCost + int(limits.connectionBytes))
		if totalBytes > limits.heapBytes*4/5 || limits.heapBytes >= int64(memoryBytes) {
			t.Errorf("with %d bytes, the limits %+v sum to %d bytes, expected room for garbage within the memory", memoryBytes, limits, totalBytes)
		}
	}
	if actual, expected := computeAPIMemoryLimits(512<<20, 1024), computeAPIMemoryLimits(2<<30, 1024); actual != expected || actual.smallCallCount != 1024 {
		t.Errorf("a small machine has the limits %+v, expected %+v with 1024 small calls", actual, expected)
	}
}
