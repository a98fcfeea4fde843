package api

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

// identityHandler sets the fields of an authenticated request that only its token uses, and calls next.
type identityHandler struct {
	server *Server
	next   Handler
}

func (h identityHandler) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	request.IsUndated = request.Time.IsZero()
	if credentials := h.server.credentials; credentials != nil {
		request.Credentials = credentials.current.Load()
	}
	return h.next.Handle(ctx, request, buffer)
}
