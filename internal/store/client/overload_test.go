package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// slowReader replaces a node's reads. It has no key, and takes operationTime for each operation that starts with 'h'.
type slowReader struct {
	mutex    sync.Mutex
	idleTime time.Time
	// slowdown multiplies operationTime, if it is not 0.
	slowdown                  time.Duration
	servedCount, refusedCount *atomic.Int64
}

const operationTime, maxReaderQueue = 2 * time.Millisecond, 150 * time.Millisecond

func (r *slowReader) handleRead(request []byte, reply rpc.Reply) {
	operations, _ := wire.DecodeReadOperations(nil, request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queueTime, status, count := max(time.Until(r.idleTime), 0), wire.ReadAbsent, r.servedCount
	if queueTime > maxReaderQueue {
		queueTime, status, count = 0, wire.ReadBusy, r.refusedCount
	}
	var response []byte
	workTime := time.Duration(0)
	for _, operation := range operations {
		response = wire.AppendReadStatus(response, status)
		if operation.Begin[0] == 'h' {
			count.Add(1)
			workTime += operationTime * max(r.slowdown, 1)
		}
	}
	if status == wire.ReadBusy {
		reply.Send(response)
		return
	}
	r.idleTime = time.Now().Add(queueTime + workTime)
	response = wire.ReadDelays{ExecutionWait: queueTime}.Append(response)
	time.AfterFunc(queueTime+workTime, func() { reply.Send(response) })
}

// pauseAtRandom stops the reads for 20 to 50 ms about once a second, until ctx ends.
func (r *slowReader) pauseAtRandom(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, time.Duration(random.IntN(2000))*time.Millisecond) {
		r.mutex.Lock()
		pause := time.Duration(20+random.IntN(31)) * time.Millisecond
		r.idleTime = time.Now().Add(max(time.Until(r.idleTime), 0) + pause)
		r.mutex.Unlock()
	}
}

// readSeries is an open loop of calls that each read one key.
type readSeries struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
	// refusalCount counts the failures that tell the caller to back off.
	refusalCount int
}

func (s *readSeries) sendReads(
	f *fixture, gate *admission.Gate, kind admission.Kind, prefix string, rate int, duration time.Duration,
) {
	s.sendCalls(f, gate, kind, rate, duration, func(ctx context.Context, index int) error {
		key := fmt.Appendf([]byte(prefix), "%03d-%d", index*7919%1000, index)
		_, _, err := f.client.GetCapabilities().FreshReader.GetFresh(ctx, [][]byte{key})
		return err
	})
}

func (s *readSeries) sendCalls(
	f *fixture, gate *admission.Gate, kind admission.Kind, rate int, duration time.Duration,
	read func(ctx context.Context, index int) error,
) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for index := range rate * int(duration.Seconds()) {
		time.Sleep(time.Second / time.Duration(rate))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
			defer cancel()
			ticket, start := new(admission.Ticket), time.Now()
			ticket.Open(gate, admission.Caller{}, nil)
			defer ticket.Release()
			ticket.SetOperation(int(kind), kind)
			err := ticket.Start(ctx, start, false)
			if err == nil {
				err = read(ticket, index)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.latencies = append(s.latencies, time.Since(start))
			if err != nil {
				s.failureCount++
			}
			if errors.Is(err, admission.ErrRefused) || errors.Is(err, kv.ErrOverloaded) {
				s.refusalCount++
			}
		})
	}
}

func (s *readSeries) requireServed(t *testing.T, name string, maxP99 time.Duration) {
	slices.Sort(s.latencies)
	p99 := s.latencies[len(s.latencies)*99/100]
	t.Logf("%s: %d of %d calls failed, and p99 is %v", name, s.failureCount, len(s.latencies), p99)
	if s.failureCount > 0 || p99 > maxP99 {
		t.Errorf("%s: expected no failure and a p99 of at most %v", name, maxP99)
	}
}

// The replicas of one range serve 1,500 reads a second together, and get twice that.
func TestOverloadedRangeDelaysOnlyItsOwnReads(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6}, func(t *testing.T, f *fixture) {
		const onset, duration, capacity = 2 * time.Second, 3 * time.Second, 1500
		coldPrefix := f.findKeyOnOtherNodes("hot")
		var servedCount, refusedCount atomic.Int64
		for _, machine := range f.Machines {
			reader := &slowReader{servedCount: &servedCount, refusedCount: &refusedCount}
			machine.GetServer().Handle(wire.MethodRead, reader.handleRead)
		}
		connection := f.client.(*store.Connection)
		gate := admission.NewGate(admission.Config{MaxSmallCalls: 256, GetReadQueues: connection.GetReadQueues})
		go gate.Run(t.Context())
		var hotReads, coldReads, hotWrites readSeries
		var series sync.WaitGroup
		series.Go(func() { hotReads.sendReads(f, gate, admission.KindRead, "hot", 2*capacity, onset+duration) })
		time.Sleep(onset) // The limit of the bulkhead falls meanwhile.
		refusedCount.Store(0)
		series.Go(func() { coldReads.sendReads(f, gate, admission.KindRead, coldPrefix, 100, duration) })
		series.Go(func() { hotWrites.sendReads(f, gate, admission.KindWrite, "hot-account", 100, duration) })
		series.Wait()
		coldReads.requireServed(t, "reads of another range", 50*time.Millisecond)
		hotWrites.requireServed(t, "writes to the range", 2*maxReaderQueue)
		successCount := len(hotReads.latencies) - hotReads.failureCount + len(hotWrites.latencies)
		t.Logf("%d calls succeeded; the replicas served %d reads and refused %d",
			successCount, servedCount.Load(), refusedCount.Load())
		if successCount < capacity*int((onset+duration).Seconds())*9/10 ||
			refusedCount.Load() > int64(successCount/100) {
			t.Error("expected 90% of the capacity, and at most one refusal for 100 successful calls")
		}
	})
}

// The replicas of one range serve 1,500 reads a second together, and get 80% of that. While one is
// paused they are overloaded, and may refuse.
func TestPauseOfAReplicaNearCapacityFailsNoLaterRead(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for _, machine := range f.Machines {
			reader := &slowReader{servedCount: new(atomic.Int64), refusedCount: new(atomic.Int64)}
			machine.GetServer().Handle(wire.MethodRead, reader.handleRead)
		}
		getQueues := f.client.(*store.Connection).GetReadQueues
		gate := admission.NewGate(admission.Config{MaxSmallCalls: 1024, GetReadQueues: getQueues})
		go gate.Run(t.Context())
		f.Network.SetDelay(clientHost, 5*time.Millisecond)
		paused := f.Machines[(slices.Index(f.Machines, f.FindLeader())+1)%len(f.Machines)].Host
		time.AfterFunc(3*time.Second, func() { f.Network.SetPaused(paused, true) })
		time.AfterFunc(4*time.Second, func() { f.Network.SetPaused(paused, false) })
		var earlierReads, laterReads readSeries
		var earlierSender sync.WaitGroup
		earlierSender.Go(func() { earlierReads.sendReads(f, gate, admission.KindRead, "hot", 1200, 4*time.Second) })
		time.Sleep(4 * time.Second)
		laterReads.sendReads(f, gate, admission.KindRead, "hot", 1200, 3*time.Second)
		laterReads.requireServed(t, "reads after the pause", time.Second)
		earlierSender.Wait()
		const excessReadCount = 1200 - 1000 // This exceeds the capacity of two replicas during the pause.
		if earlierReads.failureCount > min(earlierReads.refusalCount, excessReadCount) {
			t.Errorf("%d earlier reads failed, and %d of those were refused; expected at most %d, all refused",
				earlierReads.failureCount, earlierReads.refusalCount, excessReadCount)
		}
	})
}

// Each of 40 storage nodes serves 250 reads a second, but one only 25. All of them pause now and then.
func TestLargeClusterWithPausesAndASlowNodeServesItsCapacity(t *testing.T) {
	const nodeCount, capacity = 40, 39 * 250
	runFixture(t, storetest.Options{NodeCount: 3 + nodeCount, StorageNodeCount: nodeCount}, func(t *testing.T, f *fixture) {
		var boundaries [][]byte
		for index := range 250 {
			boundaries = append(boundaries, fmt.Appendf(nil, "hot%03d", 4*index))
		}
		laminatest.RequireNoError(t, f.Admin.SplitAt(f.newContext(5*time.Second), boundaries))
		f.Admin.WaitUntilSpread(f.newContext(time.Minute), boundaries)
		f.requireCommit(f.client, "second")
		f.Network.SetDelay(clientHost, 3*time.Millisecond)
		for index, machine := range f.Machines[3:] {
			reader := &slowReader{slowdown: 2, servedCount: new(atomic.Int64), refusedCount: new(atomic.Int64)}
			if index == 0 {
				reader.slowdown = 20
			}
			machine.GetServer().Handle(wire.MethodRead, reader.handleRead)
			go reader.pauseAtRandom(t.Context(), rand.New(rand.NewPCG(uint64(index), 0)))
		}
		getQueues := f.client.(*store.Connection).GetReadQueues
		gate := admission.NewGate(admission.Config{MaxSmallCalls: 1024, GetReadQueues: getQueues})
		go gate.Run(t.Context())
		var reads, excessiveReads readSeries
		reads.sendReads(f, gate, admission.KindRead, "hot", capacity*3/4, 4*time.Second)
		reads.requireServed(t, "reads at 75% of the capacity", 400*time.Millisecond)
		startTime := time.Now()
		excessiveReads.sendReads(f, gate, admission.KindRead, "hot", 2*capacity, 3*time.Second)
		goodput := float64(len(excessiveReads.latencies)-excessiveReads.failureCount) / time.Since(startTime).Seconds()
		t.Logf("%.0f reads a second succeeded at twice the capacity of %d", goodput, capacity)
		if goodput < 0.8*capacity {
			t.Error("expected 80% of the capacity, including the onset and the end")
		}
	})
}

// findKeyOnOtherNodes splits the key space, and returns the start of a range that
// shares no replica with that of hotKey.
func (f *fixture) findKeyOnOtherNodes(hotKey string) string {
	boundaries := [][]byte{[]byte(hotKey)}
	for index := range 40 {
		boundaries = append(boundaries, fmt.Appendf(nil, "cold-%02d", index))
	}
	laminatest.RequireNoError(f.t, f.Admin.SplitAt(f.newContext(5*time.Second), boundaries))
	time.Sleep(10 * time.Second) // lets placement scatter the ranges
	f.requireCommit(f.client, "second")
	topology := f.client.(*store.Connection).Locator.GetTopology()
	hotReplicas := topology.Ranges[topology.FindRange([]byte(hotKey))].Replicas
	for _, key := range boundaries {
		replicas := topology.Ranges[topology.FindRange(key)].Replicas
		if !slices.ContainsFunc(replicas, func(id wire.NodeID) bool { return slices.Contains(hotReplicas, id) }) {
			return string(key)
		}
	}
	f.t.Fatalf("every range has one of the replicas %v", hotReplicas)
	return ""
}
