package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"time"
	"unsafe"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/loopback"
)

const (
	readinessTimeout = time.Second

	// maxDiscardedBytes bounds how much of a refused request is still read.
	maxDiscardedBytes = 2 * protocol.MaxRequestBytes
)

// anyAccessKey labels the calls to a node with no credentials, so that clients cannot create series.
const anyAccessKey = "(any)"

var allRights = auth.GrantAll()

func (s *Server) routeRequest(exchange *fasthttp.RequestCtx) {
	isProbe := exchange.IsGet() || exchange.IsHead()
	isFromPage := s.allowOrigin(exchange)
	switch path := exchange.Path(); {
	// A web page can reach loopback under its own host name by DNS rebinding.
	case s.credentials == nil && !loopback.IsHost(string(exchange.Request.Header.Host())):
		s.refuseRequest(exchange, protocol.ErrForeignHost)
	case exchange.IsPost() && string(path) == "/":
		s.serveCall(exchange)
	case isFromPage && exchange.IsOptions() && string(path) == "/":
		servePreflight(exchange)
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
	if getConnection(exchange).transferredByteCount.Load() == 0 {
		// A client with this connection in its pool would take a response for the answer to its first request.
		_ = exchange.Conn().Close()
		return
	}
	s.refuseRequest(exchange, translateReadError(err))
}

func (s *Server) refuseRequest(exchange *fasthttp.RequestCtx, err error) {
	request := &protocol.Request{}
	s.writeResponse(exchange, request, protocol.EncodeError(request, err, nil), acquireBuffer())
}

func (s *Server) serveCall(exchange *fasthttp.RequestCtx) {
	header, request := &exchange.Request.Header, &getConnection(exchange).request
	*request = protocol.Request{
		Operation:      protocol.ParseTarget(header.PeekCanonical([]byte("X-Amz-Target"))),
		Host:           header.Host(),
		IdempotencyKey: string(header.PeekCanonical([]byte("Idempotency-Key"))),
		InvocationID:   string(header.PeekCanonical([]byte("Amz-Sdk-Invocation-Id"))),
		TableNames:     request.TableNames[:0],
		IsRetry:        isRetryAttempt(header.PeekCanonical([]byte("Amz-Sdk-Request"))),
	}
	output := acquireResponseBuffer(request.Operation)
	response, err := s.executeCall(exchange, request, output.data)
	request.Body = nil
	if err != nil {
		response = protocol.EncodeError(request, err, output.data)
		discardBody(exchange)
	}
	s.writeResponse(exchange, request, response, output)
	if response.IsThrottled {
		s.gate.DelayRefusal() // The library sends the response when this function returns.
	}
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

	caller, err := identifyCaller(key, header)
	if err != nil {
		return response, err
	}
	ticket := s.gate.NewTicket(caller)
	getConnection(exchange).ticket = ticket

	body, err := s.receiveBody(exchange)
	defer body.release()
	if err != nil {
		return response, err
	}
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

	// Only a completely received call starts, so slow senders cannot take the slots of small calls.
	if err := ticket.Start(s.deadlines.getContext(now), now); err != nil {
		return response, err
	}

	request.Body = body.data
	if encoding := header.ContentEncoding(); len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
		decompressed := acquireBuffer()
		defer decompressed.release()
		if err := decompressed.decompressBody(ticket, encoding, body.data); err != nil {
			return response, err
		}
		request.Body = decompressed.data
	}
	return s.config.Handler.Handle(ticket, request, output), nil
}

// identifyCaller returns the admission settings of key, which is nil on a node with no
// credentials. A request may lower its own priority, but not raise it.
func identifyCaller(key *auth.AccessKey, header *fasthttp.RequestHeader) (admission.Caller, error) {
	caller := admission.Caller{AccessKeyID: anyAccessKey}
	if key != nil {
		caller = key.Caller
	}
	switch priority := header.PeekCanonical([]byte("Lamina-Priority")); {
	case bytes.EqualFold(priority, []byte("low")):
		caller.Priority = admission.PriorityLow
	case len(priority) > 0:
		return caller, protocol.NewUnreadableRequestError(`the Lamina-Priority header must be "low" or absent`)
	}
	return caller, nil
}

// receiveBody returns a buffer even with an error. A large body waits for admission
// before it is read, so that the client's socket holds it meanwhile.
func (s *Server) receiveBody(exchange *fasthttp.RequestCtx) (*buffer, error) {
	c, source, length := getConnection(exchange), exchange.RequestBodyStream(), exchange.Request.Header.ContentLength()
	if source == nil {
		return acquireBuffer(), nil
	}
	pool := &smallBuffers
	if cost := admission.RequestByteCost * length; cost > admission.SmallCallCost || length < 0 {
		if err := admission.Reserve(c.ticket, cost); err != nil {
			return acquireBuffer(), err
		}
		s.transfers.add(c)
		defer s.transfers.remove(c)
	}
	if length > admission.SmallCallCost {
		pool = &largeBuffers
	}
	body := acquirePooledBuffer(pool)
	body.data = slices.Grow(body.data, max(length, 0)+minBodyReadBytes)
	err := body.readBody(c.ticket, source)
	if err == nil && len(body.data) < length {
		err = protocol.NewUnreadableRequestError("the body is shorter than Content-Length")
	}
	return body, err
}

// discardBody reads the rest of a refused request. Closing a connection with
// unread data resets it, and the client would lose the error response.
func discardBody(exchange *fasthttp.RequestCtx) {
	if source := exchange.RequestBodyStream(); source != nil && exchange.Request.Header.ContentLength() <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, source, maxDiscardedBytes) // After a read error the library closes the connection.
	}
}
