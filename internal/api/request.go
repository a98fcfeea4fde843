package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"
	"unsafe"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/loopback"
)

const (
	readinessTimeout = time.Second

	// maxDiscardedBytes bounds how much of a refused request is still read.
	maxDiscardedBytes = 2 * protocol.MaxRequestBytes
)

var allRights = auth.GrantAll()

func (s *Server) routeRequest(exchange *fasthttp.RequestCtx) {
	isProbe := exchange.IsGet() || exchange.IsHead()
	switch path := exchange.Path(); {
	// A web page can reach loopback under its own host name by DNS rebinding.
	case s.credentials == nil && !loopback.IsHost(string(exchange.Request.Header.Host())):
		s.refuseRequest(exchange, protocol.ErrForeignHost)
	case exchange.IsPost() && string(path) == "/":
		s.serveCall(exchange)
	case isProbe && string(path) == "/":
		writeText(exchange, http.StatusOK, "healthy: "+string(exchange.Host()))
	case isProbe && string(path) == "/ready":
		s.serveReadiness(exchange)
	default:
		s.refuseRequest(exchange, protocol.ErrUnknownPath)
	}
	if s.isDraining.Load() {
		exchange.SetConnectionClose()
	}
}

func (s *Server) serveReadiness(exchange *fasthttp.RequestCtx) {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	switch {
	case s.isDraining.Load():
		writeText(exchange, http.StatusServiceUnavailable, "not ready: draining")
	case s.config.CheckReady != nil && s.config.CheckReady(ctx) != nil:
		writeText(exchange, http.StatusServiceUnavailable, "not ready: the store is unreachable")
	default:
		writeText(exchange, http.StatusOK, "ready")
	}
}

// refuseUnreadableRequest answers a request whose HTTP framing is invalid or late.
func (s *Server) refuseUnreadableRequest(exchange *fasthttp.RequestCtx, err error) {
	if !getConnection(exchange).hasReceivedInput {
		// A client with this connection in its pool would take a response for the answer to its first request.
		_ = exchange.Conn().Close()
		return
	}
	s.refuseRequest(exchange, translateReadError(err))
}

func (s *Server) refuseRequest(exchange *fasthttp.RequestCtx, err error) {
	request := &protocol.Request{}
	s.writeResponse(exchange, request, protocol.EncodeError(request, err, nil), acquireBuffer(&s.byteBudget))
}

func (s *Server) serveCall(exchange *fasthttp.RequestCtx) {
	header, request := &exchange.Request.Header, &getConnection(exchange).request
	*request = protocol.Request{
		Operation:      protocol.ParseTarget(header.PeekCanonical([]byte("X-Amz-Target"))),
		Host:           header.Host(),
		IdempotencyKey: string(header.PeekCanonical([]byte("Idempotency-Key"))),
		InvocationID:   string(header.PeekCanonical([]byte("Amz-Sdk-Invocation-Id"))),
		IsRetry:        isRetryAttempt(header.PeekCanonical([]byte("Amz-Sdk-Request"))),
	}
	output := acquireResponseBuffer(request.Operation, &s.byteBudget)
	response, err := s.executeCall(exchange, request, output.data)
	if request.Body = nil; err != nil {
		response = protocol.EncodeError(request, err, output.data)
		discardBody(exchange)
		if errors.Is(err, protocol.ErrOverloaded) {
			time.Sleep(s.overload.reserveRefusal(time.Now()))
		}
	}
	s.writeResponse(exchange, request, response, output)
	s.metrics.observeDuration(request.Operation, time.Since(exchange.Time()))
}

// isRetryAttempt reads an amz-sdk-request header such as "attempt=2; max=4".
func isRetryAttempt(header []byte) bool {
	_, rest, found := bytes.Cut(header, []byte("attempt="))
	attempt, _, _ := bytes.Cut(rest, []byte(";"))
	return found && string(bytes.TrimSpace(attempt)) != "1"
}

// executeCall admits, receives and authenticates a call, and runs the Handler.
func (s *Server) executeCall(exchange *fasthttp.RequestCtx, request *protocol.Request, output []byte) (response protocol.Response, err error) {
	defer protocol.RecoverPanic(&err)
	header := &exchange.Request.Header
	if header.ContentLength() > protocol.MaxRequestBytes {
		return response, protocol.ErrRequestTooLarge
	}
	authorization := header.PeekCanonical([]byte("Authorization"))
	signature, err := auth.ParseSignature(unsafe.String(unsafe.SliceData(authorization), len(authorization)))
	if err != nil {
		return response, err
	}
	request.AccessKeyID, request.Region, request.Rights = signature.AccessKeyID, signature.Region, allRights
	var key *auth.AccessKey
	if s.credentials != nil {
		if key, err = s.credentials.current.Load().FindKey(signature.AccessKeyID); err != nil {
			return response, err
		}
		request.Rights = &key.Rights
	}

	body := acquireBuffer(&s.byteBudget)
	defer body.release()
	if source := exchange.RequestBodyStream(); source != nil {
		if err := body.readBody(source); err != nil {
			return response, err
		}
	}
	if len(body.data) < header.ContentLength() {
		return response, protocol.NewUnreadableRequestError("the body is shorter than Content-Length")
	}
	// Only a completely received call counts, so slow senders cannot exhaust this budget.
	if s.requestBudget.used.Load() >= s.overload.limit.Load() || !s.requestBudget.tryAcquire(1) {
		return response, protocol.ErrOverloaded
	}
	defer s.requestBudget.release(1)
	now := time.Now()
	if key != nil {
		if err := key.Verify(&signature, header, body.data, now); err != nil {
			return response, err
		}
	}
	// A write's date bounds how late it can commit, so it counts on a node with no credentials too.
	if timestamp := header.PeekCanonical([]byte("X-Amz-Date")); len(timestamp) > 0 && request.IsWrite() {
		request.Time, err = auth.ParseRequestTime(string(timestamp), now)
		if err != nil {
			return response, err
		}
	}

	request.Body = body.data
	switch encoding := header.ContentEncoding(); {
	case len(encoding) == 0 || bytes.EqualFold(encoding, []byte("identity")):
	case bytes.EqualFold(encoding, []byte("gzip")):
		decompressed := acquireBuffer(&s.byteBudget)
		defer decompressed.release()
		if err := decompressed.decompressBody(body.data); err != nil {
			return response, err
		}
		request.Body = decompressed.data
	default:
		return response, protocol.NewUnreadableRequestError("Content-Encoding must be gzip or identity")
	}
	return s.config.Handler.Handle(s.deadlines.getContext(now), request, output), nil
}

// discardBody reads the rest of a refused request. Closing a connection with
// unread data resets it, and the client would lose the error response.
func discardBody(exchange *fasthttp.RequestCtx) {
	if source := exchange.RequestBodyStream(); source != nil && exchange.Request.Header.ContentLength() <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, source, maxDiscardedBytes) // After a read error the library closes the connection.
	}
}
