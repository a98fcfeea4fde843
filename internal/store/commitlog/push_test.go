package commitlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// runWithWorkerLoops is runWithLog with loopCount worker loops. getPushedSlices returns those of storage node 1.
func runWithWorkerLoops(t *testing.T, loopCount int, body func(f *fixture, getPushedSlices func() []wire.Slice)) {
	runWithLog(t, func(t *testing.T, f *fixture) {
		for range loopCount {
			f.workerLoops = append(f.workerLoops, eventloop.NewPortable())
			t.Cleanup(f.workerLoops[len(f.workerLoops)-1].Close)
		}
		f.crashAndRestart()
		var mutex sync.Mutex
		var pushed []wire.Slice
		f.server.Handle(wire.MethodPushSlices, func(payload []byte, reply rpc.Reply) {
			decoded, err := wire.DecodeSlices(payload)
			mutex.Lock()
			defer mutex.Unlock()
			pushed = append(pushed, decoded...)
			reply.Finish(nil, err)
		})
		body(f, func() []wire.Slice {
			time.Sleep(time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			return pushed
		})
	})
}

// buildMutations returns count mutations of about 1 KiB, which alternate between the two storage nodes.
func buildMutations(sequence uint64, count int) (mutations []kv.Mutation, ofFirstNode wire.Mutations) {
	for i := range count {
		key := fmt.Appendf(nil, "%c-%d-%d", "ax"[i%2], sequence, i)
		mutations = append(mutations, kv.Set(key, bytes.Repeat(key, 1024/len(key))))
		if i%2 == 0 {
			ofFirstNode = ofFirstNode.Append(0, &mutations[i])
		}
	}
	return mutations, ofFirstNode
}

func TestConcurrentBatchesOfAllSizesArePushedOnce(t *testing.T) {
	const batchCount = 60
	for _, loopCount := range []int{0, 1, 2, 5} {
		runWithWorkerLoops(t, loopCount, func(f *fixture, getPushedSlices func() []wire.Slice) {
			random, expected := rand.New(rand.NewPCG(uint64(loopCount), 0)), map[uint64]wire.Mutations{}
			var clients sync.WaitGroup
			for sequence := range uint64(batchCount) {
				mutations, slice := buildMutations(sequence, 2<<random.IntN(9))
				expected[sequence] = slice
				time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
				clients.Go(func() {
					if touched := f.appendBatch(sequence, 10, mutations...).Routing.Touched; !touched.Contains(1) || !touched.Contains(2) {
						f.t.Errorf("%d loops: batch %d touches the nodes %08b, expected 1 and 2", loopCount, sequence, touched)
					}
				})
			}
			clients.Wait()
			for _, slice := range getPushedSlices() {
				if !bytes.Equal(slice.Mutations, expected[slice.ID.Sequence]) {
					f.t.Errorf("%d loops: the slice of batch %d is wrong or repeated", loopCount, slice.ID.Sequence)
				}
				delete(expected, slice.ID.Sequence)
			}
			if queuedBytes := f.log.GetReport().QueuedBytes; len(expected) > 0 || queuedBytes != 0 {
				f.t.Errorf("%d loops: %d slices are missing and %d bytes queued, expected none", loopCount, len(expected), queuedBytes)
			}
		})
	}
}

func TestSmallBatchWakesNoWorkerLoop(t *testing.T) {
	runWithWorkerLoops(t, 2, func(f *fixture, getPushedSlices func() []wire.Slice) {
		f.appendBatch(1, 10, setKey("a"))
		if count := len(getPushedSlices()); count != 1 {
			f.t.Errorf("%d pushed slices, expected 1", count)
		}
		for index, loop := range f.workerLoops {
			if count := loop.GetStatistics().JobCount; count != 0 {
				f.t.Errorf("worker loop %d has run %d jobs, expected 0", index, count)
			}
		}
	})
}

func TestAppendDoesNotWaitForTheLoopThatPushes(t *testing.T) {
	runWithWorkerLoops(t, 2, func(f *fixture, getPushedSlices func() []wire.Slice) {
		f.appendBatch(1, 10, setKey("x")) // dials the connection
		resumed := make(chan struct{})
		f.workerLoops[1].NewJob(eventloop.PriorityHigh, func() { <-resumed }).Schedule()
		synctest.Wait()
		mutations, slice := buildMutations(2, 100)
		f.appendBatch(2, 10, mutations...)
		if queuedBytes := f.log.GetReport().QueuedBytes; queuedBytes < int64(len(slice)) {
			f.t.Errorf("%d queued bytes, expected the %d of the unsent slice", queuedBytes, len(slice))
		}
		close(resumed)
		if count := len(getPushedSlices()); count != 1 {
			f.t.Errorf("%d pushed slices, expected 1", count)
		}
	})
}

func TestStalledCutWorkerBoundsItsQueueAndLosesNoBatch(t *testing.T) {
	runWithWorkerLoops(t, 2, func(f *fixture, _ func() []wire.Slice) {
		resumed := make(chan struct{})
		f.log.cutWorkers[0] = newCutWorker(f.workerLoops[0], func(c *cutter, uncut uncutAppend) {
			<-resumed
			f.log.pushAndQueue(c, uncut)
		})
		mutation := kv.Set([]byte("x"), make([]byte, largeBatchBytes/2))
		_, _ = rand.NewChaCha8([32]byte{}).Read(mutation.Value)
		batch := wire.Batch{Expiry: 10, Mutations: wire.Mutations(nil).Append(0, &mutation)}
		const batchCount = maxQueuedBytes/(largeBatchBytes/2) + 10
		var durableCount, refusedCount atomic.Int32
		for batch.ID.Sequence = range uint64(batchCount) {
			request := wire.AppendPushTargets(batch.Append(nil), wire.Bitmap{1 << 1})
			f.client.Start(logAddress, wire.MethodAppend, request, func(_ []byte, err error) {
				if err == nil {
					durableCount.Add(1)
				} else {
					refusedCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if queuedBytes := f.log.GetReport().QueuedBytes; queuedBytes < maxQueuedBytes || queuedBytes > maxQueuedBytes+largeBatchBytes {
			f.t.Errorf("%d queued bytes, expected just above %d", queuedBytes, maxQueuedBytes)
		}
		expectedRefusedCount := refusedCount.Load()
		close(resumed)
		time.Sleep(time.Second)
		if expectedRefusedCount == 0 || durableCount.Load() != batchCount-expectedRefusedCount {
			f.t.Errorf("%d of %d batches are durable after %d refusals, expected some refusals and all other batches",
				durableCount.Load(), batchCount, expectedRefusedCount)
		}
	})
}
