package eventloop

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// loopTimeSlice is the kernel's shortest. From Linux 6.12, a waking thread preempts one with a longer
// slice, and gets no more CPU time for it. Earlier kernels ignore the value.
const loopTimeSlice = 100 * time.Microsecond

// configureThread keeps the thread's nice value and policy. A timeSlice of 0 undoes loopTimeSlice. It
// ignores errors: the thread may have ended or a sandbox may refuse the calls, and only speed depends on them.
func configureThread(threadID int, cores *unix.CPUSet, timeSlice time.Duration) {
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && (timeSlice > 0 || attributes.Runtime == uint64(loopTimeSlice)) {
		attributes.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
	_ = unix.SchedSetaffinity(threadID, cores)
}

// readThreadFile returns no content if the thread has ended, or the kernel lacks the file.
func readThreadFile(threadID int, name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/%s", threadID, name))
	return string(content)
}

// readWaitTime returns the total time that a thread has spent in run queues, or 0.
func readWaitTime(threadID int) (waitTime time.Duration) {
	var runTime time.Duration
	_, _ = fmt.Sscan(readThreadFile(threadID, "schedstat"), &runTime, &waitTime)
	return waitTime
}

// readLastCore returns the core on which a thread last ran, or 0.
func readLastCore(threadID int) (core int) {
	const coreIndex = 36 // among the fields that follow the command's name
	status := readThreadFile(threadID, "stat")
	if fields := strings.Fields(status[strings.LastIndexByte(status, ')')+1:]); len(fields) > coreIndex {
		core, _ = strconv.Atoi(fields[coreIndex])
	}
	return core
}

func listThreadIDs() (threadIDs []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if threadID, err := strconv.Atoi(entry.Name()); err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// coreClaim keeps the loops of other processes off a core. It is a socket that is bound to an abstract
// name and never listens, so it needs no shared directory, and ends with its process.
type coreClaim struct{ core, descriptor int }

// claimCore returns the first unclaimed core of allowed from firstCore on, cyclically, or nil.
func claimCore(namespace string, allowed *unix.CPUSet, firstCore int) *coreClaim {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	const maxCoreCount = 1024 // of a unix.CPUSet
	for offset := range maxCoreCount {
		core := (firstCore + offset) % maxCoreCount
		if allowed.IsSet(core) && unix.Bind(descriptor, &unix.SockaddrUnix{Name: fmt.Sprint("@", namespace, core)}) == nil {
			return &coreClaim{core, descriptor}
		}
	}
	_ = unix.Close(descriptor)
	return nil
}

func (c *coreClaim) release() { _ = unix.Close(c.descriptor) }
