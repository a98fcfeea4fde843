//go:build !linux || !cgo

package runtimetune

func removeTimerSlack() error { return nil }
