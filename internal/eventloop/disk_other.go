//go:build !linux

package eventloop

import "github.com/cockroachdb/pebble/v2/vfs"

// NewDisk returns a Disk that writes on goroutines.
func NewDisk(*Loop) Disk { return portableDisk{} }

func enableDirectWrites(vfs.File, int64) (isEnabled bool) { return false }
