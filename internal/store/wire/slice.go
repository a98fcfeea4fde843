package wire

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Slice holds every mutation of a batch that can affect one storage node's
// keys, in batch order. It may hold more: range clears are not clipped, and a
// versionstamped key may belong to another node once its stamp is known.
type Slice struct {
	ID BatchID
	// Recipient is the node that a pushed slice was cut for. Another node may have
	// taken its address, and must ignore the slice. It is 0 in a pulled slice.
	Recipient NodeID
	// Epoch names the topology that a pushed slice was cut for. The slice is
	// complete only if Node.GrownEpoch <= Epoch <= Topology.Epoch in the topology
	// at the batch's version. It is 0 in a pulled slice.
	Epoch     Epoch
	Mutations Mutations
}

// Append adds s to an encoded list of slices.
func (s *Slice) Append(buffer []byte) []byte {
	return appendBytes(appendUint(appendUint(appendBatchID(buffer, s.ID), s.Recipient), s.Epoch), s.Mutations)
}

// DecodeSlices decodes a list built with Slice.Append.
func DecodeSlices(input []byte) ([]Slice, error) {
	d := decoder{input: input}
	var decoded []Slice
	for d.hasMore() {
		decoded = append(decoded, Slice{d.readBatchID(), NodeID(d.readUint()), Epoch(d.readUint()), d.readBytes()})
	}
	return decoded, d.finish()
}

// PullRequest asks a log node for slices cut for Spans, which are sorted and
// disjoint. The response omits batches that the node does not hold, and ends
// early after MaxPullBytes, so only an empty response proves that all are absent.
type PullRequest struct {
	// Holder is the node that is asked. Another node at its address refuses the request.
	Holder NodeID
	IDs    []BatchID
	Spans  []kv.Range
}

// MaxPullBytes is the response size after which a log node adds no further slice.
const MaxPullBytes = 4 << 20

// Encode returns the binary form of r.
func (r *PullRequest) Encode() []byte {
	buffer := appendUint(appendUint(nil, r.Holder), len(r.IDs))
	for _, id := range r.IDs {
		buffer = appendBatchID(buffer, id)
	}
	for _, span := range r.Spans {
		buffer = appendBytes(appendBytes(buffer, span.Begin), span.End)
	}
	return buffer
}

// DecodePullRequest reverses PullRequest.Encode.
func DecodePullRequest(input []byte) (PullRequest, error) {
	d := decoder{input: input}
	request := PullRequest{Holder: NodeID(d.readUint()), IDs: make([]BatchID, d.readCount())}
	for i := range request.IDs {
		request.IDs[i] = d.readBatchID()
	}
	for d.hasMore() {
		request.Spans = append(request.Spans, kv.Range{Begin: d.readBytes(), End: d.readBytes()})
	}
	return request, d.finish()
}

// GetExtent returns the keys that mutation, a member of b, can affect. End is
// nil for a single key. The result may alias scratch, which grows as needed.
func (b *Batch) GetExtent(mutation *kv.Mutation, scratch *[]byte) kv.Range {
	switch mutation.Kind {
	case kv.KindClearRange, kv.KindIngest:
		return mutation.GetSpan()
	case kv.KindSetVersionstampedKey:
		prefix := mutation.Key[:mutation.StampOffset]
		bounds := binary.BigEndian.AppendUint64(append((*scratch)[:0], prefix...), uint64(b.MinVersion))
		bounds = binary.BigEndian.AppendUint64(append(bounds, prefix...), uint64(b.Expiry+1))
		*scratch = bounds
		return kv.Range{Begin: bounds[:len(bounds)/2], End: bounds[len(bounds)/2:]}
	default:
		return kv.Range{Begin: mutation.Key}
	}
}
