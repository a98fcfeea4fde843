package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacingRefusesNoSerialClientAtAnyRequestTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			gate := startCongestedGate(t, timeout)
			for index := range 20 {
				err := runCallWithTimeout(t, gate, timeout, spendFor(32<<20, 0))
				if err != nil {
					t.Fatalf("call %d with RequestTimeout %v: %v", index, timeout, err)
				}
			}
		})
	}
}

func TestPacingRefusesNoCallWithALimitedDelayAtAnyRequestTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			gate := startCongestedGate(t, time.Minute) // Its debts outlast every wait.
			for index := range 20 {
				err := runCallWithTimeout(t, gate, timeout, func(ctx context.Context) error {
					LimitDelay(ctx, time.Second)
					return Prepay(ctx, 32*mebibyte)
				})
				if err != nil {
					t.Fatalf("call %d with timeout %v: %v", index, timeout, err)
				}
			}
		})
	}
}

func runCallWithTimeout(t *testing.T, gate *Gate, timeout time.Duration, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	ticket := new(Ticket)
	ticket.Open(gate, Caller{}, nil)
	defer ticket.Release()
	_ = ticket.Start(ctx, time.Now(), false) // A slot is free.
	return work(ticket)
}
