package bench

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/histogram"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const timelineBinWidth = 100 * time.Millisecond

type counter int

const (
	// Counted in the period in which the answer arrived.
	counterCalls counter = iota
	counterPayments
	counterDeclines

	// Counted in the period of the intended send time.
	counterFailedCalls  // every attempt was refused
	counterQueuedCalls  // waited because MaxInFlight calls were running
	counterDroppedCalls // waited too long and were never sent
	counterDuplicates
	counterAttempts
	counterRefusedAttempts
	counterUnknownAttempts
	counterCount
)

// periodStats holds the measurements of the warm-up or of one step.
type periodStats struct {
	Counters       [counterCount]int64
	Latencies      [callKindCount]histogram.Histogram // without LargeWrites
	LargeWrites    histogram.Histogram
	StreamLag      histogram.Histogram
	LargePages     histogram.Histogram // fetching and checking a GetRecords response of at least backlogResponseSize
	SchedulerDelay histogram.Histogram
}

func (s *periodStats) addCount(name counter, count int) {
	if count != 0 {
		atomic.AddInt64(&s.Counters[name], int64(count))
	}
}

func (s *periodStats) merge(other *periodStats) {
	for index, count := range other.Counters {
		s.Counters[index] += count
	}
	for kind := range s.Latencies {
		s.Latencies[kind].Merge(&other.Latencies[kind])
	}
	s.LargeWrites.Merge(&other.LargeWrites)
	s.StreamLag.Merge(&other.StreamLag)
	s.LargePages.Merge(&other.LargePages)
	s.SchedulerDelay.Merge(&other.SchedulerDelay)
}

// timelineBin holds the calls that ended within one timelineBinWidth.
type timelineBin struct {
	Writes, Reads  histogram.Histogram // answered calls
	FailedAttempts int64
}

// measurements is all that a generator measures. Those of several generators merge.
type measurements struct {
	Periods      []periodStats // the warm-up, each step, and the time after the last step
	Timeline     []timelineBin // empty unless requested
	CommitBitmap []uint64      // bit i is set if a write was answered in millisecond i
}

func (m *measurements) merge(other *measurements) {
	for index := range m.Periods {
		m.Periods[index].merge(&other.Periods[index])
	}
	for index := range m.Timeline {
		bin, otherBin := &m.Timeline[index], &other.Timeline[index]
		bin.Writes.Merge(&otherBin.Writes)
		bin.Reads.Merge(&otherBin.Reads)
		bin.FailedAttempts += otherBin.FailedAttempts
	}
	for index, word := range other.CommitBitmap {
		m.CommitBitmap[index] |= word
	}
}

// iterateCommitStalls yields each millisecond of [start, end) in which no write was
// answered, with the length of the stall up to the end of that millisecond.
func (m *measurements) iterateCommitStalls(start, end time.Duration) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(runTime, stall time.Duration) bool) {
		var stall time.Duration
		for millisecond := start.Milliseconds(); millisecond < end.Milliseconds(); millisecond++ {
			if m.CommitBitmap[millisecond/64]>>(millisecond%64)&1 == 1 {
				stall = 0
				continue
			}
			stall += time.Millisecond
			if !yield(time.Duration(millisecond)*time.Millisecond, stall) {
				return
			}
		}
	}
}

func (m *measurements) findLongestCommitStall(start, end time.Duration) (stallStart, length time.Duration) {
	for runTime, stall := range m.iterateCommitStalls(start, end) {
		if stall > length {
			stallStart, length = runTime+time.Millisecond-stall, stall
		}
	}
	return stallStart, length
}

// recorder assigns measurements to periods by run time. It is safe for concurrent use.
type recorder struct {
	measurements
	periodEnds []time.Duration
}

func newRecorder(plan *Plan) *recorder {
	r := &recorder{periodEnds: plan.listPeriodEnds()}
	r.Periods = make([]periodStats, len(r.periodEnds)+1)
	r.CommitBitmap = make([]uint64, r.getEndTime().Milliseconds()/64+1)
	if plan.Timeline {
		r.Timeline = make([]timelineBin, r.getEndTime()/timelineBinWidth)
	}
	return r
}

func (r *recorder) getEndTime() time.Duration { return r.periodEnds[len(r.periodEnds)-1] }

func (r *recorder) findPeriod(runTime time.Duration) int {
	index, _ := slices.BinarySearch(r.periodEnds, runTime+1)
	return index
}

func (r *recorder) getPeriod(runTime time.Duration) *periodStats {
	return &r.Periods[r.findPeriod(runTime)]
}

// getTimelineBin returns nil if there is no bin for runTime.
func (r *recorder) getTimelineBin(runTime time.Duration) *timelineBin {
	if index := int(runTime / timelineBinWidth); index < len(r.Timeline) {
		return &r.Timeline[index]
	}
	return nil
}

func (r *recorder) recordAttempts(call *scheduledCall, response *wire.Response, now time.Duration) {
	period := r.getPeriod(call.intendedAt)
	period.addCount(counterAttempts, response.Attempts)
	period.addCount(counterRefusedAttempts, response.RefusedAttempts)
	period.addCount(counterUnknownAttempts, response.UnknownAttempts)
	if bin := r.getTimelineBin(now); bin != nil {
		atomic.AddInt64(&bin.FailedAttempts, int64(response.RefusedAttempts+response.UnknownAttempts))
	}
}

func (r *recorder) recordLatency(call *scheduledCall, now time.Duration) {
	period := r.getPeriod(call.intendedAt)
	if call.payment.receiptSize > 0 {
		period.LargeWrites.Record(now - call.intendedAt)
	} else {
		period.Latencies[call.kind].Record(now - call.intendedAt)
	}
}

// recordCall records the end of a call. A failed call has a latency but adds no throughput.
func (r *recorder) recordCall(call *scheduledCall, answered bool, now time.Duration) {
	r.recordLatency(call, now)
	if !answered {
		r.getPeriod(call.intendedAt).addCount(counterFailedCalls, 1)
		return
	}
	if call.kind >= callOldestPending {
		return
	}
	r.getPeriod(now).addCount(counterCalls, 1)
	isWrite := call.kind == callPay || call.kind == callSettle
	if millisecond := now.Milliseconds(); isWrite && now < r.getEndTime() {
		atomic.OrUint64(&r.CommitBitmap[millisecond/64], 1<<(millisecond%64))
	}
	if bin := r.getTimelineBin(now); bin != nil && isWrite {
		bin.Writes.Record(now - call.intendedAt)
	} else if bin != nil {
		bin.Reads.Record(now - call.intendedAt)
	}
}
