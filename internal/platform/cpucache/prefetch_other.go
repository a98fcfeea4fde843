//go:build !amd64 && !arm64

package cpucache

// PrefetchRange does nothing on this architecture.
func PrefetchRange(_, _ uintptr) {}

// PrefetchAddresses does nothing on this architecture.
func PrefetchAddresses([]uintptr) {}
