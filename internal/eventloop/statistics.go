package eventloop

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Statistics counts a Loop's activity since its start.
type Statistics struct {
	JobCount, PollCount, SleepCount int64
	// WakeCount counts the sleeps that another goroutine ended.
	WakeCount   int64
	DetachCount int64
	// StallCount counts the jobs that lost their worker. In a synctest bubble each is a
	// bug. On a real clock, the kernel may also have kept the worker from running.
	StallCount int64
	// BlockingWriteCount counts the writes of a Disk that used a goroutine instead of asynchronous I/O.
	BlockingWriteCount int64
	// BusyTime is the time outside sleeps, up to the last poll.
	BusyTime time.Duration
}

// GetStatistics returns the current counts.
func (l *Loop) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.statistics.BlockingWriteCount = l.blockingWriteCount.Load()
	return l.statistics
}

// SumBusySeconds returns the sum of the BusyTime of loops.
func SumBusySeconds(loops []*Loop) (seconds float64) {
	for _, l := range loops {
		seconds += l.GetStatistics().BusyTime.Seconds()
	}
	return seconds
}

// Load is the backlog of a Loop.
type Load struct {
	QueueLength int
	// QueueDelay is the time for which the oldest runnable job has been queued.
	QueueDelay time.Duration
}

// GetLoad returns the backlog. It does not read the clock, so QueueDelay is as of the last poll.
func (l *Loop) GetLoad() Load {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load := Load{QueueLength: l.queue.length}
	for _, list := range l.queue.runnable {
		if list.head != nil {
			load.QueueDelay = max(load.QueueDelay, l.pollTime-list.head.queueTime)
		}
	}
	return load
}

// RegisterMetrics exports the sums of the statistics of a process's loops.
func RegisterMetrics(registerer prometheus.Registerer, loops ...*Loop) {
	addCounter := func(name, help string, getValue func(Statistics) float64) {
		promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (sum float64) {
			for _, l := range loops {
				sum += getValue(l.GetStatistics())
			}
			return sum
		})
	}
	addCounter("lamina_loop_busy_seconds_total", "Time for which the event loops were not sleeping, divided by their count. A rate near 1 means saturation.",
		func(s Statistics) float64 { return s.BusyTime.Seconds() / float64(len(loops)) })
	addCounter("lamina_loop_jobs_total", "Callbacks and task steps that the event loops have run.",
		func(s Statistics) float64 { return float64(s.JobCount) })
	addCounter("lamina_loop_sleeps_total", "Times that an event loop had no work and slept.",
		func(s Statistics) float64 { return float64(s.SleepCount) })
	addCounter("lamina_loop_wakes_total", "Sleeps of an event loop that another thread of the process ended.",
		func(s Statistics) float64 { return float64(s.WakeCount) })
	addCounter("lamina_loop_detachments_total", "Tasks that left an event loop to block or to compute.",
		func(s Statistics) float64 { return float64(s.DetachCount) })
	addCounter("lamina_loop_blocking_writes_total", "Log writes that blocked a thread instead of using asynchronous I/O.",
		func(s Statistics) float64 { return float64(s.BlockingWriteCount) })
	addCounter("lamina_loop_stalls_total", "Jobs that held an event loop for over 20 ms, so that another thread took it over.",
		func(s Statistics) float64 { return float64(s.StallCount) })
}
