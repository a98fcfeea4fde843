package raftlog

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

func (l *Log) getWatermarkPath() string { return l.fs.PathJoin(l.directory, "watermark") }

// storeWatermark records that l.lastFrame is durable. Its sync must follow that of the frame, or a power loss could leave it ahead of the log.
func (l *Log) storeWatermark() error {
	if l.watermarkFile == nil {
		file, err := l.fs.OpenReadWrite(l.getWatermarkPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.watermarkFile = file
		if err := l.syncDirectory(l.directory); err != nil {
			return err
		}
	}
	if err := durable.WriteWatermark(l.watermarkFile, l.lastFrame); err != nil {
		return err
	}
	return l.watermarkFile.SyncData()
}

func (l *Log) removeWatermark() error {
	if err := l.fs.Remove(l.getWatermarkPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
