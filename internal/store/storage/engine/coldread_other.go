//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

func readCached(vfs.File, []byte, int64) (isComplete bool) { return false }
