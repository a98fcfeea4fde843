//go:build !race

// The race detector has its own memory, and places the heap differently.

package runtimetune

import (
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
)

// statusAfterApply is the state of the process before any test has allocated from the tuned heap.
var statusAfterApply procfs.ProcStatus

// applyOnce tunes the test process, whose heap then ends in used, free memory.
var applyOnce = sync.OnceValue(func() error {
	runtime.GC()
	runtime.KeepAlive(make([]byte, 16<<20))
	runtime.GC()
	process, err := procfs.Self()
	err = errors.Join(err, Apply(true))
	if err == nil {
		statusAfterApply, err = process.NewStatus()
	}
	return err
})

func requireNoError(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func TestBallastIsNotResident(t *testing.T) {
	requireNoError(t, applyOnce())
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	if goal[0].Value.Uint64() < 2*ballastBytes || statusAfterApply.VmRSS > ballastBytes/2 {
		t.Errorf("heap goal %d and %d bytes resident, expected twice and under half of %d", goal[0].Value.Uint64(), statusAfterApply.VmRSS, ballastBytes)
	}
}

func TestHeapGrowsIntoAdvisedRange(t *testing.T) {
	requireNoError(t, applyOnce())
	if memoryBytes, _ := GetAvailableMemory(); memoryBytes < minHugePageMemoryBytes {
		t.Skipf("a process with %d bytes of memory uses no huge pages", memoryBytes)
	}
	allocation := make([]byte, 32<<20)
	address := uintptr(unsafe.Pointer(&allocation[len(allocation)/2])) // it may start in a small free span below
	if address < advisedAddress || address >= advisedAddress+hugePageHeapBytes {
		t.Errorf("an allocation is at %#x, outside the %d bytes from %#x", address, hugePageHeapBytes, advisedAddress)
	}
	runtime.KeepAlive(allocation)
}

func TestAvailableMemoryIsAtMostTheMachines(t *testing.T) {
	fs, err := procfs.NewDefaultFS()
	requireNoError(t, err)
	machine, err := fs.Meminfo()
	requireNoError(t, err)
	if actual, err := GetAvailableMemory(); err != nil || actual < 64<<20 || actual > *machine.MemTotalBytes {
		t.Errorf("%d bytes and error %v on a machine with %d", actual, err, *machine.MemTotalBytes)
	}
}

func TestHeapLimitLeavesHalfOfTheMemory(t *testing.T) {
	requireNoError(t, applyOnce())
	const memoryBytes = 1 << 30
	initialLimit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(initialLimit)
	for _, setting := range []string{"off", ""} {
		t.Setenv("GOMEMLIMIT", setting)
		expected := initialLimit
		if setting == "" && hasCacheOutsideHeap {
			expected = memoryBytes/2 + ballastBytes
		}
		LimitHeapSize(memoryBytes)
		if actual := debug.SetMemoryLimit(-1); actual != expected {
			t.Errorf("the limit is %d bytes with GOMEMLIMIT=%q, expected %d", actual, setting, expected)
		}
	}
}
