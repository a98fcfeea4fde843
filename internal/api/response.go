package api

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

const (
	minCompressedBytes = 4 << 10

	// maxWarningsPerSecond keeps an outage of the store from flooding the log.
	maxWarningsPerSecond = 20
)

// writeResponse sends response, whose body was appended to output, and takes ownership of output.
func (s *Server) writeResponse(exchange *fasthttp.RequestCtx, request *protocol.Request, response protocol.Response, output *buffer) {
	header := &exchange.Response.Header
	output.data = response.Body
	if len(output.data) >= minCompressedBytes && exchange.Request.Header.HasAcceptEncoding("gzip") {
		compressed := acquireBuffer()
		compressed.compressBody(output.data)
		output.release()
		output = compressed
		header.SetContentEncoding("gzip")
	}

	var digits [20]byte
	requestID := generateRequestID()
	header.SetStatusCode(response.Status)
	header.SetContentType("application/x-amz-json-1.0")
	header.SetCanonical([]byte("x-amzn-RequestId"), requestID[:])
	header.SetCanonical([]byte("x-amz-crc32"), strconv.AppendUint(digits[:0], uint64(crc32.ChecksumIEEE(output.data)), 10))
	if response.RetryAfter > 0 {
		header.SetCanonical([]byte("x-amz-retry-after"), strconv.AppendInt(digits[:0], response.RetryAfter.Milliseconds(), 10))
	}
	if response.ErrorCode != "" {
		s.metrics.countError(request.Operation, response.ErrorCode)
	}
	s.logCall(exchange, requestID, request, &response)

	c := getConnection(exchange)
	var uses []admission.TableUse
	if c.ticket != nil {
		uses = c.ticket.ListTables()
		c.ticket.Finish(request.GetKind(), classifyOutcome(&response), len(output.data), time.Now())
		if len(output.data) > admission.SmallCallCost {
			s.transfers.add(c)
		}
	}
	s.audit.recordCall(exchange, requestID[:], request, &response, uses)
	exchange.Response.SetBodyRaw(output.data)
	c.output = output
}

func classifyOutcome(response *protocol.Response) admission.Outcome {
	switch {
	case response.IsThrottled:
		return admission.OutcomeThrottled
	case response.Status >= fasthttp.StatusInternalServerError:
		return admission.OutcomeFailed
	case response.Status >= fasthttp.StatusBadRequest:
		return admission.OutcomeRejected
	}
	return admission.OutcomeSuccess
}

// logCall logs internal faults as errors, other 5xx responses as warnings, and
// the remaining calls at the debug level. It logs no item data.
func (s *Server) logCall(exchange *fasthttp.RequestCtx, requestID [32]byte, request *protocol.Request, response *protocol.Response) {
	level, message := slog.LevelDebug, "call answered"
	if response.InternalError != nil {
		level, message = slog.LevelError, "call failed"
	} else if response.Status >= fasthttp.StatusInternalServerError && s.logLimiter.Allow() {
		level, message = slog.LevelWarn, "call failed"
	}
	if ctx := context.Background(); s.config.Logger.Enabled(ctx, level) {
		s.config.Logger.Log(ctx, level, message, "request_id", string(requestID[:]), "operation", s.metrics.getLabel(request.Operation),
			"status", response.Status, "code", response.ErrorCode, "duration", time.Since(exchange.Time()), "error", response.InternalError)
	}
}

func generateRequestID() (id [32]byte) {
	var random [16]byte
	binary.LittleEndian.PutUint64(random[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(random[8:], rand.Uint64())
	hex.Encode(id[:], random[:])
	return id
}

func writeText(exchange *fasthttp.RequestCtx, status int, text string) {
	exchange.SetStatusCode(status)
	exchange.SetContentType("text/plain; charset=utf-8")
	exchange.Response.Header.Set("X-Content-Type-Options", "nosniff")
	exchange.SetBodyString(text)
}
