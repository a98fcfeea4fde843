package eventloop

import (
	"time"
	_ "unsafe" // for go:linkname
)

// renewalInterval is just far enough below the runtime's 10 ms. Each renewal runs the goroutines that
// no other thread has taken yet, and can thereby move the loop as well.
const renewalInterval time.Duration = 7 * time.Millisecond

// timeSlice keeps the runtime from preempting a loop that holds its processor.
//
// A goroutine that has not passed through the scheduler for 10 ms goes to the global run queue. Another
// thread then often takes the loop, and waits behind the former one for the loop's core.
type timeSlice struct{ startTime time.Time }

func (s *timeSlice) renewIfDue() {
	if time.Since(s.startTime) >= renewalInterval {
		yieldOnProcessor()
		s.startTime = time.Now()
	}
}

// yieldOnProcessor is runtime.Gosched, but queues the goroutine on its own processor and wakes
// no other thread. The runtime keeps this symbol for other modules (go.dev/issue/67401).
//
//go:linkname yieldOnProcessor runtime.goyield
func yieldOnProcessor()
