package runtimetune

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/beacon-ledger/lamina/internal/platform/processors"
)

const (
	hugePageBytes           = 2 << 20
	hugePageHeapBytes       = 2 << 30
	reservedDescriptorCount = 8192
	prefaultInterval        = 250 * time.Millisecond
	// Huge pages keep about 200 MB resident that the runtime counts as released.
	minHugePageMemoryBytes = 1536 << 20
)

// advisedAddress is the start of the range that has huge pages.
var advisedAddress uintptr

// reserveKernelResources only affects speed, so it ignores errors.
func reserveKernelResources() {
	if memoryBytes, _ := GetAvailableMemory(); memoryBytes >= minHugePageMemoryBytes {
		reserveHugePages()
	}

	// Each doubling of the descriptor table blocks new connections for an RCU grace period.
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, reservedDescriptorCount); err == nil {
		_ = unix.Close(descriptor)
	}
}

func reserveHugePages() {
	// The advice stays with the address range, which the heap then grows into.
	pieces := allocateUntouched(hugePageHeapBytes)
	for _, piece := range pieces {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
	}
	advisedAddress = uintptr(unsafe.Pointer(&pieces[0][0]))
	debug.FreeOSMemory()
	go prefaultHeap(advisedAddress)
}

// prefaultHeap maps the pages that the heap is about to grow into, and changes no
// content. In a virtual machine the first access to a huge page can take 10 ms,
// which would otherwise stall whichever goroutine allocates there.
func prefaultHeap(heapAddress uintptr) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	var mappedBytes, peakBytes, previousReleasedBytes uint64
	for range time.Tick(prefaultInterval) {
		metrics.Read(samples)
		goalBytes := max(samples[0].Value.Uint64(), ballastBytes) - ballastBytes
		objectBytes := max(samples[1].Value.Uint64(), ballastBytes) - ballastBytes
		stackBytes, releasedBytes := samples[2].Value.Uint64(), samples[3].Value.Uint64()
		if releasedBytes > previousReleasedBytes {
			mappedBytes = 0
		}
		peakBytes, previousReleasedBytes = max(peakBytes, objectBytes), releasedBytes
		// The allocator takes the lowest free address. The first bound keeps an idle node small.
		for ; mappedBytes < min(2*peakBytes+stackBytes, goalBytes+goalBytes/8+stackBytes, hugePageHeapBytes); mappedBytes += hugePageBytes {
			if !adviseHugePage(heapAddress+uintptr(mappedBytes), unix.MADV_POPULATE_WRITE) {
				return // Linux before 5.14 lacks this advice.
			}
			processors.YieldCore()
		}
	}
}

func adviseHugePage(address, advice uintptr) (hasSucceeded bool) {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, advice)
	return errno == 0
}
