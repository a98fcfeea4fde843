package admission

import (
	"context"
	"sync"
	"testing"
	"time"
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

// runCall runs work as one call, as the HTTP server does.
func runCall(gate *Gate, caller Caller, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	ticket := new(Ticket)
	ticket.Open(gate, caller, nil)
	defer ticket.Release()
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
	ticket.Finish(true, outcome, 0, time.Now())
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
