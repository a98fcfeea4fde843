package rpc

import (
	"context"
	"encoding/json"
)

// Caller makes calls as Client.Call does.
type Caller interface {
	Call(ctx context.Context, address string, method Method, request []byte) ([]byte, error)
}

// JSONMethod is a typed method with JSON payloads, for calls off the request path.
type JSONMethod[Request, Response any] Method

// Call invokes m at address.
func (m JSONMethod[Request, Response]) Call(ctx context.Context, client Caller, address string, request Request) (Response, error) {
	var response Response
	payload, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	payload, err = client.Call(ctx, address, Method(m), payload)
	if err != nil {
		return response, err
	}
	err = json.Unmarshal(payload, &response)
	return response, err
}

// Handle serves m on server, each call on its own goroutine.
func (m JSONMethod[Request, Response]) Handle(server *Server, serve func(context.Context, Request) (Response, error)) {
	server.HandleBlocking(Method(m), func(ctx context.Context, payload []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(payload, &request); err != nil {
			return nil, Refusef("rpc: malformed request for method %d: %v", m, err)
		}
		response, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
}
