//go:build !amd64 && !arm64

package eventloop

import (
	"fmt"
	"runtime"
)

// GetGoroutineID returns a nonzero value that no other live goroutine has.
func GetGoroutineID() (id uintptr) {
	var header [32]byte
	if _, err := fmt.Sscanf(string(header[:runtime.Stack(header[:], false)]), "goroutine %d", &id); err != nil {
		panic(fmt.Sprintf("eventloop: stack header %q has no goroutine id", header))
	}
	return id
}
