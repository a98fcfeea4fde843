package rpc

// SharedPayload is a payload for several peers, which is compressed at most once.
// It is not safe for concurrent use.
type SharedPayload struct {
	data []byte
	// block is nil until a peer needs it.
	block []byte
}

// NewSharedPayload returns a SharedPayload of data, which must not change afterwards.
func NewSharedPayload(data []byte) *SharedPayload { return &SharedPayload{data: data} }

// GetSize returns the uncompressed size.
func (p *SharedPayload) GetSize() int { return len(p.data) }

// SendSharedPartial is SendPartial for a SharedPayload.
func (r Reply) SendSharedPartial(payload *SharedPayload) bool {
	if r.link.isOnThisHost() || !isCompressible(payload.data) {
		return r.SendPartial(payload.data)
	}
	if payload.block == nil {
		payload.block = AppendCompressed(nil, payload.data)
	}
	return r.sendFrame(frame{kind: kindPartialReply | compressedFlag, payload: payload.block, isPacked: true})
}
