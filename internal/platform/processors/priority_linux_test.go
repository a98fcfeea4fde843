package processors

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLowerPriorityAffectsOnlyItsGoroutine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer spareCount.Store(0)
	AddSpares()
	getNiceValue := func() int {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		return 20 - priority
	}
	initial, values := getNiceValue(), make(chan int)
	for range 50 {
		go func() {
			LowerPriority()
			runtime.Gosched()
			values <- getNiceValue()
		}()
		if actual, expected := <-values, min(initial+backgroundNiceIncrement, 19); actual != expected {
			t.Fatalf("nice value %d after LowerPriority, expected %d", actual, expected)
		}
		go func() { values <- getNiceValue() }()
		if actual := <-values; actual != initial {
			t.Fatalf("nice value %d on another goroutine, expected %d", actual, initial)
		}
	}
}
