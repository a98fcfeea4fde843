package history

import (
	"cmp"
	"fmt"
	"time"
)

// Statistics describes the service that the clients received in an interval.
type Statistics struct {
	AttemptCount int
	// FailureCount counts attempts with no definite result.
	FailureCount int
	// FirstFailure is the earliest of those, or nil.
	FirstFailure *Attempt
	// CommitCount counts distinct acknowledged writes.
	CommitCount int
	// CommitStall is the longest time in which no write was acknowledged.
	CommitStall time.Duration
	// MaxReadLatency and MaxWriteLatency include retries. They bound the stall
	// of any key that a client used.
	MaxReadLatency, MaxWriteLatency time.Duration
}

func (s Statistics) String() string {
	text := fmt.Sprintf("%d attempts, %d failed, %d commits; commit stall %d ms, slowest read %d ms, slowest write %d ms",
		s.AttemptCount, s.FailureCount, s.CommitCount, s.CommitStall.Milliseconds(), s.MaxReadLatency.Milliseconds(), s.MaxWriteLatency.Milliseconds())
	if first := s.FirstFailure; first != nil {
		text += fmt.Sprintf("; first failure: %s from node %d at %.1fs", cmp.Or(first.ErrorCode, "no response"), first.NodeIndex, first.ReturnTime.Seconds())
	}
	return text
}

// ComputeStatistics covers the calls that overlap the interval from start to end.
func (h *History) ComputeStatistics(start, end time.Duration) Statistics {
	startTimes := map[int64]time.Duration{} // of the calls with no result yet
	for _, attempt := range h.Attempts {
		if startTime, isKnown := startTimes[attempt.ID]; !isKnown || attempt.InvokeTime < startTime {
			startTimes[attempt.ID] = attempt.InvokeTime
		}
	}
	var s Statistics
	lastCommitTime := start
	for _, attempt := range h.Attempts {
		outcome := attempt.getOutcome()
		if attempt.ReturnTime >= start && attempt.InvokeTime <= end {
			s.AttemptCount++
			if outcome.isRetryable() || outcome == invalid {
				s.FailureCount++
				if s.FirstFailure == nil {
					s.FirstFailure = attempt
				}
			}
		}
		startTime, isOpen := startTimes[attempt.ID]
		if !isOpen || !outcome.isDefinite() {
			continue
		}
		delete(startTimes, attempt.ID)
		if attempt.ReturnTime < start || startTime > end {
			continue
		}
		if attempt.Write == nil {
			s.MaxReadLatency = max(s.MaxReadLatency, attempt.ReturnTime-startTime)
			continue
		}
		s.MaxWriteLatency = max(s.MaxWriteLatency, attempt.ReturnTime-startTime)
		if outcome == succeeded && attempt.ReturnTime <= end {
			s.CommitCount++
			s.CommitStall, lastCommitTime = max(s.CommitStall, attempt.ReturnTime-lastCommitTime), attempt.ReturnTime
		}
	}
	s.CommitStall = max(s.CommitStall, end-lastCommitTime)
	return s
}
