package wire

import "github.com/beacon-ledger/lamina/internal/rpc"

const (
	// MethodSubscribeRelay is MethodSubscribeOrder on a storage node, which has only the newest records.
	MethodSubscribeRelay rpc.Method = 62
	// MethodForward takes a RelayRequest to any store node, and returns the destination's reply.
	// A one-way message is forwarded as one.
	MethodForward rpc.Method = 63
)

// RelayRequest is a call that a store node forwards to the one at the address Destination.
type RelayRequest struct {
	Destination string
	Method      rpc.Method
	Payload     rpc.PackedPayload
}

// Encode returns the binary form of r.
func (r *RelayRequest) Encode() []byte { return r.Append(nil) }

// Append adds the binary form of r to buffer.
func (r *RelayRequest) Append(buffer []byte) []byte {
	buffer = appendUint(appendBytes(buffer, r.Destination), r.Method)
	return appendBytes(appendBool(buffer, r.Payload.IsCompressed), r.Payload.Data)
}

// DecodeRelayRequest reverses RelayRequest.Encode.
func DecodeRelayRequest(input []byte) (RelayRequest, error) {
	d := decoder{input: input}
	request := RelayRequest{Destination: string(d.readBytes()), Method: rpc.Method(d.readUint())}
	request.Payload = rpc.PackedPayload{IsCompressed: d.readBool(), Data: d.readBytes()}
	return request, d.finish()
}
