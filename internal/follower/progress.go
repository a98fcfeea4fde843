package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

var errStalled error = fmt.Errorf("no byte of the response has arrived for %v", attemptTimeout)

// progressKey is the context key of an attempt's func(), which follows each read of its response.
type progressKey struct{}

// watchProgress returns a context that ends with errStalled after attemptTimeout without a byte of the response.
// It stores the time of each read in readTime.
func watchProgress(ctx context.Context, readTime *atomic.Pointer[time.Time]) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(attemptTimeout, func() { cancel(errStalled) })
	ctx = context.WithValue(ctx, progressKey{}, func() {
		timer.Reset(attemptTimeout)
		readTime.Store(new(time.Now()))
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// ProgressTransport is the transport for an Endpoint.Call. A Client does not time out a call whose response is
// arriving through it, and rarely hedges one.
type ProgressTransport struct {
	Base interface {
		http.RoundTripper
		CloseIdleConnections()
	}
}

// RoundTrip closes the idle connections after a stalled request, since the same fault may have broken all of them.
func (t ProgressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Base.RoundTrip(request)
	if err != nil {
		if errors.Is(context.Cause(request.Context()), errStalled) {
			t.Base.CloseIdleConnections()
		}
		return nil, err
	}
	if recordRead, isWatched := request.Context().Value(progressKey{}).(func()); isWatched {
		response.Body = progressBody{response.Body, recordRead}
	}
	return response, nil
}

type progressBody struct {
	io.ReadCloser
	recordRead func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.recordRead()
	}
	return count, err
}
