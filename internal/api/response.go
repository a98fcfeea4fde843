package api

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/http1"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

const (
	minCompressedBytes = 4 << 10

	// maxWarningsPerSecond keeps an outage of the store from flooding the log.
	maxWarningsPerSecond = 20
)

// writeResponse sends response, whose body was appended to output, and releases output.
func (s *Server) writeResponse(exchange *http1.Exchange, request *protocol.Request, response protocol.Response, output *buffer) {
	header := append(make([]byte, 0, 192), "Content-Type: application/x-amz-json-1.0"...)
	output.data = response.Body
	if len(output.data) >= minCompressedBytes && http1.ContainsToken(exchange.GetHeader("accept-encoding"), "gzip") {
		compressed := acquireBuffer(&s.byteBudget)
		compressed.compressBody(output.data)
		output.release()
		output, header = compressed, append(header, "\r\nContent-Encoding: gzip"...)
	}
	defer output.release()

	requestID := generateRequestID()
	header = append(append(header, "\r\nx-amzn-RequestId: "...), requestID[:]...)
	header = strconv.AppendUint(append(header, "\r\nx-amz-crc32: "...), uint64(crc32.ChecksumIEEE(output.data)), 10)
	if response.RetryAfter > 0 {
		header = strconv.AppendInt(append(header, "\r\nx-amz-retry-after: "...), response.RetryAfter.Milliseconds(), 10)
	}
	if response.ErrorCode != "" {
		s.metrics.countError(request.Operation, response.ErrorCode)
	}
	s.logCall(exchange, requestID, request, &response)

	if len(output.data) > http1.MaxCopiedBytes { // A large response counts as in flight until it is sent.
		output.reservedBytes = len(output.data)
		s.byteBudget.acquire(output.reservedBytes)
	}
	exchange.WriteResponse(response.Status, append(header, "\r\n"...), output.data)
}

// logCall logs internal faults as errors, other 5xx responses as warnings, and
// the remaining calls at the debug level. It logs no item data.
func (s *Server) logCall(exchange *http1.Exchange, requestID [32]byte, request *protocol.Request, response *protocol.Response) {
	level, message := slog.LevelDebug, "call answered"
	if response.InternalError != nil {
		level, message = slog.LevelError, "call failed"
	} else if response.Status >= http.StatusInternalServerError && s.logLimiter.Allow() {
		level, message = slog.LevelWarn, "call failed"
	}
	if ctx := context.Background(); s.config.Logger.Enabled(ctx, level) {
		s.config.Logger.Log(ctx, level, message, "request_id", string(requestID[:]), "operation", s.metrics.getLabel(request.Operation),
			"status", response.Status, "code", response.ErrorCode, "duration", time.Since(exchange.StartTime), "error", response.InternalError)
	}
}

func generateRequestID() (id [32]byte) {
	var random [16]byte
	binary.LittleEndian.PutUint64(random[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(random[8:], rand.Uint64())
	hex.Encode(id[:], random[:])
	return id
}

func writeText(exchange *http1.Exchange, status int, text string) {
	exchange.WriteResponse(status, []byte("Content-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\n"), []byte(text))
}
