package runtimetune

/*
#include <malloc.h>
#include <stdint.h>
#include <stdlib.h>

// Pebble's block cache is allocated with malloc. By default each thread has its own
// arena, which grows to its largest share of the cache and never shrinks. This runs
// before the first thread starts, and keeps everything in one heap.
__attribute__((constructor)) static void useOneHeap(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_MAX, 0);
	mallopt(M_TOP_PAD, 256 << 20);
	mallopt(M_TRIM_THRESHOLD, -1);
#endif
}

static uintptr_t findFreeRange(size_t size) {
	void *volatile range = malloc(size);
	uintptr_t address = (uintptr_t)range;
	free(range);
	return address;
}
*/
import "C"

import (
	"time"

	"golang.org/x/sys/unix"
)

// PrefaultBlockCache is prefaultHeap for the C heap. It never returns.
func PrefaultBlockCache() {
	// A block of probeBytes is too large for the gaps, so it comes from the heap's unused end.
	const probeBytes, maxLeadBytes = 4 << 20, 64 << 20
	firstAddress := uintptr(C.findFreeRange(probeBytes))
	mappedEnd := firstAddress&^(hugePageBytes-1) + hugePageBytes
	for range time.Tick(prefaultInterval) {
		address := max(uintptr(C.findFreeRange(probeBytes)), firstAddress)
		leadBytes := min(2*(address-firstAddress), maxLeadBytes) // an idle node stays small
		for mappedEnd < address+leadBytes && adviseHugePage(mappedEnd, unix.MADV_HUGEPAGE) && adviseHugePage(mappedEnd, unix.MADV_POPULATE_WRITE) {
			mappedEnd += hugePageBytes
		}
	}
}
