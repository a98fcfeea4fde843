package api

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

const (
	// maxDenialsPerSecond keeps a sender with no key from filling the log's disk.
	maxDenialsPerSecond = 200
	maxLoggedTextBytes  = 255
)

// auditLog records who changed a schema, used a backup, was denied, or wrote to a table
// that asks for it. It logs no item data, and ignores the log level.
type auditLog struct {
	handler slog.Handler
	denials *rate.Limiter
	// omittedDenialCount counts the denials above the rate since the last logged one.
	omittedDenialCount atomic.Int64
}

func newAuditLog(logger *slog.Logger) *auditLog {
	return &auditLog{handler: logger.Handler(), denials: rate.NewLimiter(maxDenialsPerSecond, maxDenialsPerSecond)}
}

func (a *auditLog) recordCall(exchange *fasthttp.RequestCtx, requestID []byte, request *protocol.Request, response *protocol.Response, uses []admission.TableUse) {
	isAuditedWrite := slices.ContainsFunc(uses, func(use admission.TableUse) bool { return use.IsAudited })
	if !response.IsDenied && !isAuditedWrite && !request.IsAdministrative() {
		return
	}
	if response.IsDenied && !a.denials.Allow() {
		a.omittedDenialCount.Add(1)
		return
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("request_id", string(requestID), "operation", truncateText(request.Operation),
		"access_key", truncateText(request.AccessKeyID), "address", exchange.RemoteAddr().String(),
		"tables", strings.Join(request.TableNames, ","), "result", cmp.Or(response.ErrorCode, "OK"))
	if forwardedFor := exchange.Request.Header.Peek("X-Forwarded-For"); len(forwardedFor) > 0 {
		record.Add("forwarded_for", truncateText(string(forwardedFor)))
	}
	if omittedCount := a.omittedDenialCount.Swap(0); omittedCount > 0 {
		record.Add("omitted_denials", omittedCount)
	}
	_ = a.handler.Handle(context.Background(), record) // There is nowhere to report a failure of the log.
}

func truncateText(text string) string {
	return strings.Clone(text[:min(len(text), maxLoggedTextBytes)])
}
