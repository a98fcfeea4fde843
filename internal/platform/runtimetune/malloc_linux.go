package runtimetune

/*
#include <malloc.h>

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
*/
import "C"

const hasCacheOutsideHeap = true
