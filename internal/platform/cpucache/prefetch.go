//go:build amd64 || arm64

package cpucache

// PrefetchRange asks the processor to load the addresses from start to end. It does not wait, and cannot fault.
func PrefetchRange(start, end uintptr)

// PrefetchAddresses is PrefetchRange for one byte at each of addresses. In one call the processor overlaps more misses.
//
//go:noescape
func PrefetchAddresses(addresses []uintptr)
