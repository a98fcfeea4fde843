package main

import (
	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/platform/runtimetune"
)

const (
	// minAPIMemoryBytes is what an API node needs for all its default limits at once. Less memory does not lower them further.
	minAPIMemoryBytes = 2 << 30
)

// apiMemoryLimits holds the defaults of an API node that depend on its memory.
type apiMemoryLimits struct {
	smallCallCount  int
	connectionBytes uint64
	heapBytes       int64
}

func getAPIMemoryLimits() apiMemoryLimits {
	memoryBytes, _ := runtimetune.GetAvailableMemory() // An unknown size counts as the minimum.
	return computeAPIMemoryLimits(memoryBytes, admission.GetDefaultMaxSmallCalls())
}

func computeAPIMemoryLimits(memoryBytes uint64, maxSmallCallCount int) apiMemoryLimits {
	memoryBytes = max(memoryBytes, minAPIMemoryBytes)
	return apiMemoryLimits{
		smallCallCount:  min(maxSmallCallCount, int(memoryBytes/8/admission.SmallCallCost)),
		connectionBytes: memoryBytes / 4,
		heapBytes:       int64(memoryBytes / 4 * 3),
	}
}
