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

// Callers are expected to send only GetAdmittedShare of their work, which wastes no reads. Small
// commits are refused only above maxCallerShedPercent, when that has not been enough.
const maxCallerShedPercent = 80

func (c *Client) getAdmission() wire.Admission {
	if state := c.versions.newest.Load(); state != nil {
		return state.Admission
	}
	return wire.Admission{}
}

// refreshAdmission asks the leader for its state. A client whose commits are all refused,
// and whose read versions come from a local voter, would otherwise never receive a newer one.
func (c *Client) refreshAdmission() {
	if c.versions.getRecentState() == nil && c.versions.activeRoundCount.Load() == 0 {
		c.versions.joinNextRound(nil)
		c.requestFlush()
	}
}

func (c *Client) isSlow(id wire.NodeID) bool { return c.getAdmission().SlowNodes.Contains(id) }

// GetAdmittedShare returns the part of its full load, from 0 to 1, that the store asks this client for.
func (c *Client) GetAdmittedShare() float64 { return 1 - float64(c.getAdmission().ShedPercent)/100 }

func (c *Client) isAdmitted(request *kv.CommitRequest, size int64) bool {
	admission := c.getAdmission()
	if admission.LaggingNodes != "" && writesLaggingRange(&admission, c.locator.GetTopology(), request) {
		admission.ShedsBackground = true
	} else {
		admission.RangeShedPercent = 0
	}
	return rand.IntN(100) >= getShedPercent(admission, request, size, c.commits.pendingBytes.Load())
}

func writesLaggingRange(admission *wire.Admission, topology *wire.Topology, request *kv.CommitRequest) bool {
	for i := 0; i < len(request.Mutations) && topology.Epoch > 0; i++ {
		mutation := &request.Mutations[i]
		first := topology.FindRange(mutation.Key)
		last := first
		if mutation.IsRangeWrite() {
			last = topology.FindRange(mutation.GetSpan().End)
		}
		for index := first; index <= last; index++ {
			if admission.IsRangeLagging(&topology.Ranges[index]) {
				return true
			}
		}
	}
	return false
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
		percent := (int(admission.ShedPercent) - maxCallerShedPercent) * 100 / (100 - maxCallerShedPercent)
		return max(percent, int(admission.RangeShedPercent))
	case admission.ShedsBackground || admission.ShedPercent > 0 || pendingBytes >= maxPendingBulkBytes:
		return 100
	default:
		return 0
	}
}
