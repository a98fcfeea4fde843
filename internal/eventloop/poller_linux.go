package eventloop

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 512
	// A loop is busy after minShortSleepCount consecutive sleeps below maxShortSleep.
	maxShortSleep      = 8 * time.Millisecond
	minShortSleepCount = 16
)

// busyPollerCount counts the busy pollers, each of which may hold one of the process's processors.
var busyPollerCount atomic.Int32

// epollPoller sleeps in one of two ways. A busy loop sleeps in a system call that the Go
// scheduler does not see, so it keeps its thread and its processor, and no other thread wakes.
// Any other loop parks its goroutine in the runtime's poller, so an idle process can sleep.
type epollPoller struct {
	// requestEpoll has the deferrable streams, and mainEpoll all other descriptors.
	mainEpoll, requestEpoll, wakeDescriptor int
	// parkingEpoll has timerDescriptor and, while isParkingEnabled, the events of the other two epolls.
	parkingEpoll, timerDescriptor int
	parkingFile                   *os.File
	parking                       syscall.RawConn
	isParkingEnabled              bool
	// parkingCallback is pollWhileParking, allocated once. parkingTimeout is 0 once that has set the timer.
	parkingCallback  func(uintptr) bool
	parkingTimeout   time.Duration
	parksForRequests bool

	// processorCount is 0 if the loop always parks: after NewParking, or if the kernel lacks epoll_pwait2 (before Linux 5.11).
	processorCount  int32
	shortSleepCount int
	timeSlice       timeSlice
	hasRequests     atomic.Bool
	binding         atomic.Pointer[threadBinding] // nil without ScheduleThreads
	events          []unix.EpollEvent

	mutex    sync.Mutex
	handlers []func(events uint32) // by descriptor
	// wakeMutex keeps wakeDescriptor open during a write. The loop never takes it: the write can preempt
	// its caller in favor of the loop, which would then block, and continue on another thread.
	wakeMutex sync.RWMutex
	isClosed  bool // changes under both mutexes
}

func newSystemPoller(mayHoldProcessor bool) (poller, error) {
	p := &epollPoller{events: make([]unix.EpollEvent, 0, 2*maxEventCount)}
	p.parkingCallback = p.pollWhileParking
	var errs [5]error
	p.mainEpoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.requestEpoll, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.parkingEpoll, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeDescriptor, errs[3] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.timerDescriptor, errs[4] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(errors.Join(errs[:]...),
		unix.SetNonblock(p.parkingEpoll, true), // os.NewFile then adds it to the runtime's poller.
		controlEpoll(p.mainEpoll, unix.EPOLL_CTL_ADD, p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.parkingEpoll, unix.EPOLL_CTL_ADD, p.timerDescriptor, unix.EPOLLIN),
		controlEpoll(p.parkingEpoll, unix.EPOLL_CTL_ADD, p.mainEpoll, 0),
		controlEpoll(p.parkingEpoll, unix.EPOLL_CTL_ADD, p.requestEpoll, 0))
	p.parkingFile = os.NewFile(uintptr(p.parkingEpoll), "epoll")
	if err == nil {
		p.parking, err = p.parkingFile.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	if errno := p.waitForMainEvents(0); mayHoldProcessor && (errno == 0 || errno == unix.EINTR) {
		p.processorCount = int32(runtime.GOMAXPROCS(0))
	}
	return p, nil
}

func controlEpoll(epoll, operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

func (p *epollPoller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	p.isClosed = true
	p.setShortSleepCount(0)
	_ = p.parkingFile.Close()
	for _, descriptor := range []int{p.mainEpoll, p.requestEpoll, p.wakeDescriptor, p.timerDescriptor} {
		_ = unix.Close(descriptor)
	}
}

func (p *epollPoller) wake() {
	p.wakeMutex.RLock()
	defer p.wakeMutex.RUnlock()
	if increment := uint64(1); !p.isClosed { // The counter cannot overflow, so the write cannot fail.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
}

func (p *epollPoller) collectEvents(timeout time.Duration, includesRequests bool) {
	includesRequests = includesRequests && p.hasRequests.Load()
	if !p.isParkingEnabled {
		p.timeSlice.renewIfDue()
	}
	if timeout == 0 {
		p.followThread()
		p.collectReadyEvents(includesRequests)
		return
	}
	startTime := time.Now()
	// One processor always remains for the goroutines.
	isBusy := p.shortSleepCount >= minShortSleepCount && busyPollerCount.Load() < p.processorCount
	p.setParkingEnabled(!isBusy)
	p.followThread()
	switch {
	case !isBusy:
		p.parkUntilEvent(min(timeout, maxSleep), includesRequests)
	case includesRequests:
		p.waitForAllEvents(min(timeout, maxShortSleep))
	default:
		_ = p.waitForMainEvents(min(timeout, maxShortSleep)) // A signal only ends the sleep early.
	}
	if time.Since(startTime) < maxShortSleep {
		p.setShortSleepCount(p.shortSleepCount + 1)
	} else {
		p.setShortSleepCount(0)
	}
}

func (p *epollPoller) followThread() {
	if binding := p.binding.Load(); binding != nil {
		binding.followThread(p.isParkingEnabled)
	}
}

func (p *epollPoller) setShortSleepCount(count int) {
	if count == minShortSleepCount {
		busyPollerCount.Add(1)
	} else if count == 0 && p.shortSleepCount >= minShortSleepCount {
		busyPollerCount.Add(-1)
	}
	p.shortSleepCount = count
}

func (p *epollPoller) collectReadyEvents(includesRequests bool) {
	p.appendEvents(p.mainEpoll)
	if includesRequests {
		p.appendEvents(p.requestEpoll)
	}
}

func (p *epollPoller) collectRequestEvents() { p.appendEvents(p.requestEpoll) }

func (p *epollPoller) appendEvents(epoll int) {
	free := p.events[len(p.events):][:maxEventCount]
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&free[0])), maxEventCount, 0, 0, 0)
	if errno == 0 {
		p.events = p.events[:len(p.events)+int(count)]
	}
}

// waitForMainEvents does not delay a garbage collection, because the runtime's preemption signal interrupts it.
func (p *epollPoller) waitForMainEvents(timeout time.Duration) unix.Errno {
	duration := unix.NsecToTimespec(int64(timeout))
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.mainEpoll), uintptr(unsafe.Pointer(unsafe.SliceData(p.events))), maxEventCount, uintptr(unsafe.Pointer(&duration)), 0, 0)
	if errno == 0 {
		p.events = p.events[:count]
	}
	return errno
}

func (p *epollPoller) waitForAllEvents(timeout time.Duration) {
	duration := unix.NsecToTimespec(int64(timeout))
	epolls := [...]unix.PollFd{{Fd: int32(p.mainEpoll), Events: unix.POLLIN}, {Fd: int32(p.requestEpoll), Events: unix.POLLIN}}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&epolls)), uintptr(len(epolls)), uintptr(unsafe.Pointer(&duration)), 0, 0, 0)
	for _, epoll := range epolls {
		if epoll.Revents != 0 {
			p.appendEvents(int(epoll.Fd))
		}
	}
}

// setParkingEnabled keeps the events of a busy loop from waking a thread in the runtime's poller.
func (p *epollPoller) setParkingEnabled(isEnabled bool) {
	if isEnabled == p.isParkingEnabled {
		return
	}
	p.isParkingEnabled = isEnabled
	var events uint32
	if isEnabled {
		events = unix.EPOLLIN
	}
	for _, epoll := range [...]int{p.mainEpoll, p.requestEpoll} {
		if err := controlEpoll(p.parkingEpoll, unix.EPOLL_CTL_MOD, epoll, events); err != nil {
			panic(err) // The descriptors are open, and a modification allocates nothing.
		}
	}
}

// parkUntilEvent uses a timerfd, because a runtime timer can be a millisecond late.
func (p *epollPoller) parkUntilEvent(timeout time.Duration, includesRequests bool) {
	p.parkingTimeout, p.parksForRequests = timeout, includesRequests
	_ = p.parking.Read(p.parkingCallback) // The file is open and has no deadline.
}

// pollWhileParking runs before the goroutine parks, and again when it wakes.
func (p *epollPoller) pollWhileParking(uintptr) (isDone bool) {
	p.collectReadyEvents(p.parksForRequests)
	if p.parkingTimeout == 0 || len(p.events) > 0 {
		return true
	}
	timer := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(p.parkingTimeout))}
	_ = unix.TimerfdSettime(p.timerDescriptor, 0, &timer, nil) // Its arguments are valid.
	p.parkingTimeout = 0
	return false
}

func (p *epollPoller) dispatchEvents() {
	for _, event := range p.events {
		var handle func(uint32)
		p.mutex.Lock()
		if int(event.Fd) < len(p.handlers) {
			handle = p.handlers[event.Fd]
		}
		p.mutex.Unlock()
		if handle != nil { // A stale event of a reused descriptor is a harmless notification.
			handle(event.Events)
		}
	}
	p.events = p.events[:0]
}

func (p *epollPoller) addDescriptor(epoll, descriptor int, events uint32, handle func(events uint32)) error {
	if epoll == p.requestEpoll && !p.hasRequests.Swap(true) {
		p.wake() // The current sleep ignores requestEpoll.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return errLoopClosed
	}
	if err := controlEpoll(epoll, unix.EPOLL_CTL_ADD, descriptor, events|unix.EPOLLET); err != nil {
		return err
	}
	for len(p.handlers) <= descriptor {
		p.handlers = append(p.handlers, nil)
	}
	p.handlers[descriptor] = handle
	return nil
}

func (p *epollPoller) removeDescriptor(epoll, descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if descriptor < len(p.handlers) { // addDescriptor may have failed.
		p.handlers[descriptor] = nil
	}
	if !p.isClosed {
		_ = controlEpoll(epoll, unix.EPOLL_CTL_DEL, descriptor, 0) // It fails only if the descriptor is absent.
	}
}

func (p *epollPoller) watchDescriptor(descriptor int, job *Job) (func(), error) {
	if err := p.addDescriptor(p.mainEpoll, descriptor, unix.EPOLLIN, func(uint32) { job.Schedule() }); err != nil {
		return nil, err
	}
	return func() { p.removeDescriptor(p.mainEpoll, descriptor) }, nil
}
