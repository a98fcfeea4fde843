package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/http1"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/loopback"
)

const (
	readinessTimeout = time.Second

	// maxDiscardedBytes bounds how much of a refused request is still read.
	maxDiscardedBytes = 2 * protocol.MaxRequestBytes
)

var allRights = auth.GrantAll()

// newConnectionHandler returns a handler that reuses one protocol.Request.
func (s *Server) newConnectionHandler() func(*http1.Exchange) {
	request := new(protocol.Request)
	return func(exchange *http1.Exchange) { s.routeRequest(exchange, request) }
}

func (s *Server) routeRequest(exchange *http1.Exchange, request *protocol.Request) {
	isProbe := exchange.Method == http.MethodGet || exchange.Method == http.MethodHead
	switch {
	case exchange.Err != nil:
		s.refuseRequest(exchange, translateReadError(exchange.Err))
	// A web page can reach loopback under its own host name by DNS rebinding.
	case s.credentials == nil && !loopback.IsHost(exchange.Host):
		s.refuseRequest(exchange, protocol.ErrForeignHost)
	case exchange.Method == http.MethodPost && exchange.Path == "/":
		s.serveCall(exchange, request)
	case isProbe && exchange.Path == "/":
		writeText(exchange, http.StatusOK, "healthy: "+exchange.Host)
	case isProbe && exchange.Path == "/ready":
		s.serveReadiness(exchange)
	default:
		s.refuseRequest(exchange, protocol.ErrUnknownPath)
	}
}

func (s *Server) serveReadiness(exchange *http1.Exchange) {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	switch {
	case s.http.IsDraining():
		writeText(exchange, http.StatusServiceUnavailable, "not ready: draining")
	case s.config.CheckReady != nil && s.config.CheckReady(ctx) != nil:
		writeText(exchange, http.StatusServiceUnavailable, "not ready: the store is unreachable")
	default:
		writeText(exchange, http.StatusOK, "ready")
	}
}

func (s *Server) refuseRequest(exchange *http1.Exchange, err error) {
	request := &protocol.Request{}
	discardBody(exchange)
	s.writeResponse(exchange, request, protocol.EncodeError(request, err, nil), acquireBuffer(&s.byteBudget))
}

func (s *Server) serveCall(exchange *http1.Exchange, request *protocol.Request) {
	request.Operation = protocol.ParseTarget(exchange.GetHeader("x-amz-target"))
	updateString(&request.Host, exchange.Host)
	updateString(&request.IdempotencyKey, exchange.GetHeader("idempotency-key"))
	updateString(&request.InvocationID, exchange.GetHeader("amz-sdk-invocation-id"))
	request.IsRetry = isRetryAttempt(exchange.GetHeader("amz-sdk-request"))
	output := acquireResponseBuffer(request.Operation, &s.byteBudget)
	response, err := s.executeCall(exchange, request, output.data)
	if request.Body = nil; err != nil {
		if discardBody(exchange); exchange.Err != nil {
			err = translateReadError(exchange.Err)
		}
		response = protocol.EncodeError(request, err, output.data)
		if errors.Is(err, protocol.ErrOverloaded) {
			time.Sleep(s.overload.reserveRefusal(time.Now()))
		}
	}
	s.metrics.observeDuration(request.Operation, time.Since(exchange.StartTime))
	s.writeResponse(exchange, request, response, output)
}

// updateString sets *field to a copy of value, which may refer to the input buffer.
// It allocates only if value differs from that of the connection's previous call.
func updateString(field *string, value string) {
	if *field != value {
		*field = strings.Clone(value)
	}
}

// isRetryAttempt reads an amz-sdk-request header such as "attempt=2; max=4".
func isRetryAttempt(header string) bool {
	_, rest, found := strings.Cut(header, "attempt=")
	attempt, _, _ := strings.Cut(rest, ";")
	return found && strings.TrimSpace(attempt) != "1"
}

// executeCall admits, receives and authenticates a call, and runs the Handler.
func (s *Server) executeCall(exchange *http1.Exchange, request *protocol.Request, output []byte) (response protocol.Response, err error) {
	defer protocol.RecoverPanic(&err)
	if exchange.ContentLength > protocol.MaxRequestBytes {
		return response, protocol.ErrRequestTooLarge
	}
	signature, err := auth.ParseSignature(exchange.GetHeader("authorization"))
	if err != nil {
		return response, err
	}
	updateString(&request.AccessKeyID, signature.AccessKeyID)
	updateString(&request.Region, signature.Region)
	request.Rights = allRights
	var key *auth.AccessKey
	if s.credentials != nil {
		if key, err = s.credentials.current.Load().FindKey(request.AccessKeyID); err != nil {
			return response, err
		}
		request.Rights = &key.Rights
	}

	var isBuffered bool
	if request.Body, isBuffered = exchange.TakeBufferedBody(); isBuffered {
		if !s.byteBudget.tryAcquire(bodyReadIncrement) {
			return response, protocol.ErrOverloaded
		}
		defer s.byteBudget.release(bodyReadIncrement)
	} else {
		body := acquireBuffer(&s.byteBudget)
		defer body.release()
		if err := body.readBody(exchange); err != nil {
			return response, err
		}
		request.Body = body.data
	}
	// Only a completely received call counts, so slow senders cannot exhaust this budget.
	if s.requestBudget.used.Load() >= s.overload.limit.Load() || !s.requestBudget.tryAcquire(1) {
		return response, protocol.ErrOverloaded
	}
	defer s.requestBudget.release(1)
	now := time.Now()
	if key != nil {
		if err := key.Verify(&signature, exchange, request.Body, now); err != nil {
			return response, err
		}
	}

	switch encoding := exchange.GetHeader("content-encoding"); {
	case encoding == "" || strings.EqualFold(encoding, "identity"):
	case strings.EqualFold(encoding, "gzip"):
		decompressed := acquireBuffer(&s.byteBudget)
		defer decompressed.release()
		if err := decompressed.decompressBody(request.Body); err != nil {
			return response, err
		}
		request.Body = decompressed.data
	default:
		return response, protocol.NewUnreadableRequestError("Content-Encoding must be gzip or identity")
	}
	return s.config.Handler.Handle(s.deadlines.getContext(now), request, output), nil
}

// discardBody reads the rest of a refused request. Most clients read no response
// until they have sent the whole body.
func discardBody(exchange *http1.Exchange) {
	if exchange.ContentLength <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, exchange, maxDiscardedBytes) // After a read error the response closes the connection.
	}
}
