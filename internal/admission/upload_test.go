package admission

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
)

func TestUntrustedUploadsLeaveMemoryForOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		startUpload := func(ticket *Ticket, cost int) error {
			ticket.Open(gate, Caller{Priority: PriorityHigh}, nil)
			ticket.SetUntrustedUpload(true)
			return errors.Join(Reserve(ticket, cost), Spend(ticket, 2*SmallCallCost))
		}
		tickets := make([]Ticket, 1000)
		var uploads sync.WaitGroup
		for index := range tickets {
			uploads.Go(func() { _ = startUpload(&tickets[index], []int{64 << 20, maxModerateCost}[index%2]) }) // Most are refused.
		}
		synctest.Wait()
		if !gate.IsShortOfMemory() {
			t.Error("IsShortOfMemory is false while uploads wait")
		}
		if err := runCall(gate, Caller{}, spendFor(16<<20, 0)); err != nil {
			t.Errorf("a bulk call beside the uploads: %v", err)
		}
		uploads.Wait()
		for index := range tickets {
			tickets[index].Release()
		}
		if err := startUpload(new(Ticket), 64<<20); err != nil {
			t.Errorf("an upload after the others have ended: %v", err)
		}
	})
}

func TestUntrustedUploadsHoldOnlyTheirLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		var ticket *Ticket
		for index, length := range []int{16 << 20, 16 << 20, 16 << 20, 16 << 20, 400_000} {
			ticket = new(Ticket)
			ticket.Open(gate, Caller{}, nil)
			defer ticket.Release()
			ticket.SetUntrustedUpload(true)
			if err := Prepay(ticket, RequestByteCost*length); err != nil {
				t.Fatalf("upload %d of %d bytes: %v", index, length, err)
			}
		}
		if err := ticket.FinishUpload(); err != nil || gate.heldBytes != RequestByteCost*400_000 {
			t.Errorf("FinishUpload returned %v with heldBytes %d, expected only the cost of the received body", err, gate.heldBytes)
		}
	})
}
