package wire

import "github.com/beacon-ledger/lamina/internal/rpc"

// MethodSubscribeRelay is MethodSubscribeOrder on a storage node, which has only the newest records.
const MethodSubscribeRelay rpc.Method = 62

// RelayRequest is a call that a store node forwards to the leader at the address Leader.
type RelayRequest struct {
	Leader  string
	Method  rpc.Method
	Payload []byte
}

// Encode returns the binary form of r.
func (r *RelayRequest) Encode() []byte {
	return appendBytes(appendUint(appendBytes(nil, r.Leader), r.Method), r.Payload)
}

// DecodeRelayRequest reverses RelayRequest.Encode.
func DecodeRelayRequest(input []byte) (RelayRequest, error) {
	d := decoder{input: input}
	request := RelayRequest{string(d.readBytes()), rpc.Method(d.readUint()), d.readBytes()}
	return request, d.finish()
}
