//go:build !linux

package eventloop

import "github.com/cockroachdb/pebble/v2/vfs"

// NewDisk returns a Disk that writes on goroutines.
func NewDisk(loop *Loop) Disk { return portableDisk{loop} }

func enableDirectWrites(vfs.File, int64) directMode { return directMode{} }
