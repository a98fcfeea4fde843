package api

import (
	"context"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// A transfer is stalled if it moves less than minTransferProgress bytes in stallInterval.
const (
	stallInterval       = time.Second
	minTransferProgress = 128 << 10
)

// transferSet holds the connections that are receiving or sending a large body. A client
// that stops in the middle keeps the memory of its call. That is harmless until another
// call needs the memory, and the stalled transfers are then aborted.
type transferSet struct {
	mutex        sync.Mutex
	byConnection map[*connection]*transfer
}

type transfer struct {
	ticket *admission.Ticket
	// checkedByteCount is the connection's count at the last check, or -1 before the first.
	checkedByteCount int64
}

func (s *transferSet) add(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byConnection == nil {
		s.byConnection = map[*connection]*transfer{}
	}
	s.byConnection[c] = &transfer{c.ticket, -1}
}

func (s *transferSet) remove(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byConnection, c)
}

func (s *transferSet) abortStalled(ctx context.Context, gate *admission.Gate) {
	for wait.Sleep(ctx, stallInterval) {
		isShortOfMemory := gate.IsShortOfMemory()
		s.mutex.Lock()
		for c, active := range s.byConnection {
			byteCount := c.transferredByteCount.Load()
			isStalled := active.checkedByteCount >= 0 && byteCount-active.checkedByteCount < minTransferProgress
			active.checkedByteCount = byteCount
			if !active.ticket.HoldsMemory() {
				active.checkedByteCount = -1 // It is we who make it wait.
			} else if isStalled && isShortOfMemory {
				_ = c.SetDeadline(time.Now()) // It fails only if the connection has closed.
			}
		}
		s.mutex.Unlock()
	}
}
