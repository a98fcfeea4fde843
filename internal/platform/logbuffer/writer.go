// Package logbuffer keeps a slow or blocked log destination from stopping a node.
package logbuffer

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxPendingBytes holds about two seconds of audit entries at a node's highest rate of writes.
	maxPendingBytes = 8 << 20
	closeTimeout    = 2 * time.Second
)

// Writer passes each Write to its destination, in order, on a goroutine of its own. A
// Write that does not fit in the buffer is dropped whole, and counted. So is each
// line that the destination refuses.
type Writer struct {
	wakeup, stopped chan struct{}

	mutex        sync.Mutex
	pending      []byte
	droppedCount int64
	lastDropTime time.Time
	isClosed     bool
}

// NewWriter returns a Writer, which the caller must close.
func NewWriter(destination io.Writer) *Writer {
	w := &Writer{wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
	go w.copyTo(destination)
	return w
}

func (w *Writer) copyTo(destination io.Writer) {
	defer close(w.stopped)
	var batch []byte
	for range w.wakeup {
		w.mutex.Lock()
		batch, w.pending = w.pending, batch[:0]
		w.mutex.Unlock()
		if writtenCount, err := destination.Write(batch); err != nil {
			w.mutex.Lock()
			w.recordDropsLocked(bytes.Count(batch[writtenCount:], []byte("\n")))
			w.mutex.Unlock()
		}
	}
}

// Write never blocks or fails.
func (w *Writer) Write(entry []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed || len(w.pending)+len(entry) > maxPendingBytes {
		w.recordDropsLocked(1)
		return len(entry), nil
	}
	w.pending = append(w.pending, entry...)
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
	return len(entry), nil
}

func (w *Writer) recordDropsLocked(entryCount int) {
	w.droppedCount += int64(entryCount)
	w.lastDropTime = time.Now()
}

// GetDrops returns the count of dropped entries, and the time of the last.
func (w *Writer) GetDrops() (count int64, lastTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount, w.lastDropTime
}

// Close waits up to closeTimeout until the destination has all entries.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.wakeup)
	w.mutex.Unlock()
	select {
	case <-w.stopped:
	case <-time.After(closeTimeout):
	}
}
