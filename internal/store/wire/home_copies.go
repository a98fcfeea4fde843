package wire

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/rpc"
)

// UnlistedHolder, in OrderedBatch.Holders, marks a batch that was ordered with copies in only its home region,
// which is that of the holders before the mark. Those after it accepted batches then, and were sent this one. A voter in another region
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

// A log node serves these two even before it has registered. Its AppendResponse is then zero.
const (
	// ForwardBatch makes a holder send its copy of a batch to another log node, and returns that node's response.
	ForwardBatch     rpc.JSONMethod[ForwardBatchRequest, AppendResponse] = 50
	MethodAppendCopy rpc.Method                                          = 52 // log: AppendCopyRequest -> AppendResponse
)

// ForwardBatchRequest names a batch and the log node that should get it.
type ForwardBatchRequest struct {
	ID            BatchID `json:"id"`
	TargetName    string  `json:"target_name"`
	TargetAddress string  `json:"target_address"`
}

// AppendCopyRequest is a forwarded batch. Its recipient pushes no slices, and sends MethodNotifyDurable.
type AppendCopyRequest struct {
	TargetName   string
	EncodedBatch []byte
}

// Encode returns the binary form of r.
func (r AppendCopyRequest) Encode() []byte {
	return appendBytes(appendBytes(nil, r.TargetName), r.EncodedBatch)
}

// DecodeAppendCopyRequest reverses AppendCopyRequest.Encode.
func DecodeAppendCopyRequest(input []byte) (AppendCopyRequest, error) {
	d := decoder{input: input}
	request := AppendCopyRequest{string(d.readBytes()), d.readBytes()}
	return request, d.finish()
}
