package admission

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// A signature covers the body, so a body takes memory before its sender is known. This file
// keeps senders that have never authenticated from taking the memory of other calls.

// uploadBudget bounds the cost of the untrusted uploads of one size class.
type uploadBudget struct {
	*semaphore.Weighted
	maxBytes int64
}

func newUploadBudget(maxBytes int64) uploadBudget {
	return uploadBudget{semaphore.NewWeighted(maxBytes), maxBytes}
}

// uploadBudgets together stay below the half of MaxBulkBytes that new calls may fill.
type uploadBudgets struct {
	moderate, large uploadBudget
	waitingCount    atomic.Int32
}

// untrustedUpload holds heldBytes of budget, which is nil while the upload is small.
type untrustedUpload struct {
	isActive  bool
	budget    *uploadBudget
	heldBytes int64
}

func (u *untrustedUpload) releaseBudget() {
	if u.budget != nil {
		u.budget.Release(u.heldBytes)
	}
	u.budget, u.heldBytes = nil, 0
}

// SetUntrustedUpload says whether t is receiving a body on a connection that has never
// authenticated. Its costs meanwhile also count against the budget of such uploads.
func (t *Ticket) SetUntrustedUpload(isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upload.releaseBudget()
	t.upload.isActive = isActive
}

// reserveUpload covers a total cost. Like reserve, it waits only when it enters a class.
func (t *Ticket) reserveUpload(total int64) (isAdmitted bool) {
	budgets, upload := &t.gate.uploads, &t.upload
	budget := &budgets.moderate
	if total > maxModerateCost || upload.budget == &budgets.large {
		budget = &budgets.large
	}
	total = min(total, budget.maxBytes)
	if budget == upload.budget {
		total = max(total, upload.heldBytes)
		isAdmitted = total == upload.heldBytes || budget.TryAcquire(total-upload.heldBytes)
	} else {
		eventloop.Detach(t)
		ctx, cancel := context.WithTimeout(context.Background(), maxWait)
		defer cancel()
		budgets.waitingCount.Add(1)
		defer budgets.waitingCount.Add(-1)
		isAdmitted = budget.Acquire(ctx, total) == nil
		if isAdmitted {
			upload.releaseBudget()
		}
	}
	if isAdmitted {
		upload.budget, upload.heldBytes = budget, total
	}
	return isAdmitted
}

// IsShortOfMemory reports whether a bulk call or an upload is waiting for memory that others hold.
func (g *Gate) IsShortOfMemory() bool {
	return g.uploads.waitingCount.Load() > 0 || g.bulkQueue.IsShortOfMemory()
}
