package storage

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Operations that take slowOperationTime on average wait for the disk. Cached ones take a fifth of that.
	slowOperationTime = 50 * time.Microsecond
	targetPartTime    = 250 * time.Microsecond
	maxPartCount      = 16
	// The mean covers about the last meanWindow operations.
	meanWindow = 1024
)

// operationTimer estimates the time of one read operation. It may lose concurrent updates.
type operationTimer struct{ meanNanoseconds atomic.Int64 }

func (t *operationTimer) recordOperations(count int, elapsed time.Duration) {
	mean := t.meanNanoseconds.Load()
	t.meanNanoseconds.Store((mean*meanWindow + int64(elapsed)) / int64(meanWindow+count))
}

// planExecution returns how many operations of a call one goroutine should execute. A call that computes
// takes maxPartCount slots. One that waits for the disk takes a slot for each part, so the count of
// concurrent disk reads does not depend on the size of the calls.
func (t *operationTimer) planExecution(call *readCall) (partSize int, slotCount int64) {
	operationCount, mean := len(call.operations), time.Duration(t.meanNanoseconds.Load())
	if hasFailedOnLoop := call.results != nil; hasFailedOnLoop {
		mean = max(mean, slowOperationTime)
	}
	if mean < slowOperationTime || operationCount == 0 {
		return operationCount, maxPartCount
	}
	partSize = max(int(targetPartTime/mean), (operationCount+maxPartCount-1)/maxPartCount)
	return partSize, int64((operationCount + partSize - 1) / partSize)
}

// executeConcurrently sets w.response. A call carries the reads of many clients, and in sequence
// each would wait for the disk reads of all the others. While operations are slow, the call is
// therefore divided into parts, whose disk reads overlap.
func (w *readWorker) executeConcurrently(call readCall, partSize int) error {
	if partSize >= len(call.operations) {
		return w.executeTimed(call, maxResponseBytes)
	}
	var parts []readCall
	for begin := 0; begin < len(call.operations); begin += partSize {
		parts = append(parts, call.getPart(begin, partSize))
	}
	for len(w.helpers) < len(parts)-1 {
		w.helpers = append(w.helpers, &readWorker{reader: w.reader})
	}
	helpers, errs := w.helpers[:len(parts)-1], make([]error, len(parts))
	var running sync.WaitGroup
	for i, helper := range helpers {
		running.Go(func() { errs[i+1] = helper.executeTimed(parts[i+1], maxResponseBytes/len(parts)) })
	}
	errs[0] = w.executeTimed(parts[0], maxResponseBytes/len(parts))
	running.Wait()
	for _, helper := range helpers {
		w.response = append(w.response, helper.response...)
		if cap(helper.response) > maxRetainedBytes/maxPartCount {
			helper.response = nil
		}
	}
	return cmp.Or(errs...)
}

func (w *readWorker) executeTimed(call readCall, byteLimit int) error {
	startTime := time.Now()
	err := w.executeOperations(call, byteLimit)
	w.reader.timer.recordOperations(len(call.operations), time.Since(startTime))
	return err
}
