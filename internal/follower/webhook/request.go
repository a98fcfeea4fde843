package webhook

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	bodyPrefix    string = `{"Transactions":[`
	bodySuffix    string = `]}`
	envelopeBytes int    = len(bodyPrefix) + len(bodySuffix)

	// A request's timeout doubles from requestTimeout to maxRequestTimeout while a connected receiver exceeds it.
	requestTimeout    time.Duration = 30 * time.Second
	maxRequestTimeout time.Duration = 16 * time.Minute
	maxRetryAfter     time.Duration = time.Minute
	// A connection is reused if its response has at most maxResponseBytes.
	maxResponseBytes int64 = 64 << 10
)

var errTooLarge error = follower.RefusalErrorf("the sink answered 413: raise its limit on the size of a request")

// encodeBody overwrites buffer if that is large enough.
func encodeBody(buffer []byte, transactions [][]byte) []byte {
	size := envelopeBytes
	for _, transaction := range transactions {
		size += len(transaction) + 1
	}
	dst := append(slices.Grow(buffer[:0], size), bodyPrefix...)
	for _, transaction := range transactions {
		dst = append(append(dst, transaction...), ',')
	}
	return append(dst[:len(dst)-1], bodySuffix...)
}

// postBody makes one attempt, and follows no redirect. retryDelay is the response's Retry-After.
// No error has the URL's path or the response's body, either of which may hold a secret.
func (s *Sink) postBody(ctx context.Context, key string, body []byte) (retryDelay time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	// A transport may read body after RoundTrip has returned, and may use several connections.
	var pendingWriteCount atomic.Int32
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) {
			pendingWriteCount.Add(1)
			isConnected.Store(true)
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { pendingWriteCount.Add(-1) },
	})
	defer func() {
		if err != nil || pendingWriteCount.Load() != 0 {
			s.bodyBuffer = nil
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL.String(), bytes.NewReader(body))
	if err != nil {
		return 0, follower.RefusalErrorf("the URL of the sink is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", key)
	if s.config.Authorization != "" {
		request.Header.Set("Authorization", s.config.Authorization)
	}
	sendTime := time.Now()
	response, err := s.config.Transport.RoundTrip(request)
	if err == nil || (isConnected.Load() && errors.Is(ctx.Err(), context.DeadlineExceeded)) {
		// The receiver may have applied a request that timed out, so it must get that again, not its parts.
		s.timeout = min(max(2*time.Since(sendTime), requestTimeout), maxRequestTimeout)
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return 0, &follower.RefusalError{Cause: err}
	} else if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // The status is the answer.

	switch status := response.StatusCode; {
	case status/100 == 2:
		return 0, nil
	case status == http.StatusRequestEntityTooLarge:
		return 0, fmt.Errorf("post %d bytes with Idempotency-Key %s: %w", len(body), key, errTooLarge)
	case status >= http.StatusInternalServerError, status == http.StatusRequestTimeout, status == http.StatusConflict,
		status == http.StatusTooEarly, status == http.StatusTooManyRequests:
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31)
		return min(time.Duration(seconds)*time.Second, maxRetryAfter),
			fmt.Errorf("the sink answered %d %s", status, http.StatusText(status))
	case status/100 == 3:
		return 0, follower.RefusalErrorf("the sink answered %d, a redirect; pass the final URL to --to", status)
	default:
		return 0, follower.RefusalErrorf("the sink answered %d %s to the request with Idempotency-Key %s",
			status, http.StatusText(status), key)
	}
}
