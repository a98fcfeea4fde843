package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func (f *fixture) setRoundTrip(roundTrip time.Duration) {
	f.Network.SetLatencyModel(func(simnet.Packet) time.Duration { return roundTrip / 2 })
	time.Sleep(time.Second) // delivers the packets that have the previous latency
}

// countSteps returns the client's count of exchanges with the label step.
func (f *fixture) countSteps(step string) int {
	registry := prometheus.NewRegistry()
	f.client.(*store.Connection).RegisterMetrics(registry)
	families, err := registry.Gather()
	if err != nil {
		f.t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "lamina_store_step_seconds" && metric.GetLabel()[0].GetValue() == step {
				return int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return 0
}

func (f *fixture) requireReadVersion() {
	if _, err := f.client.GetReadVersion(f.newContext(time.Second)); err != nil {
		f.t.Error(err)
	}
}

// runArrivals starts callCount calls, interval apart, and returns the count of their exchanges with the label step.
func (f *fixture) runArrivals(step string, callCount int, interval time.Duration, call func(index int)) int {
	previousCount := f.countSteps(step)
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() { call(index) })
		time.Sleep(interval)
	}
	calls.Wait()
	return f.countSteps(step) - previousCount
}

func TestSequentialCallersWaitForNoTimer(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		const roundTrip = 100 * time.Microsecond
		f.setRoundTrip(roundTrip)
		f.requireReadVersion() // opens the connections
		f.runArrivals("version", 8, roundTrip/10, func(int) {
			for range 50 {
				startTime := time.Now()
				f.requireReadVersion()
				if duration := time.Since(startTime); duration > 2*roundTrip {
					t.Errorf("a call took %v of simulated time, expected at most two round trips of %v", duration, roundTrip)
				}
			}
		})
	})
}

func TestRepliesClockRoundsAndBatches(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		const roundTrip, callCount = 400 * time.Microsecond, 300
		f.setRoundTrip(roundTrip)
		// About seven calls are concurrent, which is too few for a tick.
		if count := f.runArrivals("version", callCount, roundTrip/5, func(int) { f.requireReadVersion() }); count > callCount/2 {
			t.Errorf("%d version rounds for %d calls, expected at most half as many", count, callCount)
		}
		version := f.getVersion()
		count := f.runArrivals("submit", callCount, roundTrip/2, func(index int) {
			if err := f.commitKey(fmt.Sprint(index), version, time.Second); err != nil {
				t.Error(err)
			}
		})
		if count > callCount/2 {
			t.Errorf("%d batches for %d commits, expected at most half as many", count, callCount)
		}
	})
}

func TestBusyLoopSendsFewerRounds(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.setRoundTrip(400 * time.Microsecond)
		countRounds := func() int {
			return f.runArrivals("version", 2000, 20*time.Microsecond, func(int) { f.requireReadVersion() })
		}
		idleCount := countRounds()
		// The job keeps the loop busy for 80% of the time.
		loop, busyEnd := f.client.(*store.Connection).Transport.GetLoop(), time.Now().Add(300*time.Millisecond)
		var job *eventloop.Job
		job = loop.NewJob(eventloop.PriorityNormal, func() {
			time.Sleep(80 * time.Microsecond)
			if time.Now().Before(busyEnd) {
				job.ScheduleAfter(20 * time.Microsecond)
			}
		})
		job.Schedule()
		time.Sleep(200 * time.Millisecond)
		if busyCount := countRounds(); busyCount > idleCount/2 {
			t.Errorf("%d rounds on a busy loop and %d on an idle one, expected at most half as many", busyCount, idleCount)
		}
		time.Sleep(time.Until(busyEnd) + time.Millisecond)
	})
}

// A late or lost reply must delay later calls by no more than the reply timeout.
func TestLateRepliesDoNotDelayLaterRoundsOrBatches(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		const roundTrip, callCount, maxDelay = 60 * time.Millisecond, 30, 20 * time.Millisecond
		const interval = roundTrip / 7
		f.Network.SetDelay(clientHost, roundTrip)
		// Until the mean latency has adapted, every voter is suspect and a round takes two round trips.
		for range 200 {
			f.requireReadVersion()
		}
		version := f.getVersion()
		for step, call := range map[string]func(index int){
			"version": func(int) { f.requireReadVersion() },
			"submit": func(index int) {
				if err := f.commitKey(fmt.Sprint(index), version, time.Second); err != nil {
					t.Error(err)
				}
			},
		} {
			durations := make([]time.Duration, callCount)
			f.runArrivals(step, callCount, interval, func(index int) {
				if index%2 == 0 { // The next call then arrives within the reply timeout of this one.
					time.Sleep(interval - 10*time.Microsecond)
				}
				startTime := time.Now()
				call(index)
				durations[index] = time.Since(startTime)
			})
			if longest := slices.Max(durations); longest > durations[0]+maxDelay {
				t.Errorf("%s: a call took %v of simulated time, expected at most %v more than the first call's %v",
					step, longest, maxDelay, durations[0])
			}
		}
	})
}
