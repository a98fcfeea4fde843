package admission

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const callTimeout = 5 * time.Second

// startGate runs a Gate until the end of a synctest bubble's test.
func startGate(t *testing.T, config Config) *Gate {
	gate := NewGate(config)
	var running sync.WaitGroup
	running.Go(func() { gate.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return gate
}

// startGateOnStore is startGate for a node that sends heartbeats through store.
func startGateOnStore(t *testing.T, config Config, store kv.Store) *Gate {
	gate, sender := startGate(t, config), heartbeat.NewSender(store, heartbeat.Node{}, func([]heartbeat.Node) {})
	var running sync.WaitGroup
	running.Go(func() { sender.Run(t.Context(), NewLoadSource(WithGate(t.Context(), gate)), slog.Default()) })
	t.Cleanup(running.Wait)
	return gate
}

// startCongestedGate returns a Gate whose CPU is saturated, and that has limited its batch work.
func startCongestedGate(t *testing.T, requestTimeout time.Duration) *Gate {
	gate := startGate(t, Config{RequestTimeout: requestTimeout, MeasureCPULoad: func() CPULoad { return CPULoad{IsSaturated: true} }})
	laminatest.RequireNoError(t, Pace(WithGate(t.Context(), gate), 1))
	time.Sleep(time.Second + probeInterval/2)
	return gate
}

// runCall runs work as one read, as the HTTP server does.
func runCall(gate *Gate, caller Caller, work func(context.Context) error) error {
	return runOperation(gate, caller, KindRead, work)
}

// runOperation is runCall for the one operation of kind.
func runOperation(gate *Gate, caller Caller, kind Kind, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	ticket := new(Ticket)
	ticket.Open(gate, caller, nil)
	defer ticket.Release()
	ticket.SetOperation(int(kind), kind)
	err := ticket.Start(ctx, time.Now(), false)
	if err == nil {
		err = ticket.CheckCallRate()
	}
	if err == nil {
		err = work(ticket)
	}
	outcome := OutcomeSuccess
	if err != nil {
		outcome = OutcomeThrottled
	}
	ticket.Finish(kind != KindBatch, outcome, 0, time.Now())
	return err
}

// spendFor returns work that spends cost and then takes duration.
func spendFor(cost int, duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		err := Prepay(ctx, cost)
		if err == nil {
			time.Sleep(duration)
		}
		return err
	}
}

// repeatUntil runs step on goroutineCount goroutines until end.
func repeatUntil(running *sync.WaitGroup, end time.Time, goroutineCount int, step func()) {
	for range goroutineCount {
		running.Go(func() {
			for time.Now().Before(end) {
				step()
			}
		})
	}
}

// callSeries is an open loop of calls, and their results.
type callSeries struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	successCount int
}

func (s *callSeries) startCalls(running *sync.WaitGroup, rate int, duration time.Duration, call func() error) {
	running.Go(func() {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
			running.Go(func() {
				start := time.Now()
				s.recordCall(start, call())
			})
		}
	})
}

func (s *callSeries) recordCall(start time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latencies = append(s.latencies, time.Since(start))
	if err == nil {
		s.successCount++
	}
}

func (s *callSeries) computeP99() time.Duration {
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*99/100]
}

// requireServed requires that every call has succeeded, and 99% of them within maxP99.
func (s *callSeries) requireServed(t *testing.T, maxP99 time.Duration) {
	t.Helper()
	if p99 := s.computeP99(); s.successCount < len(s.latencies) || p99 > maxP99 {
		t.Errorf("%d of %d calls succeeded with a p99 of %v, expected all within %v", s.successCount, len(s.latencies), p99, maxP99)
	}
}
