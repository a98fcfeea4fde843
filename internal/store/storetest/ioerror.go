package storetest

import (
	"os"
	"path"
	"syscall"
)

// Operation is a file operation that Disk.InjectErrors can fail.
type Operation string

// The operations that can fail. A failed write changes nothing. A failed sync
// behaves as on Linux: reads still return the unsynced bytes, but no later sync
// stores them unless they are written again.
const (
	OperationRead  Operation = "read"
	OperationWrite Operation = "write"
	OperationSync  Operation = "sync"
)

// ErrorFilter reports whether operation on the file at name fails. It runs
// under the disk's lock.
type ErrorFilter func(operation Operation, name string) bool

// IsTableRead is the ErrorFilter for reads of Pebble's table files.
func IsTableRead(operation Operation, name string) bool {
	return operation == OperationRead && path.Ext(name) == ".sst"
}

// InjectErrors makes the operations that filter selects return EIO, until it is
// called with nil or the power is cut.
func (d *Disk) InjectErrors(filter ErrorFilter) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.errorFilter = filter
}

// findInjectedError requires the disk's lock.
func (f *file) findInjectedError(operation Operation) error {
	if f.disk.errorFilter == nil || !f.disk.errorFilter(operation, f.name) {
		return nil
	}
	return &os.PathError{Op: string(operation), Path: f.name, Err: syscall.EIO}
}
