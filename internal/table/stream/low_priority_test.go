package stream

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// readLowPriorityPage admits a full page of a consumer with a backlog, which holds its memory for 100 ms.
func readLowPriorityPage(t *testing.T, gate *admission.Gate) error {
	ticket := new(admission.Ticket)
	ticket.Open(gate, admission.Caller{Priority: admission.PriorityLow}, nil)
	defer ticket.Release()
	if err := ticket.Start(t.Context(), time.Now(), true); err != nil {
		return err
	}
	time.Sleep(time.Millisecond) // The read version.
	if err := admitPage(ticket, &Descriptor{}, &cursor{Backlog: 20}, 2*recentVersionCount); err != nil {
		return err
	}
	time.Sleep(100 * time.Millisecond)
	return admission.Spend(ticket, recordByteCost*maxPageBytes)
}

func TestLowPriorityPagesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := admission.NewGate(admission.Config{})
		var consumers sync.WaitGroup
		for index := range 100 {
			consumers.Go(func() {
				if err := readLowPriorityPage(t, gate); err != nil {
					t.Errorf("page %d on an idle node: %v", index, err)
				}
			})
		}
		consumers.Wait()
	})
}
