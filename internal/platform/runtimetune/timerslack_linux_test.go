//go:build cgo

package runtimetune

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

const monitorSlackNanoseconds = 1_000_000

// countThreadsWithSlack skips the test without the privilege to read another thread's slack.
func countThreadsWithSlack(t *testing.T) (count int) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, os.ErrPermission) {
			t.Skip("reading the timer slack of another thread needs CAP_SYS_NICE")
		}
		if string(slack) == fmt.Sprintln(monitorSlackNanoseconds) {
			count++
		}
	}
	return count
}

// The monitor is the only thread that runs no goroutine. Locked goroutines occupy all the others, and more.
func TestOnlyTheMonitorThreadHasTimerSlack(t *testing.T) {
	var locked sync.WaitGroup
	for range 100 {
		locked.Add(1)
		go func() {
			runtime.LockOSThread()
			if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack == monitorSlackNanoseconds {
				t.Error("a goroutine runs on a thread with the monitor's slack")
			}
			locked.Done()
			<-t.Context().Done()
		}()
	}
	locked.Wait()
	if count := countThreadsWithSlack(t); count != 1 {
		t.Errorf("%d threads have the slack, expected 1", count)
	}
}

func TestProcessWithoutTuningHasNoTimerSlack(t *testing.T) {
	const childVariable = "RUNTIMETUNE_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		if err := Apply(false); err != nil || countThreadsWithSlack(t) != 0 {
			t.Fatalf("error %v, and %d threads have the slack", err, countThreadsWithSlack(t))
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	command.Env = append(os.Environ(), childVariable+"=true")
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "PASS") {
		t.Errorf("error %v, output %s", err, output)
	}
}
