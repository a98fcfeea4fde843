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
			gate := NewGate(Config{RequestTimeout: timeout, MeasureCPULoad: func() CPULoad { return CPULoad{IsSaturated: true} }})
			go gate.Run(t.Context())
			time.Sleep(time.Second)
			for index := range 20 {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				ticket := new(Ticket)
				ticket.Open(gate, Caller{}, nil)
				_ = ticket.Start(ctx, time.Now(), false) // A slot is free.
				err := Prepay(ticket, 32<<20)
				ticket.Release()
				cancel()
				if err != nil {
					t.Fatalf("call %d with RequestTimeout %v: %v", index, timeout, err)
				}
			}
		})
	}
}
