package admission

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// A signature covers the body, so a body takes memory before its sender is known. This file
// keeps senders that have never authenticated from taking the memory of other calls.

// uploadBudget bounds the body bytes of the untrusted uploads of one size class.
type uploadBudget struct {
	*semaphore.Weighted
	maxBytes int64
}

func newUploadBudget(maxBytes int64) uploadBudget {
	return uploadBudget{semaphore.NewWeighted(maxBytes), maxBytes}
}

// uploadBudgets are separate from the memory of bulk calls, so that an upload delays none of them.
type uploadBudgets struct {
	moderate, large uploadBudget
	waitingCount    atomic.Int32
	bodyBytes       atomic.Int64 // The sum over all uploads.
}

// untrustedUpload holds heldBytes of budget, which is nil while the upload is small.
type untrustedUpload struct {
	isActive  bool
	budget    *uploadBudget
	heldBytes int64
	bodyBytes int64 // Exceeds heldBytes if the body is larger than the whole budget.
}

func (u *untrustedUpload) releaseBudget(budgets *uploadBudgets) {
	if u.budget != nil {
		budgets.bodyBytes.Add(-u.bodyBytes)
		u.budget.Release(u.heldBytes)
	}
	u.budget, u.heldBytes, u.bodyBytes = nil, 0, 0
}

// SetUntrustedUpload says whether t is receiving a body on a connection that has never
// authenticated. Until FinishUpload, it then holds only the body's length, in the budget of such uploads.
func (t *Ticket) SetUntrustedUpload(isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upload.isActive = isActive
}

// FinishUpload waits until the cost of a completely received body is admitted.
// The upload's budget covers the body meanwhile.
func (t *Ticket) FinishUpload() error {
	t.SetUntrustedUpload(false)
	err := t.reserve(t.spent.Load(), 0)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upload.releaseBudget(&t.gate.uploads)
	return err
}

// reserveUpload covers a body of total bytes. Like reserve, it waits only when it enters a class.
func (t *Ticket) reserveUpload(total int64) (isAdmitted bool) {
	budgets, upload := &t.gate.uploads, &t.upload
	budget := &budgets.moderate
	if total > maxModerateCost || upload.budget == &budgets.large {
		budget = &budgets.large
	}
	bodyBytes := max(total, upload.bodyBytes)
	total = min(bodyBytes, budget.maxBytes)
	if budget == upload.budget {
		isAdmitted = total == upload.heldBytes || budget.TryAcquire(total-upload.heldBytes)
	} else {
		eventloop.Detach(t)
		ctx, cancel := context.WithTimeout(context.Background(), maxWait)
		defer cancel()
		budgets.waitingCount.Add(1)
		defer budgets.waitingCount.Add(-1)
		isAdmitted = budget.Acquire(ctx, total) == nil
		if isAdmitted {
			upload.releaseBudget(budgets)
		}
	}
	if isAdmitted {
		budgets.bodyBytes.Add(bodyBytes - upload.bodyBytes)
		upload.budget, upload.heldBytes, upload.bodyBytes = budget, total, bodyBytes
	}
	return isAdmitted
}

// IsShortOfMemory reports whether a bulk call or an upload is waiting for memory that others hold.
func (g *Gate) IsShortOfMemory() bool {
	return g.uploads.waitingCount.Load() > 0 || g.bulkQueue.IsShortOfMemory()
}
