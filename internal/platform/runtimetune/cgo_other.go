//go:build !linux || !cgo

package runtimetune

const hasCacheOutsideHeap = false

func removeTimerSlack() error { return nil }
