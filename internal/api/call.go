package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/platform/loopback"
)

const (
	minCompressedBytes = 4 << 10
	// Compressing more than maxLoopCompressionBytes would delay the other calls of an event loop.
	maxLoopCompressionBytes = 16 << 10

	// maxWarningsPerSecond keeps an outage of the store from flooding the log.
	maxWarningsPerSecond = 20

	// anyAccessKey labels the calls to a node with no credentials, so that clients cannot create series.
	anyAccessKey = "(any)"
)

var allRights = auth.GrantAll()

// requestSource is an HTTP request whose head has been parsed, by this package or by the library.
type requestSource interface {
	auth.Headers
	// getField returns the first value of a header, or nothing.
	getField(field) []byte
	// receiveBody returns the whole body, at the cost of c.ticket.
	receiveBody(c *connection) ([]byte, error)
}

// call is the state of a connection's current request. The next one reuses it.
type call struct {
	requestSource
	request   protocol.Request
	response  protocol.Response
	requestID [32]byte
	startTime time.Time
	endTime   time.Time
	// loopDelay is the time for which the request waited for its loop, before startTime.
	loopDelay time.Duration
	// serverTiming is the value of that response header, or nil.
	serverTiming []byte

	// ticket is valid if hasTicket. It is nil if other goroutines may still have the previous one.
	ticket *admission.Ticket
	// These hold the received body, the decompressed one and the response's, or are nil.
	received, decompressed, output *buffer

	hasTicket, isCompressed, closesConnection bool
}

// answerCall executes a POST to "/". It sets c.response, which is valid until releaseCall.
func (c *connection) answerCall(source requestSource) {
	c.startCall(source)
	c.finishCall(c.executeCall())
}

// refuseCall is answerCall for a request that has already failed with err.
func (c *connection) refuseCall(source requestSource, err error) {
	c.startCall(source)
	c.finishCall(err)
}

func (c *connection) startCall(source requestSource) {
	c.requestSource, c.startTime, c.loopDelay = source, time.Now(), c.task.GetQueueDelay()
	request := &c.request
	*request = protocol.Request{Host: c.getField(fieldHost), TableNames: request.TableNames[:0]}
	request.SetTarget(c.getField(fieldTarget))
	request.IdempotencyKey = string(c.getField(fieldIdempotencyKey))
	if request.MayWrite() {
		request.InvocationID, request.IsRetry = string(c.getField(fieldInvocationID)), isRetryAttempt(c.getField(fieldAttempt))
		if request.InvocationID == "" {
			request.InvocationID = string(c.getField(fieldLegacyInvocationID))
		}
		request.IsRetry = request.IsRetry || isLegacyRetryAttempt(c.getField(fieldLegacyAttempt))
	}
	c.output = acquireBuffer()
}

// isRetryAttempt reads an amz-sdk-request header such as "attempt=2; max=4".
func isRetryAttempt(header []byte) bool {
	_, rest, found := bytes.Cut(header, []byte("attempt="))
	attempt, _, _ := bytes.Cut(rest, []byte(";"))
	return found && string(bytes.TrimSpace(attempt)) != "1"
}

// isLegacyRetryAttempt reads an aws-sdk-retry header, which is "RETRY_COUNT/DELAY".
func isLegacyRetryAttempt(header []byte) bool {
	retryCount, _, found := bytes.Cut(header, []byte("/"))
	return found && string(retryCount) != "0"
}

// executeCall receives, admits and authenticates the call, and sets c.response unless it returns an error.
func (c *connection) executeCall() (err error) {
	defer protocol.RecoverPanic(&err)
	s, request := c.server, &c.request
	if err := s.checkHost(request.Host); err != nil {
		return err
	}
	signature, err := auth.ParseSignature(viewString(c.getField(fieldAuthorization)))
	if err != nil {
		return err
	}
	request.AccessKeyID, request.Region = signature.AccessKeyID, signature.Region
	key, err := c.openTicket()
	if err != nil {
		return err
	}
	request.Body, err = c.receiveBody(c)
	if err != nil {
		c.authenticateRefusedUpload(err, key, &signature)
		return err
	}
	// Only a completely received call starts, so slow senders cannot take the slots of small calls.
	// It waits before its signature is verified, so that a refusal wastes little.
	c.ticket.SetLoopQueue(c.loopQueue, c.task.GetQueueDelay())
	if err := c.ticket.Start(s.deadlines.getContext(c.startTime), c.startTime, request.IsStreamRead()); err != nil {
		return err
	}
	if err := c.authenticateCall(key, &signature); err != nil {
		return err
	}
	if err := c.ticket.CheckCallRate(); err != nil {
		return err
	}
	if encoding := c.getField(fieldContentEncoding); len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
		c.task.Detach()
		c.decompressed = acquireBuffer()
		if err := c.decompressed.decompressBody(c.ticket, encoding, request.Body); err != nil {
			return err
		}
		request.Body = c.decompressed.data
	}
	if s.config.HandlerBlocks || !request.RunsOnLoop() {
		c.task.Detach()
	}
	c.response = s.config.Handler.Handle(c.ticket, request, c.output.data)
	return nil
}

// checkHost protects a node with no credentials, which a web page can reach under its own host name by DNS rebinding.
func (s *Server) checkHost(host []byte) error {
	if s.credentials == nil && !loopback.IsHost(viewString(host)) {
		return protocol.ErrForeignHost
	}
	return nil
}

// openTicket applies the rights and the admission settings of the access key that the call claims. It returns
// that key, or nil on a node with no credentials. A request may lower its own priority, but not raise it.
func (c *connection) openTicket() (key *auth.AccessKey, err error) {
	caller, rights := admission.Caller{AccessKeyID: anyAccessKey}, allRights
	if c.server.hasExpiredCredentials(c.startTime) {
		return nil, errCredentialsExpired
	}
	if credentials := c.server.credentials; credentials != nil {
		key, err = credentials.current.Load().FindKey(c.request.AccessKeyID)
		if err != nil {
			return nil, err
		}
		caller, rights = key.Caller, &key.Rights
	}
	switch priority := c.getField(fieldPriority); {
	case len(priority) == 0:
	case bytes.EqualFold(priority, []byte("low")):
		caller.Priority = admission.PriorityLow
	default:
		return nil, protocol.NewUnreadableRequestError(`the Lamina-Priority header must be "low" or absent`)
	}
	if c.ticket == nil {
		c.ticket = new(admission.Ticket)
	}
	c.ticket.Open(c.server.gate, caller, c.task)
	c.ticket.SetOperation(c.request.GetOperationIndex(), c.request.GetKind())
	c.hasTicket, c.request.Rights = true, rights
	return key, nil
}

// authenticateCall also sets the request's Time. A write's date bounds how late it can
// commit, so it counts on a node with no credentials too.
func (c *connection) authenticateCall(key *auth.AccessKey, signature *auth.Signature) (err error) {
	if key != nil {
		c.request.Time, err = key.Verify(signature, c.requestSource, c.request.Body, c.startTime)
	} else if timestamp := c.getField(fieldDate); len(timestamp) > 0 && c.request.MayWrite() {
		c.request.Time, err = auth.ParseRequestTime(viewString(timestamp), c.startTime)
	}
	if err == nil {
		c.lastCallTime.Store(c.startTime.UnixNano())
	}
	return err
}

// finishCall completes c.response, which err replaces unless it is nil, and records the call.
func (c *connection) finishCall(err error) {
	s, request, response := c.server, &c.request, &c.response
	if err != nil {
		*response = protocol.EncodeError(request, err, c.output.data)
	}
	c.received.release()
	c.decompressed.release()
	request.Body, c.received, c.decompressed, c.output.data = nil, nil, nil, response.Body
	c.isCompressed = len(response.Body) >= minCompressedBytes && acceptsGzip(c.getField(fieldAcceptEncoding))
	if c.isCompressed {
		c.compressResponse()
	}
	c.closesConnection = s.isDraining.Load()
	c.requestID = generateRequestID()
	duration := time.Since(c.startTime)
	c.endTime = c.startTime.Add(duration)

	var uses []admission.TableUse
	if c.hasTicket {
		uses = c.ticket.Finish(request.IsInteractive(), classifyOutcome(response), len(response.Body), c.endTime)
	}
	s.metrics.recordCall(request, response, duration)
	s.audit.recordCall(c, uses)
	s.timing.recordCall(c, duration)
	c.logCall()
}

func acceptsGzip(encodings []byte) bool {
	for encoding := range bytes.SplitSeq(encodings, []byte(",")) {
		if string(bytes.TrimSpace(encoding)) == "gzip" {
			return true
		}
	}
	return false
}

func (c *connection) compressResponse() {
	if len(c.response.Body) > maxLoopCompressionBytes {
		c.task.Detach()
	}
	compressed := acquireBuffer()
	compressed.compressBody(c.response.Body)
	c.output.release()
	c.output, c.response.Body = compressed, compressed.data
}

// releaseCall frees the call's memory, once its response has been written. Repeating it has no effect.
func (c *connection) releaseCall() {
	if c.hasTicket {
		c.ticket.Release()
	}
	c.output.release()
	c.hasTicket, c.output, c.response.Body, c.isTransferring = false, nil, nil, false
	if c.ticket != nil && !c.ticket.IsReusable() {
		c.ticket = nil
	}
	c.task.Reattach()
}

func classifyOutcome(response *protocol.Response) admission.Outcome {
	switch {
	case response.IsThrottled:
		return admission.OutcomeThrottled
	case response.Status >= http.StatusInternalServerError:
		return admission.OutcomeFailed
	case response.Status >= http.StatusBadRequest:
		return admission.OutcomeRejected
	}
	return admission.OutcomeSuccess
}

// logCall logs internal faults as errors, other 5xx responses as warnings, and
// the remaining calls at the debug level. It logs no item data.
func (c *connection) logCall() {
	s, response := c.server, &c.response
	level, message := slog.LevelDebug, "call answered"
	if response.InternalError != nil {
		level, message = slog.LevelError, "call failed"
	} else if response.Status >= http.StatusInternalServerError && s.logLimiter.Allow() {
		level, message = slog.LevelWarn, "call failed"
	}
	if ctx := context.Background(); s.config.Logger.Enabled(ctx, level) {
		s.config.Logger.LogAttrs(ctx, level, message, append(c.describeCall(), slog.Any("error", response.InternalError))...)
	}
}

func generateRequestID() (id [32]byte) {
	var random [16]byte
	binary.LittleEndian.PutUint64(random[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(random[8:], rand.Uint64())
	hex.Encode(id[:], random[:])
	return id
}

// viewString returns data as a string without copying it.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
