package commitlog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Cutting a batch of fewer than minWorkerBatchBytes, decompressed, costs about as much as waking another loop.
const minWorkerBatchBytes = 12 << 10

// uncutAppend is an append whose slices are not yet pushed.
type uncutAppend struct {
	pendingAppend
	compressedMutations []byte
	targets             wire.Bitmap
}

// cutWorker cuts batches on one of Registration.WorkerLoops, in the order of their arrival.
type cutWorker struct {
	cutter      cutter
	job         *eventloop.Job
	queuedBytes atomic.Int64

	mutex sync.Mutex
	queue []uncutAppend
}

// newCutWorker returns a worker that passes each queued append to process.
func newCutWorker(loop *eventloop.Loop, process func(*cutter, uncutAppend)) *cutWorker {
	w := new(cutWorker)
	w.job = loop.NewJob(eventloop.PriorityHigh, func() {
		for _, uncut := range w.takeQueue() {
			process(&w.cutter, uncut)
			w.queuedBytes.Add(-int64(len(uncut.encoded)))
		}
	})
	return w
}

func (w *cutWorker) queueAppend(uncut uncutAppend) {
	w.queuedBytes.Add(int64(len(uncut.encoded)))
	w.mutex.Lock()
	w.queue = append(w.queue, uncut)
	w.mutex.Unlock()
	w.job.Schedule()
}

func (w *cutWorker) takeQueue() (queue []uncutAppend) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queue, w.queue = w.queue, nil
	return queue
}

// chooseCutWorker returns the first worker with the shortest queue, so a light load wakes only one.
func chooseCutWorker(workers []*cutWorker) *cutWorker {
	return slices.MinFunc(workers, func(x, y *cutWorker) int { return cmp.Compare(x.queuedBytes.Load(), y.queuedBytes.Load()) })
}
