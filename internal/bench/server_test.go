package bench

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

// interceptedCall is a request that a fault may change, forward any number of times, or answer itself.
type interceptedCall struct {
	operation wire.Operation
	body      string
	request   *http.Request
	handler   *protocol.Handler
}

// fault returns the response that the generator receives for a call.
type fault func(call *interceptedCall) (status int, body string)

var noFault fault = (*interceptedCall).forward

func (c *interceptedCall) forward() (status int, body string) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	response := c.handler.Handle(ctx, &protocol.Request{
		Operation:      c.operation.String(),
		Body:           []byte(c.body),
		Region:         "us-east-1",
		Rights:         auth.GrantAll(),
		IdempotencyKey: c.request.Header.Get("Idempotency-Key"),
	}, nil)
	return response.Status, string(response.Body)
}

// testServer is the real table service on an empty model store.
type testServer struct {
	handler *protocol.Handler
	store   kv.Store
}

// runWithServer runs test with a fake clock, so that the speed of the machine does not change the run.
func runWithServer(t *testing.T, test func(*testing.T, *testServer)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel().NewClients(1)[0]
		service := table.NewService(table.Config{Store: store})
		test(t, &testServer{protocol.NewHandler(service), store})
	})
}

// newClient returns a client of two in-memory endpoints that pass each call to inject.
func (s *testServer) newClient(t *testing.T, inject fault) *wire.Client {
	t.Helper()
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestBody, err := io.ReadAll(request.Body)
		if err != nil || request.Method != http.MethodPost {
			return
		}
		status, body := inject(&interceptedCall{wire.Operation(request.Header.Get("X-Amz-Target")), string(requestBody), request, s.handler})
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	})}
	t.Cleanup(func() { server.Close() })
	listener := &pipeListener{make(chan net.Conn), t.Context().Done()}
	go func() { _ = server.Serve(listener) }()
	client, err := wire.NewClient(wire.Options{Endpoints: []string{"api:1", "api:2"}, Dial: listener.dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// pipeListener serves in-memory connections that support deadlines, until done is closed.
type pipeListener struct {
	connections chan net.Conn
	done        <-chan struct{}
}

func (l *pipeListener) dial(context.Context, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case l.connections <- server:
		return client, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
