//go:build !linux || !cgo

package runtimetune

// PrefaultBlockCache does nothing without the C heap.
func PrefaultBlockCache() {}

func removeTimerSlack() error { return nil }
