package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	claimNamespace = "lamina-loop-core-"
	// Following a loop to another thread takes about 0.1 ms under the scheduler's mutex, on which other loops then
	// block and change threads too. So after maxMovesPerInterval, a loop has no thread until the next interval.
	maxMovesPerInterval int32 = 8
)

// threadScheduler keeps a process's busy loops out of the kernel's run queues. Each gets a short
// time slice and, as pinningPolicy decides, a core that no other loop of the machine has.
//
// A loop cannot lock its thread, because a coroutine must be resumed with the lock state of its
// creation. So the settings follow the loop whenever the runtime moves it to another thread.
// Every step can be undone without a privilege, and none changes a thread's share of the CPU.
type threadScheduler struct {
	namespace string
	bindings  []*threadBinding

	mutex     sync.Mutex // guards the fields below, and those of the bindings
	isStopped bool
	// allowed is the process's affinity, which every thread has unless it runs a pinned loop.
	allowed unix.CPUSet
	// hasBoundThread means that a loop has had a thread since the last call of resetNewThreads.
	hasBoundThread bool

	// knownThreadIDs belongs to the controller, and holds the threads that resetNewThreads has seen.
	knownThreadIDs []int
}

// threadBinding connects a loop to its current thread.
type threadBinding struct {
	scheduler *threadScheduler
	loop      *Loop
	// threadID is 0 while the loop parks or moves too often. It changes only under the mutex, and no two bindings have the same.
	threadID atomic.Int64
	// moveCount counts the threads that the loop has had in the current interval.
	moveCount atomic.Int32
	claim     *coreClaim // nil unless the loop is pinned
	policy    pinningPolicy
	// lacksCore means that the loop was busy enough for a claim in the last interval, and has none.
	lacksCore bool
	// waitTime is that of the current interval, up to the moment at which the thread's total was threadWaitTime.
	waitTime, threadWaitTime time.Duration
	// busyTime is the loop's total at the start of the interval.
	busyTime time.Duration
}

// ScheduleThreads keeps the busy ones of loops out of the kernel's run queues until stop is
// called. A process has one such call at a time. It changes only speed, and only on Linux.
func ScheduleThreads(loops ...*Loop) (stop func()) {
	started, stopped := make(chan struct{}), make(chan struct{})
	var controller sync.WaitGroup
	controller.Go(func() {
		// This thread is locked before the scheduler exists, and is never configured. So its
		// affinity is the one that the operator or the container has set.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		s := newThreadScheduler(claimNamespace, loops)
		defer s.stop()
		close(started)
		ticker := time.NewTicker(pinningInterval)
		defer ticker.Stop()
		for previousTime := time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			elapsed := time.Since(previousTime)
			previousTime = previousTime.Add(elapsed)
			s.runInterval(elapsed)
		}
	})
	<-started
	return func() {
		close(stopped)
		controller.Wait()
	}
}

func newThreadScheduler(namespace string, loops []*Loop) *threadScheduler {
	s := &threadScheduler{namespace: namespace, knownThreadIDs: listThreadIDs()}
	_ = unix.SchedGetaffinity(0, &s.allowed) // It fails beyond 1,024 cores, and no core is then claimed.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, l := range loops {
		if poller, isEpoll := l.poller.(*epollPoller); isEpoll {
			binding := &threadBinding{scheduler: s, loop: l}
			s.bindings = append(s.bindings, binding)
			poller.binding.Store(binding)
		}
	}
	return s
}

// followThread runs on the loop at each poll. A loop that parks changes its thread too often to be followed.
func (b *threadBinding) followThread(isParking bool) {
	threadID := 0
	if !isParking && b.moveCount.Load() <= maxMovesPerInterval {
		threadID = unix.Gettid()
	}
	if int64(threadID) == b.threadID.Load() {
		return
	}
	if threadID != 0 && b.moveCount.Add(1) > maxMovesPerInterval {
		threadID = 0
	}
	s := b.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousID := b.unbindLocked()
	if threadID != 0 && !s.isStopped {
		for _, other := range s.bindings {
			if other.threadID.Load() == int64(threadID) {
				other.unbindLocked()
			}
		}
		b.threadID.Store(int64(threadID))
		b.threadWaitTime, s.hasBoundThread = readWaitTime(threadID), true
		defer b.configureLocked() // last, because the thread may then wait for its core
	}
	s.resetThreadLocked(previousID)
}

// unbindLocked returns the former thread, whose settings it does not change.
func (b *threadBinding) unbindLocked() (threadID int) {
	b.updateWaitTimeLocked()
	return int(b.threadID.Swap(0))
}

func (b *threadBinding) updateWaitTimeLocked() {
	if threadID := int(b.threadID.Load()); threadID != 0 {
		total := readWaitTime(threadID)
		b.waitTime, b.threadWaitTime = b.waitTime+max(total-b.threadWaitTime, 0), total
	}
}

func (b *threadBinding) configureLocked() {
	if threadID := int(b.threadID.Load()); threadID != 0 {
		configureThread(threadID, b.scheduler.getCoresLocked(b.claim), loopTimeSlice)
	}
}

// getCoresLocked returns the affinity of a thread that has claim, which may be nil.
func (s *threadScheduler) getCoresLocked(claim *coreClaim) *unix.CPUSet {
	if claim == nil {
		return &s.allowed
	}
	cores := new(unix.CPUSet)
	cores.Set(claim.core)
	return cores
}

func (s *threadScheduler) resetThreadLocked(threadID int) {
	if threadID != 0 {
		configureThread(threadID, &s.allowed, 0)
	}
}

// runInterval runs on a thread that has the process's affinity.
func (s *threadScheduler) runInterval(elapsed time.Duration) {
	s.followAffinity()
	for _, b := range s.bindings {
		busyTime := b.loop.GetStatistics().BusyTime
		b.moveCount.Store(0)
		s.mutex.Lock()
		b.updateWaitTimeLocked()
		sample := pinningSample{
			isPinned:  b.claim != nil,
			busyShare: float64(busyTime-b.busyTime) / float64(elapsed), waitShare: float64(b.waitTime) / float64(elapsed),
		}
		b.setPinnedLocked(b.policy.shouldPin(sample))
		b.busyTime, b.waitTime, b.lacksCore = busyTime, 0, b.claim == nil && sample.busyShare >= minClaimShare
		s.mutex.Unlock()
	}
	s.resetNewThreads()
}

// followAffinity applies a change of the calling thread's affinity to all other threads. From Linux 6.2,
// a thread stays within the mask that configureThread last set, even after its cpuset has grown.
func (s *threadScheduler) followAffinity() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.allowed
	_ = unix.SchedGetaffinity(0, &s.allowed)
	if s.allowed == previous {
		return
	}
	for _, threadID := range listThreadIDs() {
		if threadID != unix.Gettid() {
			s.resetThreadLocked(threadID)
		}
	}
	for _, b := range s.bindings {
		b.setPinnedLocked(b.claim != nil)
		b.configureLocked()
	}
}

// setPinnedLocked leaves the loop unpinned if every core is claimed.
func (b *threadBinding) setPinnedLocked(isPinned bool) {
	s, previous, threadID := b.scheduler, b.claim, int(b.threadID.Load())
	if b.claim != nil && (!isPinned || !s.allowed.IsSet(b.claim.core)) {
		b.claim.release()
		b.claim = nil
	}
	// The kernel's own choice avoids the cores that other containers use, whose claims are invisible here.
	if isPinned && b.claim == nil && threadID != 0 {
		b.claim = claimCore(s.namespace, &s.allowed, readLastCore(threadID))
	}
	if b.claim != previous {
		b.configureLocked()
	}
}

// resetNewThreads corrects the threads that a loop's thread has created, since they inherit its settings.
func (s *threadScheduler) resetNewThreads() {
	s.mutex.Lock()
	hasBoundThread := s.hasBoundThread
	s.hasBoundThread = slices.ContainsFunc(s.bindings, func(b *threadBinding) bool { return b.threadID.Load() != 0 })
	s.mutex.Unlock()
	if !hasBoundThread {
		return
	}
	threadIDs := listThreadIDs()
	for _, threadID := range threadIDs {
		if slices.Contains(s.knownThreadIDs, threadID) {
			continue
		}
		s.mutex.Lock()
		if !slices.ContainsFunc(s.bindings, func(b *threadBinding) bool { return b.threadID.Load() == int64(threadID) }) {
			s.resetThreadLocked(threadID)
		}
		s.mutex.Unlock()
	}
	s.knownThreadIDs = threadIDs
}

func (s *threadScheduler) stop() {
	s.mutex.Lock()
	s.isStopped = true
	for _, b := range s.bindings {
		s.resetThreadLocked(b.unbindLocked())
		b.setPinnedLocked(false)
	}
	s.mutex.Unlock()
	s.resetNewThreads()
}
