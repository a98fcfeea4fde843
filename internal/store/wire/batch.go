package wire

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// BatchID identifies a batch: a random id of the client process, and a counter.
type BatchID struct {
	Client, Sequence uint64
}

func appendBatchID(buffer []byte, id BatchID) []byte {
	return appendUint(appendUint(buffer, id.Client), id.Sequence)
}

func (d *decoder) readBatchID() BatchID { return BatchID{d.readUint(), d.readUint()} }

// Mutations is an encoded sequence of mutations, each with the position of its
// transaction in the batch. Any subsequence of its entries is also valid.
type Mutations []byte

// Append returns m with mutation added for the transaction at position.
func (m Mutations) Append(position int, mutation *kv.Mutation) Mutations {
	buffer := append(appendUint(m, position), byte(mutation.Kind))
	if mutation.AddNumber != 0 {
		buffer[len(buffer)-1] |= hasAddNumber
		buffer = appendUint(buffer, mutation.AddNumber)
	}
	if mutation.Kind == kv.KindSetVersionstampedKey {
		buffer = appendUint(buffer, mutation.StampOffset)
	}
	return appendBytes(appendBytes(buffer, mutation.Key), mutation.Value)
}

// DecodeNext decodes the first entry of m into mutation, and returns the
// position of its transaction and the remaining entries.
func (m Mutations) DecodeNext(mutation *kv.Mutation) (position int, remaining Mutations, err error) {
	d := decoder{input: m}
	position = int(d.readUint())
	*mutation = kv.Mutation{Kind: kv.MutationKind(d.readUint())}
	if mutation.Kind&hasAddNumber != 0 {
		mutation.Kind, mutation.AddNumber = mutation.Kind&^hasAddNumber, uint16(d.readUint())
	}
	if mutation.Kind == kv.KindSetVersionstampedKey {
		mutation.StampOffset = uint16(d.readUint())
	}
	mutation.Key, mutation.Value = d.readBytes(), d.readBytes()
	if d.hasFailed || mutation.Kind > kv.KindIngest || int(mutation.StampOffset) > len(mutation.Key) {
		return 0, nil, ErrMalformed
	}
	return position, d.input, nil
}

// Batch holds the mutations of a client's concurrent transactions. It can be
// ordered only at a version in (MinVersion, Expiry].
type Batch struct {
	ID                 BatchID
	MinVersion, Expiry kv.Version
	Mutations          Mutations
}

// ErrChecksum means that an encoded Batch is corrupt.
var ErrChecksum = errors.New("wire: batch checksum mismatch")

const checksumSize = 8

// Append adds an XXH3 checksum of the rest, the header fields and the compressed mutations.
// Stored format: the commit log holds this encoding.
func (b *Batch) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, checksumSize)...)
	buffer = appendUint(appendUint(appendBatchID(buffer, b.ID), b.MinVersion), b.Expiry)
	buffer = rpc.AppendCompressed(buffer, b.Mutations)
	binary.LittleEndian.PutUint64(buffer[start:], xxh3.Hash(buffer[start+checksumSize:]))
	return buffer
}

// DecodeBatchHeader verifies the output of Batch.Append, and decodes all but its mutations.
func DecodeBatchHeader(input []byte) (header Batch, compressedMutations []byte, err error) {
	if len(input) < checksumSize || binary.LittleEndian.Uint64(input) != xxh3.Hash(input[checksumSize:]) {
		return Batch{}, nil, ErrChecksum
	}
	d := decoder{input: input[checksumSize:]}
	header = Batch{ID: d.readBatchID(), MinVersion: d.readVersion(), Expiry: d.readVersion()}
	if d.hasFailed {
		return Batch{}, nil, ErrMalformed
	}
	return header, d.input, nil
}

// DecodeBatch verifies and decodes the output of Batch.Append.
func DecodeBatch(input []byte) (Batch, error) {
	batch, compressedMutations, err := DecodeBatchHeader(input)
	if err == nil {
		batch.Mutations, err = rpc.DecompressBlock(nil, compressedMutations)
	}
	return batch, err
}

// AppendPushTargets completes the payload of MethodAppend: after an encoded batch,
// the storage nodes that this holder sends slices to, and that bitmap's size.
func AppendPushTargets(encodedBatch []byte, targets Bitmap) []byte {
	return binary.LittleEndian.AppendUint32(append(encodedBatch, targets...), uint32(len(targets)))
}

// SplitPushTargets reverses AppendPushTargets.
func SplitPushTargets(input []byte) (encodedBatch []byte, targets Bitmap, err error) {
	end := len(input) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(input[end:])) > end {
		return nil, nil, ErrMalformed
	}
	begin := end - int(binary.LittleEndian.Uint32(input[end:]))
	return input[:begin], input[begin:end], nil
}

// Routing names the storage nodes that a batch touches in the topology of Epoch.
type Routing struct {
	Epoch   Epoch
	Touched Bitmap // of NodeID
}

// MayTouch reports whether node needs a slice of the batch: it is named, or has
// gained keys since the routing was computed.
func (r Routing) MayTouch(node *Node) bool {
	return r.Touched.Contains(int(node.ID)) || r.Epoch < node.GrownEpoch
}

func appendRouting(buffer []byte, routing Routing) []byte {
	return appendBytes(appendUint(buffer, routing.Epoch), routing.Touched)
}

func (d *decoder) readRouting() Routing { return Routing{Epoch(d.readUint()), d.readBytes()} }

// AppendResponse confirms that Holder has synced a batch to disk.
type AppendResponse struct {
	Holder  NodeID
	Routing Routing // zero if the request had no push targets
	// RegisteredEpoch is that of the process that answers. See Topology.SelectCurrentHolders.
	RegisteredEpoch Epoch
}

// Encode returns the binary form of r.
func (r *AppendResponse) Encode() []byte {
	return r.appendFields(make([]byte, 0, 32))
}

func (r *AppendResponse) appendFields(buffer []byte) []byte {
	return appendUint(appendRouting(appendUint(buffer, r.Holder), r.Routing), r.RegisteredEpoch)
}

func (d *decoder) readAppendResponse() AppendResponse {
	return AppendResponse{NodeID(d.readUint()), d.readRouting(), Epoch(d.readUint())}
}

// DecodeAppendResponse reverses AppendResponse.Encode.
func DecodeAppendResponse(input []byte) (AppendResponse, error) {
	d := decoder{input: input}
	response := d.readAppendResponse()
	return response, d.finish()
}
