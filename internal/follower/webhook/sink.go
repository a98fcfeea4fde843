// Package webhook is a follower.Sink that posts transactions to a URL, in order and at least once.
//
// The sink saves the boundaries of its requests in a table before it sends them. A request that is
// repeated, even by another instance after a crash, therefore has the same body and Idempotency-Key.
package webhook

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"time"

	"github.com/beacon-ledger/lamina/internal/follower"
)

const (
	// idleSaveInterval is the time between the saves of a cursor that advances without transactions.
	idleSaveInterval time.Duration = 5 * time.Second
	// maxPlannedCount bounds the requests that one save plans, and so those that a crash repeats.
	maxPlannedCount int = 64
)

// Config describes the destination, and the item that has its cursor.
type Config struct {
	URL *url.URL
	// Authorization is the value of that header, or empty.
	Authorization string
	Transport     http.RoundTripper
	// MaxRequestBytes bounds the body of a request that has several transactions.
	MaxRequestBytes int
	// ReplacedCursor is as in follower.Config. If it is the saved cursor, MaxRequestBytes also divides the
	// saved requests, whose transactions then arrive under new keys.
	ReplacedCursor string

	// CallOperation is follower.Client.CallOperation.
	CallOperation   func(ctx context.Context, operation string, input, output any) error
	TableName, Name string
	Logger          *slog.Logger
}

// Sink implements follower.Sink.
type Sink struct {
	config Config
	table  cursorTable
	// progress.RequestEnds rises, and is above progress.Cursor. Each of its requests is saved before it is sent.
	progress progress
	// unsent is the transactions after progress.Cursor. Between batches it has only a part of a repeated request.
	unsent [][]byte
	// saveTime is zero until the first batch after Acquire. hasUnsavedRequest is set by each accepted request.
	saveTime          time.Time
	hasUnsavedRequest bool
	// savedCursor is progress.Cursor as of the last Acquire or save.
	savedCursor string
	// bodyBuffer is the previous request's body, or nil if the transport may still read that.
	bodyBuffer []byte
	// timeout is that of the next request.
	timeout time.Duration
	// mayDivideSaved is set if Acquire has found config.ReplacedCursor.
	mayDivideSaved bool
}

// NewSink returns a sink, which has made no call yet.
func NewSink(config Config) *Sink {
	return &Sink{config: config, table: newCursorTable(config), timeout: requestTimeout}
}

// ReadCursor also creates the table.
func (s *Sink) ReadCursor(ctx context.Context) (string, error) { return s.table.readCursor(ctx) }

// Acquire makes the next save of every other instance fail.
func (s *Sink) Acquire(ctx context.Context) (cursor string, err error) {
	s.unsent, s.saveTime = nil, time.Time{}
	s.progress, err = s.table.acquireItem(ctx)
	s.savedCursor, s.hasUnsavedRequest = s.progress.Cursor, false
	s.mayDivideSaved = s.progress.Cursor != "" && s.progress.Cursor == s.config.ReplacedCursor
	return s.progress.Cursor, err
}

// WriteBatch retries each request until it is accepted or refused.
func (s *Sink) WriteBatch(ctx context.Context, batch follower.Batch) error {
	if s.saveTime.IsZero() && batch.Cursor != s.progress.Cursor {
		s.progress = progress{} // The saved cursor has been replaced.
	}
	s.unsent = append(s.unsent, batch.Transactions...)
	for len(s.unsent) > 0 {
		if len(s.progress.RequestEnds) == 0 {
			s.progress.RequestEnds = planRequests(s.unsent, s.config.MaxRequestBytes)
			if err := s.saveProgress(ctx); err != nil {
				return err
			}
		}
		end := s.progress.RequestEnds[0]
		lastIndex := sort.Search(len(s.unsent), func(index int) bool { return getCursor(s.unsent[index]) >= end })
		if lastIndex == len(s.unsent) { // An earlier instance has planned this request, and its rest is in a later batch.
			for index := max(len(s.unsent)-len(batch.Transactions), 0); index < len(s.unsent); index++ {
				s.unsent[index] = slices.Clone(s.unsent[index])
			}
			return nil
		}
		if err := s.deliverRequest(ctx, lastIndex+1); err != nil {
			return err
		}
	}
	s.unsent, s.progress.Cursor = nil, batch.Cursor
	if time.Since(s.saveTime) >= idleSaveInterval || (s.hasUnsavedRequest && len(batch.Transactions) == 0) {
		return s.saveProgress(ctx)
	}
	return nil
}

// GetPendingCursor returns the end of the repeated request of which the sink has only a part.
// That part alone would have another Idempotency-Key, so the receiver might apply it twice.
func (s *Sink) GetPendingCursor() string {
	if len(s.unsent) == 0 {
		return ""
	}
	return s.progress.RequestEnds[0]
}

func getCursor(transaction []byte) string {
	cursor, _ := follower.FindCursor(transaction)
	return cursor
}

// planRequests returns the cursor of the last transaction of each request.
func planRequests(transactions [][]byte, maxBytes int) (ends []string) {
	size := envelopeBytes
	for index := 0; index < len(transactions) && len(ends) < maxPlannedCount; index++ {
		size += len(transactions[index]) + 1
		if index+1 == len(transactions) || size+len(transactions[index+1]) > maxBytes {
			ends, size = append(ends, getCursor(transactions[index])), envelopeBytes
		}
	}
	return ends
}

// deliverRequest sends the first count unsent transactions, or divides their request if it is too large.
func (s *Sink) deliverRequest(ctx context.Context, count int) error {
	body := encodeBody(s.bodyBuffer, s.unsent[:count])
	s.bodyBuffer = body
	if s.mayDivideSaved && count > 1 && len(body) > s.config.MaxRequestBytes {
		return s.divideRequest(ctx, count)
	}
	key := getCursor(s.unsent[0]) + "." + getCursor(s.unsent[count-1])
	for retries := follower.NewSinkRetries(s.config.Logger); ; {
		retryDelay, err := s.postBody(ctx, key, body)
		switch {
		case err == nil:
			s.progress = progress{s.progress.RequestEnds[0], s.progress.RequestEnds[1:]}
			s.unsent, s.hasUnsavedRequest = s.unsent[count:], true
			return nil
		case errors.Is(err, errTooLarge) && count > 1:
			s.config.MaxRequestBytes = min(s.config.MaxRequestBytes, len(body)/2)
			s.config.Logger.Warn("the sink refused a request as too large", "bytes", len(body),
				"new_limit", s.config.MaxRequestBytes)
			return s.divideRequest(ctx, count)
		}
		if err := retries.WaitAfter(ctx, err, retryDelay); err != nil {
			return err
		}
		if err := s.saveProgress(ctx); err != nil { // This stops a fenced instance.
			return err
		}
	}
}

// divideRequest plans several requests in place of that of the first count unsent transactions.
func (s *Sink) divideRequest(ctx context.Context, count int) error {
	ends := planRequests(s.unsent[:count-1], s.config.MaxRequestBytes)
	s.progress.RequestEnds = append(ends, s.progress.RequestEnds...)
	return s.saveProgress(ctx)
}

func (s *Sink) saveProgress(ctx context.Context) error {
	err := s.table.saveProgress(ctx, s.progress)
	if err == nil {
		s.saveTime, s.savedCursor, s.hasUnsavedRequest = time.Now(), s.progress.Cursor, false
	}
	return err
}

// Close saves the cursor, so that a restart repeats no accepted request. It fails only if a restart would.
func (s *Sink) Close() error {
	if s.progress.Cursor == s.savedCursor {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), follower.StopTimeout)
	defer cancel()
	if err := s.saveProgress(ctx); s.hasUnsavedRequest && !errors.Is(err, follower.ErrFenced) {
		return err
	}
	return nil
}
