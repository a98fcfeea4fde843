// Package calltrace records where one call of a client spends its time. Each layer that makes
// the call wait adds that wait to a phase. A trace changes no result, and holds no item data.
package calltrace

import (
	"context"
	"sync"
	"time"
)

// Phase is a cause of a call's latency. docs/operate/monitoring.md explains each.
type Phase uint8

// The phases, in the order of a write. Other is what no layer has recorded.
const (
	Loop Phase = iota
	Admission
	Forward
	Group
	Version
	Read
	Batch
	Append
	Verdict
	Other
	PhaseCount
)

var phaseNames [PhaseCount]string = [PhaseCount]string{
	"loop", "admission", "forward", "group", "version", "read", "batch", "append", "verdict", "other",
}

func (p Phase) String() string { return phaseNames[p] }

// Summary is the content of a Trace.
type Summary struct {
	// Durations can add up to more than the call's duration if it waited on several goroutines at once.
	Durations [PhaseCount]time.Duration
	// peer is the address of the node that caused the longest single wait for any node, in peerPhase.
	peer      string
	peerWait  time.Duration
	peerPhase Phase
	// RetryCount counts the write's attempts that a conflict or a fault ended.
	RetryCount int
}

// FindMainCause returns the longest phase, and the address of the node that it waited for, or "" if none is known.
func (s *Summary) FindMainCause() (longest Phase, peer string) {
	for phase := range PhaseCount {
		if s.Durations[phase] > s.Durations[longest] {
			longest = phase
		}
	}
	if longest != s.peerPhase {
		return longest, ""
	}
	return longest, s.peer
}

// Trace is safe for concurrent use. Its zero value is empty, and a nil *Trace records nothing.
type Trace struct {
	mutex   sync.Mutex
	summary Summary
}

// ContextKey is the key under which a call's context has its *Trace.
type ContextKey struct{}

// Find returns the Trace of ctx, or nil.
func Find(ctx context.Context) *Trace {
	trace, _ := ctx.Value(ContextKey{}).(*Trace)
	return trace
}

// AddRetries adds to Summary.RetryCount.
func (t *Trace) AddRetries(count int) {
	if t != nil && count > 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.summary.RetryCount += count
	}
}

// Summarize returns the phases of a call that waited loopDelay for its event loop, and then took duration.
func (t *Trace) Summarize(loopDelay, duration time.Duration) (summary Summary) {
	if t != nil {
		t.mutex.Lock()
		summary = t.summary
		t.mutex.Unlock()
	}
	for _, recorded := range summary.Durations {
		duration -= recorded
	}
	summary.Durations[Loop] += loopDelay
	summary.Durations[Other] = max(duration, 0)
	return summary
}

// epoch lets readClock read only the monotonic clock, which halves its cost.
var epoch time.Time = time.Now()

func readClock() time.Duration { return time.Since(epoch) }

// Milestone is the end of a step that many calls share, such as a message or a batch. It is immutable.
type Milestone struct {
	time time.Duration
	// Peer is the address of the node that the step waited for, or empty.
	Peer string
}

// NewMilestone returns a Milestone at the current time.
func NewMilestone(peer string) *Milestone { return &Milestone{readClock(), peer} }

// Timer divides one wait into consecutive phases. One goroutine uses it.
type Timer struct {
	trace *Trace
	// phaseStart never decreases.
	phaseStart time.Duration
}

// StartTimer starts the first phase of a wait.
func (t *Trace) StartTimer() Timer {
	if t == nil {
		return Timer{}
	}
	return Timer{t, readClock()}
}

// EndPhase adds the time since the previous phase to phase. peer may be empty.
func (t *Timer) EndPhase(phase Phase, peer string) {
	if t.trace != nil {
		t.EndPhaseAt(phase, &Milestone{time: readClock()}, peer)
	}
}

// EndPhaseAt is EndPhase for a phase that ended at end. It adds nothing if the previous phase ended later.
func (t *Timer) EndPhaseAt(phase Phase, end *Milestone, peer string) {
	duration := end.time - t.phaseStart
	if t.trace == nil || duration <= 0 {
		return
	}
	t.phaseStart = end.time
	t.trace.mutex.Lock()
	defer t.trace.mutex.Unlock()
	summary := &t.trace.summary
	summary.Durations[phase] += duration
	if peer != "" && duration > summary.peerWait {
		summary.peer, summary.peerWait, summary.peerPhase = peer, duration, phase
	}
}
