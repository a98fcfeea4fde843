package api

import (
	"bytes"
	"context"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

// This file serves every request that is not on the fast path, with the HTTP library.

const (
	readinessTimeout = time.Second

	// maxDiscardedBytes bounds how much of a refused request is still read.
	maxDiscardedBytes = 2 * protocol.MaxRequestBytes
)

func (s *Server) newFallbackServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:      s.routeRequest,
		ErrorHandler: refuseDiscardedRequest,
		ConnState:    func(lent net.Conn, state fasthttp.ConnState) { lent.(*lentConnection).setState(state) },
		Logger:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		Concurrency:  math.MaxInt32, // The Server limits its connections.

		ReadBufferSize:  maxHeaderBytes,
		WriteBufferSize: 16 << 10,
		ReadTimeout:     s.config.TransferTimeout,
		WriteTimeout:    s.config.TransferTimeout,
		// The library would allocate a declared Content-Length before admission
		// control. With these two it reads one byte, and readBody the rest.
		StreamRequestBody:            true,
		MaxRequestBodySize:           1,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		SecureErrorLogMessage:        true,
	}
}

// lentConnection is a connection as the library sees it: the input that has already been
// read, then the socket, and the end of the stream as soon as the library has no request left.
type lentConnection struct {
	*connection
	// unread and then readError, unless it is nil, precede the socket.
	unread    []byte
	readError error
	// firstInput is the initial unread, until the first request has been answered.
	firstInput []byte

	isIdle, isReturned           bool
	hasReadFailed, dropsResponse bool
}

// serveWithFallback serves the requests that start in input. readError is that of the last read, or nil.
func (c *connection) serveWithFallback(input []byte, readError error) (isOpen bool) {
	lent := &lentConnection{connection: c, unread: input, readError: readError, firstInput: input}
	_ = c.server.http.ServeConn(lent) // The client has got any error that it can still receive.
	return lent.isReturned
}

func (l *lentConnection) Read(dst []byte) (int, error) {
	switch {
	case len(l.unread) > 0:
		byteCount := copy(dst, l.unread)
		l.unread = l.unread[byteCount:]
		return byteCount, nil
	case l.readError != nil:
		l.hasReadFailed = true
		return 0, l.readError
	case l.isIdle:
		l.isReturned = true
		return 0, io.EOF
	}
	byteCount, err := l.connection.Read(dst)
	l.hasReadFailed = err != nil
	return byteCount, err
}

func (l *lentConnection) Write(data []byte) (int, error) {
	if l.dropsResponse {
		return len(data), nil
	}
	return l.connection.Write(data)
}

// Close leaves the connection to its task.
func (l *lentConnection) Close() error { return nil }

func (l *lentConnection) setState(state fasthttp.ConnState) {
	l.isIdle = state == fasthttp.StateIdle
	if l.isIdle || state == fasthttp.StateClosed {
		l.firstInput = nil
		l.releaseCall()
		l.task.Yield() // A client that pipelines requests must not hold the loop.
	}
}

func getConnection(exchange *fasthttp.RequestCtx) *connection {
	return exchange.Conn().(*lentConnection).connection
}

func (s *Server) routeRequest(exchange *fasthttp.RequestCtx) {
	isProbe, isRoot := exchange.IsGet() || exchange.IsHead(), string(exchange.Path()) == "/"
	isFromPage := s.allowOrigin(exchange)
	switch hostError := s.checkHost(exchange.Request.Header.Host()); {
	case hostError != nil:
		refuseRequest(exchange, hostError)
	case exchange.IsPost() && isRoot:
		getConnection(exchange).answerCall(fallbackRequest{exchange})
		discardBody(exchange)
		setResponse(exchange)
	case isFromPage && exchange.IsOptions() && isRoot:
		servePreflight(exchange)
	case isProbe && isRoot:
		writeText(exchange, http.StatusOK, "healthy: "+string(exchange.Host()))
	case isProbe && string(exchange.Path()) == "/ready":
		s.serveReadiness(exchange)
	default:
		refuseRequest(exchange, protocol.ErrUnknownPath)
	}
	if s.isDraining.Load() {
		exchange.SetConnectionClose()
	}
}

func (s *Server) serveReadiness(exchange *fasthttp.RequestCtx) {
	getConnection(exchange).task.Detach()
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	if err := s.CheckReady(ctx); err != nil {
		writeText(exchange, http.StatusServiceUnavailable, "not ready: "+err.Error())
	} else {
		writeText(exchange, http.StatusOK, "ready")
	}
}

func refuseRequest(exchange *fasthttp.RequestCtx, err error) {
	getConnection(exchange).refuseCall(fallbackRequest{exchange}, err)
	setResponse(exchange)
}

func refuseDiscardedRequest(exchange *fasthttp.RequestCtx, readError error) {
	lent := exchange.Conn().(*lentConnection)
	lent.refuseCall(discardedRequest{fallbackRequest{exchange}, lent.firstInput}, translateReadError(readError))
	// The part that has not arrived may mark the retry of a committed write, which must get no client error.
	lent.dropsResponse = lent.hasReadFailed && !lent.response.IsOutcomeUnknown
	setResponse(exchange)
}

// discardedRequest is a request that failed before the first byte of its body. The library has
// then reset its headers, so those that mark the retry of a write are taken from input.
type discardedRequest struct {
	fallbackRequest
	input []byte
}

func (r discardedRequest) getField(f field) []byte {
	if f != fieldTarget && f != fieldAttempt && f != fieldLegacyAttempt {
		return r.fallbackRequest.getField(f)
	}
	for line := range bytes.Lines(r.input) {
		if name, value, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(name, []byte(fieldNames[f])) {
			return bytes.TrimSpace(value)
		}
	}
	return nil
}

// fallbackRequest implements requestSource.
type fallbackRequest struct{ exchange *fasthttp.RequestCtx }

func (r fallbackRequest) PeekAll(name string) [][]byte {
	return r.exchange.Request.Header.PeekAll(name)
}

func (r fallbackRequest) getField(f field) []byte {
	return r.exchange.Request.Header.Peek(fieldNames[f])
}

// receiveBody makes a large body wait for admission before it is read, so that the client's socket holds it meanwhile.
func (r fallbackRequest) receiveBody(c *connection) ([]byte, error) {
	source, length := r.exchange.RequestBodyStream(), r.exchange.Request.Header.ContentLength()
	if length > protocol.MaxRequestBytes {
		return nil, protocol.ErrRequestTooLarge
	}
	isUntrusted := c.lastCallTime.Load() == 0
	c.ticket.SetUntrustedUpload(isUntrusted)
	defer c.ticket.SetUntrustedUpload(false)
	if err := admission.Reserve(c.ticket, admission.RequestByteCost*length); err != nil || source == nil {
		if isUntrusted && source != nil {
			err = c.digestRefusedUpload(err, source, length)
		}
		return nil, err
	}
	c.received = acquireBuffer()
	c.received.data = protocol.GrowBuffer(c.received.data, max(length, 0)+minBodyReadBytes)
	c.setTransferring(length < 0 || length > maxFastPathBodyBytes)
	err := c.received.readBody(c.ticket, source)
	c.setTransferring(false)
	if err == nil && len(c.received.data) < length {
		err = protocol.NewUnreadableRequestError("the body is shorter than Content-Length")
	}
	if err == nil {
		err = c.ticket.FinishUpload()
	}
	c.startTime = time.Now() // The transfer has its own timeout.
	return c.received.data, err
}

// discardBody reads the rest of a refused request. Closing a connection with
// unread data resets it, and the client would lose the error response.
func discardBody(exchange *fasthttp.RequestCtx) {
	if source := exchange.RequestBodyStream(); source != nil && exchange.Request.Header.ContentLength() <= maxDiscardedBytes {
		// After a read error the library closes the connection.
		if _, err := io.CopyN(io.Discard, source, maxFastPathBodyBytes); err == nil {
			getConnection(exchange).task.Detach()
			_, _ = io.CopyN(io.Discard, source, maxDiscardedBytes)
		}
	}
}

// setResponse gives the library the call's response, with the headers of appendResponseHead.
func setResponse(exchange *fasthttp.RequestCtx) {
	c, header := getConnection(exchange), &exchange.Response.Header
	var digits [20]byte
	header.SetStatusCode(c.response.Status)
	header.SetContentType(jsonContentType)
	header.SetCanonical([]byte("x-amzn-RequestId"), c.requestID[:])
	header.SetCanonical([]byte("x-amz-crc32"), strconv.AppendUint(digits[:0], uint64(crc32.ChecksumIEEE(c.response.Body)), 10))
	if c.isCompressed {
		header.SetContentEncoding("gzip")
	}
	if c.response.RetryAfter > 0 {
		header.SetCanonical([]byte("x-amz-retry-after"), strconv.AppendInt(digits[:0], c.response.RetryAfter.Milliseconds(), 10))
	}
	if c.serverTiming != nil {
		header.SetCanonical([]byte("Server-Timing"), c.serverTiming)
	}
	if c.closesConnection {
		header.SetConnectionClose()
	}
	exchange.Response.SetBodyRaw(c.response.Body)
	c.setTransferring(len(c.response.Body) > admission.SmallCallCost)
}

func writeText(exchange *fasthttp.RequestCtx, status int, text string) {
	exchange.SetStatusCode(status)
	exchange.SetContentType("text/plain; charset=utf-8")
	exchange.Response.Header.Set("X-Content-Type-Options", "nosniff")
	exchange.SetBodyString(text)
}
