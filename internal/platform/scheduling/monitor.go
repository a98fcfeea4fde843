// Package scheduling measures how long a machine keeps this process from running, as a hypervisor
// does that withholds CPU time, or a kernel that runs other programs.
//
// The measure is the mean lateness of a timer at random times, which is also the mean wait of a message
// from another node. A timer expires on any core that runs, so it misses most of a hypervisor's steal time,
// which therefore sets a lower bound. Neither depends much on the node's role, so nodes are comparable.
package scheduling

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/platform/processors"
)

const (
	// The time between samples is random, so that they follow no period of the machine.
	maxSampleInterval time.Duration = 100 * time.Millisecond
	maxSampleDelay    time.Duration = 100 * time.Millisecond
	// The delay is the median of windowCount windows, so a single pause does not count.
	windowDuration time.Duration = time.Second
	windowCount    int           = 3
	// slowFactor exceeds the ratio between the delays of equally slow machines.
	slowFactor time.Duration = 3
	// halfStolenDelay is what a message loses on a machine whose cores are stolen for half
	// of the time. journal/leader-choice.md has the measurement.
	halfStolenDelay time.Duration = 10 * time.Millisecond
)

// IsSlower reports whether delay exceeds that of machines like the one with referenceDelay by at least margin.
func IsSlower(delay, referenceDelay, margin time.Duration) bool {
	return delay >= slowFactor*referenceDelay+margin
}

// Monitor holds the recent scheduling delay of this process. The zero Monitor is ready to use.
type Monitor struct{ delay atomic.Int64 }

// GetDelay returns 0 until Run has measured two windows.
func (m *Monitor) GetDelay() time.Duration { return time.Duration(m.delay.Load()) }

// Run takes samples until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	m.runWindows(ctx, environment{wait.Sleep, processors.ReadCPUTime, readStealTime, processors.CountCores()})
}

// readStealTime returns the mean time that a hypervisor has withheld from each core, or 0 without Linux's /proc.
func readStealTime() time.Duration {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := files.Stat()
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second))
}

type environment struct {
	sleep         func(context.Context, time.Duration) bool
	readCPUTime   func() time.Duration
	readStealTime func() time.Duration
	coreCount     int
}

func (m *Monitor) runWindows(ctx context.Context, process environment) {
	var delays [windowCount]time.Duration
	for index := 0; ctx.Err() == nil; index++ {
		delays[index%windowCount] = process.measureWindow(ctx)
		sorted := delays
		slices.Sort(sorted[:])
		m.delay.Store(int64(sorted[windowCount/2]))
	}
}

// measureWindow scales the lateness by the share of its cores that the process left unused.
// One that keeps them busy delays itself, and would do so on any machine.
func (e environment) measureWindow(ctx context.Context) time.Duration {
	startTime, startCPUTime, startStealTime := time.Now(), e.readCPUTime(), e.readStealTime()
	var lateness, sampleCount time.Duration
	for ; time.Since(startTime) < windowDuration; sampleCount++ {
		interval := 1 + rand.N(maxSampleInterval)
		dueTime := time.Now().Add(interval)
		if !e.sleep(ctx, interval) {
			return 0
		}
		lateness += min(time.Since(dueTime), maxSampleDelay)
	}
	busyShare := (e.readCPUTime() - startCPUTime).Seconds() / time.Since(startTime).Seconds() / float64(e.coreCount)
	timerDelay := time.Duration(float64(lateness/max(sampleCount, 1)) * max(0, 1-busyShare))
	stolenShare := min((e.readStealTime()-startStealTime).Seconds()/time.Since(startTime).Seconds(), 0.9)
	return max(timerDelay, time.Duration(float64(halfStolenDelay)*stolenShare/(1-stolenShare)))
}
