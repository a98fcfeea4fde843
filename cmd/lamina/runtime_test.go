package main

import "testing"

func TestDefaultCacheSizeFitsTheMemory(t *testing.T) {
	for memoryBytes, expected := range map[uint64]byteSize{256 << 20: 64 << 20, 1 << 30: 256 << 20, 4 << 30: 1792 << 20, 16 << 30: 7936 << 20} {
		if actual := getDefaultCacheSize(memoryBytes); actual != expected {
			t.Errorf("cache size %d for %d bytes of memory, expected %d", actual, memoryBytes, expected)
		}
	}
}
