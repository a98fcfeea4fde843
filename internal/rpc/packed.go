package rpc

// PackedPayload is a payload in the form in which it is transmitted. A link copies it and never compresses it,
// which suits data that is compressed already, and a message that a node only forwards.
type PackedPayload struct {
	Data []byte
	// IsCompressed means that Data is a block of AppendCompressed, which the receiving link decompresses.
	IsCompressed bool
}

// PackPayload compresses or copies payload, as a link to another host would. It reuses buffer if that is large enough.
func PackPayload(buffer, payload []byte) PackedPayload {
	if isCompressible(payload) {
		return PackedPayload{Data: AppendCompressed(buffer[:0], payload), IsCompressed: true}
	}
	return PackedPayload{Data: append(buffer[:0], payload...)}
}

func (p PackedPayload) buildRequest(method Method) frame {
	request := frame{method: method, payload: p.Data, isPacked: true}
	if p.IsCompressed {
		request.kind |= compressedFlag
	}
	return request
}

// SendPacked is Send for a PackedPayload.
func (c *Client) SendPacked(address string, method Method, payload PackedPayload) error {
	return c.getConnection(address).send(payload.buildRequest(method))
}

// StartPacked is Start for a PackedPayload.
func (c *Client) StartPacked(address string, method Method, request PackedPayload, done Callback) {
	if err := c.getConnection(address).startCall(request.buildRequest(method), pendingCall{done: done}); err != nil {
		done(nil, err)
	}
}
