// Package arrival wakes an open-loop generator when its next call is due.
//
// Latency is measured from a call's intended time, so a late wake-up is charged to the server.
// On Linux, a runtime timer of an idle process is up to a millisecond late, and a timerfd is not.
package arrival

import "time"

const (
	// minWait bounds the generator's wake-ups at a high rate.
	minWait = 50 * time.Microsecond
	// maxWait bounds the delay of calls that are queued during a wait, such as settlements.
	maxWait = 250 * time.Microsecond
)

// Timer belongs to one goroutine. Its zero value uses package time, and so works inside testing/synctest.
type Timer struct{ system systemTimer }

type systemTimer interface {
	sleep(duration time.Duration)
	close()
}

// Wait returns after delay, which it limits to the range from minWait to maxWait.
func (t Timer) Wait(delay time.Duration) {
	duration := min(max(delay, minWait), maxWait)
	if t.system == nil {
		time.Sleep(duration)
	} else {
		t.system.sleep(duration)
	}
}

// Close releases the timer.
func (t Timer) Close() {
	if t.system != nil {
		t.system.close()
	}
}
