// Package prefetch starts to load memory into the CPU cache without waiting for it,
// so that several cache misses overlap. It never faults and is no access for the
// race detector.
package prefetch

import "unsafe"

// LoadBytes prefetches data.
func LoadBytes(data []byte) { loadLines(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) }

// LoadValue prefetches *value.
func LoadValue[T any](value *T) { loadLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }
