package stream

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
)

func TestCongestedNodeRefusesNoConsumerThatHasFallenBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate(admission.Config{MeasureCPULoad: func() admission.CPULoad { return admission.CPULoad{IsSaturated: true} }})
		go gate.Run(t.Context())
		time.Sleep(time.Second)
		readPage := func(ctx context.Context, backlog uint8) error {
			if err := admitPage(ctx, &Descriptor{}, &cursor{Backlog: backlog}, 2*recentVersionCount); err != nil {
				return err
			}
			return admission.Spend(ctx, maxPageBytes)
		}
		var consumers sync.WaitGroup
		for index := range uint8(40) {
			consumers.Go(func() {
				ticket := new(admission.Ticket)
				ticket.Open(gate, admission.Caller{}, nil)
				defer ticket.Release()
				if err := readPage(ticket, index%2*20); err != nil {
					t.Error(err)
				}
			})
		}
		consumers.Wait()
	})
}

func TestBacklogEncodesThePageSpan(t *testing.T) {
	for backlog, expected := range map[uint8]bool{
		0: false, encodeBacklog(0): true, encodeBacklog(minPacedPageSpan - 1): true, encodeBacklog(minPacedPageSpan): false,
	} {
		if actual := (&cursor{Backlog: backlog}).hasBacklogWithin(minPacedPageSpan); actual != expected {
			t.Errorf("hasBacklogWithin is %t for Backlog %d, expected %t", actual, backlog, expected)
		}
	}
}
