package wire

import "github.com/beacon-ledger/lamina/internal/rpc"

const (
	// MethodSubscribeRelay is MethodSubscribeOrder on a storage node, which has only the newest records.
	MethodSubscribeRelay rpc.Method = 62
	// MethodForward takes a RelayRequest to any store node, and returns the destination's reply.
	MethodForward rpc.Method = 63
	// MethodForwardCompressed is MethodForward for a one-way message whose Payload is a block of rpc.AppendCompressed.
	MethodForwardCompressed rpc.Method = 61
)

// RelayRequest is a call that a store node forwards to the one at the address Destination.
type RelayRequest struct {
	Destination string
	Method      rpc.Method
	Payload     []byte
}

// Encode returns the binary form of r.
func (r *RelayRequest) Encode() []byte {
	return appendBytes(appendUint(appendBytes(nil, r.Destination), r.Method), r.Payload)
}

// DecodeRelayRequest reverses RelayRequest.Encode.
func DecodeRelayRequest(input []byte) (RelayRequest, error) {
	d := decoder{input: input}
	request := RelayRequest{string(d.readBytes()), rpc.Method(d.readUint()), d.readBytes()}
	return request, d.finish()
}
