//go:build amd64 || arm64

package cpucache

// PrefetchRange asks the processor to load the addresses from start to end. It does not wait, and cannot fault.
func PrefetchRange(start, end uintptr)
