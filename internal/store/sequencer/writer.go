package sequencer

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
)

// diskStallTimeout is the duration of a write from which the disk counts as failed.
const diskStallTimeout = 5 * time.Second

// logWriter syncs one update at a time on its own goroutine, and merges the
// changes that arrive meanwhile into the next. Its methods belong to the
// replica's goroutine, which passes each value of results to finishWrite.
type logWriter struct {
	log      *raftlog.Log
	requests chan raftlog.Update
	results  chan error

	next          raftlog.Update
	isDirty       bool
	nextCallbacks []func(error)

	isWriting      bool
	writeStartTime time.Time
	callbacks      []func(error)
}

func newLogWriter(log *raftlog.Log, metrics *metrics) *logWriter {
	w := &logWriter{log: log, requests: make(chan raftlog.Update, 1), results: make(chan error, 1)}
	go func() {
		defer close(w.results)
		for update := range w.requests {
			startTime := time.Now()
			err := log.Write(&update)
			metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
			w.results <- err
		}
	}()
	return w
}

func (w *logWriter) addEntries(entries []*raftpb.Entry) {
	w.next.Entries = append(w.next.Entries, entries...)
	w.isDirty = w.isDirty || len(entries) > 0
}

func (w *logWriter) addSnapshot(snapshot *raftpb.Snapshot, isReset bool) {
	w.next.Snapshot, w.isDirty = snapshot, true
	if isReset {
		w.next.IsReset, w.next.Entries = true, nil
	}
}

// runAfterSync calls callback once every change added so far is durable or has failed.
func (w *logWriter) runAfterSync(callback func(error)) {
	switch {
	case w.isDirty:
		w.nextCallbacks = append(w.nextCallbacks, callback)
	case w.isWriting:
		w.callbacks = append(w.callbacks, callback)
	default:
		callback(nil)
	}
}

func (w *logWriter) startWrite(hardState raftlog.HardState) {
	if !w.isDirty || w.isWriting {
		return
	}
	w.next.HardState = hardState
	w.requests <- w.next
	w.next, w.isDirty = raftlog.Update{}, false
	w.isWriting, w.writeStartTime = true, time.Now()
	w.callbacks, w.nextCallbacks = w.nextCallbacks, w.callbacks
}

func (w *logWriter) finishWrite(err error) {
	for _, callback := range w.callbacks {
		callback(err)
	}
	clear(w.callbacks)
	w.callbacks, w.isWriting = w.callbacks[:0], false
}

func (w *logWriter) isSlowerThan(duration time.Duration) bool {
	return w.isWriting && time.Since(w.writeStartTime) > duration
}

func (w *logWriter) close() error {
	close(w.requests)
	for range w.results {
	}
	w.callbacks = append(w.callbacks, w.nextCallbacks...)
	w.finishWrite(errStopped)
	return w.log.Close()
}
