package eventloop

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk executes the writes of LogFiles, one at a time, without blocking the loop.
type Disk interface {
	// startWrite calls done once write is durable or has failed.
	startWrite(write pageWrite, done func(error))
	// Close requires that no write is in progress.
	Close()
}

// pageWrite is a durable write of aligned pages.
type pageWrite struct {
	file     vfs.File
	isDirect bool
	pages    []byte
	offset   int64
}

func (w pageWrite) execute() error {
	if _, err := w.file.WriteAt(w.pages, w.offset); err != nil {
		return err
	}
	return w.file.SyncData()
}

// portableDisk writes and syncs on a goroutine.
type portableDisk struct{}

func (portableDisk) startWrite(write pageWrite, done func(error)) {
	go func() { done(write.execute()) }()
}

func (portableDisk) Close() {}
