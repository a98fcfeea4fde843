package eventloop

import (
	"crypto/rand"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// testThread runs functions on one thread, as a loop's worker would between two moves.
type testThread struct {
	id    int
	calls chan func()
}

func startTestThread(t *testing.T) *testThread {
	thread := &testThread{calls: make(chan func())}
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		for call := range thread.calls {
			call()
		}
	}()
	t.Cleanup(func() { close(thread.calls) })
	thread.runCall(func() { thread.id = unix.Gettid() })
	return thread
}

func (h *testThread) runCall(call func()) {
	h.calls <- call
	h.calls <- func() {}
}

func (h *testThread) pollLoop(binding *threadBinding, isParking bool) {
	h.runCall(func() { binding.followThread(isParking) })
}

// requireCores checks that the thread is pinned to the core of claim, or is not pinned if that is nil.
func (h *testThread) requireCores(t *testing.T, s *threadScheduler, claim *coreClaim) {
	t.Helper()
	var actual unix.CPUSet
	expected := s.getCoresLocked(claim)
	if err := unix.SchedGetaffinity(h.id, &actual); err != nil || actual != *expected {
		t.Errorf("affinity = %x and error %v, expected %x", actual[0], err, expected[0])
	}
}

// newTestScheduler returns a scheduler with two bindings, which no real loop drives.
func newTestScheduler(t *testing.T) (s *threadScheduler, first, second *threadBinding) {
	s = newThreadScheduler(rand.Text(), nil)
	if s.allowed.Count() < 2 {
		t.Skip("the process has one core")
	}
	s.bindings = []*threadBinding{{scheduler: s}, {scheduler: s}}
	t.Cleanup(s.stop)
	return s, s.bindings[0], s.bindings[1]
}

func TestPinFollowsTheLoopBetweenThreads(t *testing.T) {
	a, b := startTestThread(t), startTestThread(t)
	s, first, second := newTestScheduler(t)
	a.pollLoop(first, false)
	first.setPinnedLocked(true)
	b.pollLoop(second, false)
	second.setPinnedLocked(true)
	if first.claim == nil || second.claim == nil || first.claim.core == second.claim.core {
		t.Fatalf("claims = %v and %v, expected two different cores", first.claim, second.claim)
	}
	a.requireCores(t, s, first.claim)
	b.requireCores(t, s, second.claim)

	b.pollLoop(first, false) // The first loop borrows the thread of the second, and returns.
	a.requireCores(t, s, nil)
	b.requireCores(t, s, first.claim)
	b.pollLoop(second, false)
	a.pollLoop(first, false)
	a.requireCores(t, s, first.claim)
	b.requireCores(t, s, second.claim)

	a.pollLoop(first, true)
	a.requireCores(t, s, nil)
	s.stop()
	b.pollLoop(second, false)
	b.requireCores(t, s, nil)
}

func TestNewThreadLosesAnInheritedPin(t *testing.T) {
	parent, child := startTestThread(t), startTestThread(t)
	s, binding, _ := newTestScheduler(t)
	parent.pollLoop(binding, false)
	binding.setPinnedLocked(true)
	configureThread(child.id, s.getCoresLocked(binding.claim), loopTimeSlice)
	s.knownThreadIDs = nil
	s.resetNewThreads()
	parent.requireCores(t, s, binding.claim)
	child.requireCores(t, s, nil)
}

func TestAllThreadsFollowAChangeOfTheAffinity(t *testing.T) {
	controller, idle := startTestThread(t), startTestThread(t)
	pinned, unpinned := startTestThread(t), startTestThread(t)
	s, first, second := newTestScheduler(t)
	unpinned.pollLoop(second, false)
	pinned.pollLoop(first, false)
	first.setPinnedLocked(true)
	allCores, otherCores := s.allowed, s.allowed
	otherCores.Clear(first.claim.core)

	for _, cores := range []unix.CPUSet{otherCores, allCores} {
		configureThread(controller.id, &cores, 0)
		controller.runCall(s.followAffinity)
		if s.allowed != cores || first.claim == nil || !cores.IsSet(first.claim.core) {
			t.Errorf("allowed = %x and claim = %v, expected %x and one of its cores", s.allowed[0], first.claim, cores[0])
		}
		pinned.requireCores(t, s, first.claim)
		unpinned.requireCores(t, s, nil)
		idle.requireCores(t, s, nil)
	}
}

func TestEachCoreHasOneClaim(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(2)
	allowed.Set(5)
	namespace := rand.Text()
	first, second := claimCore(namespace, &allowed, 5), claimCore(namespace, &allowed, 5)
	if first == nil || second == nil || first.core != 5 || second.core != 2 || claimCore(namespace, &allowed, 0) != nil {
		t.Fatalf("claims = %v and %v, expected the cores 5 and 2, and no third claim", first, second)
	}
	defer second.release()
	first.release()
	third := claimCore(namespace, &allowed, 0)
	if third == nil || third.core != 5 {
		t.Fatalf("claim = %v after a release, expected core 5", third)
	}
	third.release()
}

func TestSpareCoresExcludeThoseThatLoopsHaveOrLack(t *testing.T) {
	s, first, second := newTestScheduler(t)
	coreCount := s.allowed.Count()
	requireCount := func(maxCount, expected int) {
		t.Helper()
		if actual := s.countSpareCores(maxCount); actual != expected {
			t.Errorf("%d of at most %d cores are spare, expected %d", actual, maxCount, expected)
		}
	}
	requireCount(1, 1)
	requireCount(coreCount+1, coreCount)
	otherProcess := claimCore(s.namespace, &s.allowed, 0)
	defer otherProcess.release()
	requireCount(coreCount, coreCount-1)
	first.lacksCore = true
	requireCount(coreCount, coreCount-2)
	second.lacksCore = true
	requireCount(coreCount, max(coreCount-3, 0))
}

func TestLoopThatKeepsChangingThreadsIsNotFollowed(t *testing.T) {
	threads := [...]*testThread{startTestThread(t), startTestThread(t)}
	s, binding, _ := newTestScheduler(t)
	threads[0].pollLoop(binding, false)
	binding.setPinnedLocked(true)
	for index := range 2 * maxMovesPerInterval {
		threads[index%2].pollLoop(binding, false)
	}
	threads[0].requireCores(t, s, nil)
	threads[1].requireCores(t, s, nil)

	binding.moveCount.Store(0) // as runInterval does
	threads[1].pollLoop(binding, false)
	threads[1].requireCores(t, s, binding.claim)
}
