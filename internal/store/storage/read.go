package storage

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// residentWorkerCount goroutines keep their buffers and grown stacks between calls.
	residentWorkerCount = 32
	maxWorkerCount      = 1024
	// A call waits up to versionTimeout for a version at most maxVersionLag ahead.
	versionTimeout = 100 * time.Millisecond
	maxVersionLag  = 500 * time.Millisecond
	// After maxResponseBytes, the remaining operations of a call are refused as busy.
	maxResponseBytes = 8 << 20
	// A worker keeps a buffer that holds a full scan, which takes many steps to grow.
	maxRetainedBytes = wire.MaxScanBytes * 3 / 2
)

type readCall struct {
	request []byte
	reply   rpc.Reply
	// isChecksum marks a call of methodChecksum.
	isChecksum bool
}

// reader runs MethodRead calls on a bounded set of goroutines.
type reader struct {
	ctx        context.Context
	metrics    *metrics
	history    *snapshotHistory
	subscriber *subscriber
	load       *loadTracker
	probes     chan<- probe
	fail       func(error)
	// idleWorkers is unbuffered, so a call never queues behind one that waits for its version.
	idleWorkers chan readCall
	workers     sync.WaitGroup
	// bulkSlots bounds the bulk calls that execute at once, so that they leave a thread
	// for small reads, the applier and the sequencer.
	bulkSlots chan struct{}
	timer     operationTimer

	mu          sync.Mutex
	workerCount int
}

func newReader(ctx context.Context, a *applier) *reader {
	return &reader{
		ctx: ctx, metrics: a.role.metrics, history: &a.history, subscriber: a.subscriber, load: &a.load,
		probes: a.emptySpans.probes, fail: a.fail, idleWorkers: make(chan readCall),
		bulkSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)),
	}
}

// startRead passes call to a worker, or returns false if there is none.
func (r *reader) startRead(call readCall) bool {
	if trySend(r.idleWorkers, call) {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.workerCount == maxWorkerCount || r.ctx.Err() != nil {
		return false
	}
	r.workerCount++
	isResident := r.workerCount <= residentWorkerCount
	r.workers.Go(func() { r.runWorker(call, isResident) })
	return true
}

// waitForReads returns when every worker has ended. r.ctx must have ended.
func (r *reader) waitForReads() {
	r.mu.Lock()
	hasWorkers := r.workerCount > 0 // the lock orders this after the last startRead
	r.mu.Unlock()
	if hasWorkers {
		r.workers.Wait()
	}
}

func (r *reader) runWorker(call readCall, isResident bool) {
	worker := readWorker{reader: r}
	worker.serveCall(call)
	for isResident {
		select {
		case call = <-r.idleWorkers:
			worker.serveCall(call)
		case <-r.ctx.Done():
			isResident = false
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.workerCount--
}

// refuseRead answers every operation in request with ReadBusy, and returns their count.
func refuseRead(request []byte, reply rpc.Reply) int {
	operations, err := wire.DecodeReadOperations(nil, request)
	if err != nil {
		reply.Fail(err)
		return 0
	}
	var response []byte
	for range operations {
		response = wire.AppendReadStatus(response, wire.ReadBusy)
	}
	reply.Send(response)
	return len(operations)
}

// waitForVersion returns when version is applied, or is not expected soon.
func (r *reader) waitForVersion(version kv.Version) {
	reached, isPublished := r.history.watchVersion(version)
	if isPublished {
		return
	}
	if reached == nil {
		r.subscriber.reportDelay(version)
		return
	}
	defer prometheus.NewTimer(r.metrics.versionWait).ObserveDuration()
	ticker := time.NewTicker(deliveryTimeout)
	defer ticker.Stop()
	for waited := time.Duration(0); waited < versionTimeout; {
		select {
		case <-reached:
			return
		case <-ticker.C:
			waited += deliveryTimeout
			r.subscriber.reportDelay(version)
		case <-r.ctx.Done():
			return
		}
	}
}
