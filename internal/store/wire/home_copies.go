package wire

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
)

// UnlistedHolder, in OrderedBatch.Holders, marks a batch that was ordered with copies in only its home region,
// which is that of the holders before the mark. Those after it have been sent the batch. A voter in another region
// appends the order record only once a log node outside the home region has the batch. That may be any log node.
// Stored format: no node has this id.
const UnlistedHolder NodeID = 0

// HasUnlistedHolder reports whether b has the mark UnlistedHolder.
func (b *OrderedBatch) HasUnlistedHolder() bool { return slices.Contains(b.Holders, UnlistedHolder) }

// GetHomeCopyCount returns how many copies of a batch stay in its client's region, if the cluster spans regions.
func (t *Topology) GetHomeCopyCount() int { return t.ReplicationFactor - 1 }

// HasHomeCopies reports whether ids lack only a copy outside region.
func (t *Topology) HasHomeCopies(ids []NodeID, region string) bool {
	isOutside := func(id NodeID) bool {
		node := t.FindNode(id)
		return node == nil || !node.AcceptsBatches() || node.Region != region
	}
	return t.SpansRegions && region != "" && len(ids) >= max(1, t.GetHomeCopyCount()) &&
		!slices.ContainsFunc(ids, isOutside)
}

// ForwardBatch makes a holder append its copy of a batch to another log node, and returns that node's response.
const ForwardBatch rpc.JSONMethod[ForwardBatchRequest, AppendResponse] = 50

// ForwardBatchRequest names a batch and the log node that should get it.
type ForwardBatchRequest struct {
	ID     BatchID `json:"id"`
	Target NodeID  `json:"target"`
}
