package raftlog

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
)

func (l *Log) getWatermarkPath() string { return l.fs.PathJoin(l.directory, "watermark") }

// storeWatermark records that l.lastFrame is durable. The file is not synced, since any earlier value is true as well.
func (l *Log) storeWatermark() error {
	if l.watermarkFile == nil {
		file, err := l.fs.OpenReadWrite(l.getWatermarkPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.watermarkFile = file
	}
	return durable.WriteWatermark(l.watermarkFile, l.lastFrame)
}

func (l *Log) removeWatermark() error {
	if err := l.fs.Remove(l.getWatermarkPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
