package client

import (
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A commit with bulkBytesPerCall for each of its calls, several times a payment, is a bulk commit.
	bulkBytesPerCall = 32 << 10
	// Bulk commits leave half of maxPendingCommitBytes to the others.
	maxPendingCommitBytes = 128 << 20
	maxPendingBulkBytes   = maxPendingCommitBytes / 2
)

func (c *Client) isAdmitted(request *kv.CommitRequest, size int64) bool {
	var admission wire.Admission
	if state := c.versions.newest.Load(); state != nil {
		admission = state.Admission
	}
	return rand.IntN(100) >= getShedPercent(admission, request, size, c.commits.pendingBytes.Load())
}

// getShedPercent returns the probability that request is refused. The costliest work goes
// first: placement sheds background and bulk commits, and the others only if that is not enough.
func getShedPercent(admission wire.Admission, request *kv.CommitRequest, size, pendingBytes int64) int {
	isBulk := size >= bulkBytesPerCall*int64(max(1, request.CallCount))
	switch {
	case request.Priority == kv.PriorityCleanup:
		return 0
	case pendingBytes >= maxPendingCommitBytes:
		return 100
	case !isBulk && request.Priority != kv.PriorityBackground:
		return int(admission.ShedPercent)
	case admission != wire.Admission{} || pendingBytes >= maxPendingBulkBytes:
		return 100
	default:
		return 0
	}
}
