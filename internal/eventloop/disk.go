package eventloop

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk executes the writes of LogFiles, one at a time, without blocking the loop.
type Disk interface {
	// startWrite calls done once write is durable or has failed.
	startWrite(write pageWrite, done func(error))
	// Close requires that no write is in progress.
	Close()
}

// directMode is the way in which a file is written. Its zero value uses the page cache.
type directMode struct {
	// isDirect means that the file's descriptor has O_DIRECT and O_DSYNC, so a write is durable when it ends.
	isDirect bool
	// An asynchronous write within the first nonblockingBytes of the file needs no flag to keep it from waiting.
	nonblockingBytes int64
}

// pageWrite is a durable write of aligned pages.
type pageWrite struct {
	directMode
	file   vfs.File
	pages  []byte
	offset int64
}

func (w pageWrite) execute() error {
	if _, err := w.file.WriteAt(w.pages, w.offset); err != nil || w.isDirect {
		return err
	}
	return w.file.SyncData()
}

// portableDisk writes and syncs on a goroutine.
type portableDisk struct{ loop *Loop }

func (d portableDisk) startWrite(write pageWrite, done func(error)) {
	d.loop.blockingWriteCount.Add(1)
	go func() { done(write.execute()) }()
}

func (portableDisk) Close() {}
