//go:build amd64 || arm64

package eventloop

// GetGoroutineID returns a nonzero value that no other live goroutine has: the
// address of the runtime's descriptor, which is only compared and never dereferenced.
func GetGoroutineID() uintptr
