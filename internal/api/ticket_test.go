package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// The goroutine that cancels a derived context reads its parent, possibly after the call has ended.
func TestTicketWithADerivedContextIsNotReused(t *testing.T) {
	const callCount = 10
	tickets := make(chan context.Context, callCount)
	server := startServer(t, Config{Handler: handlerFunc(func(ctx context.Context, request *protocol.Request) []byte {
		_, cancel := eventloop.WithCancel(ctx)
		go cancel()
		tickets <- ctx
		return request.Body
	})})
	isUsed := map[context.Context]bool{}
	for index := range callCount {
		server.sendCall("{}").requireContent(t, http.StatusOK, "{}")
		ticket := <-tickets
		if isUsed[ticket] {
			t.Fatalf("call %d has the ticket of an earlier call", index)
		}
		isUsed[ticket] = true
	}
}
