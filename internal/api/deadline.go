package api

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineSource gives calls that arrive close together one shared context, so
// that a call allocates no context and starts no timer. A call gets between 99%
// and 100% of timeout.
type deadlineSource struct {
	timeout time.Duration
	current atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx         context.Context
	cancel      context.CancelFunc // Never called: the deadline releases the context.
	sharedUntil time.Time
}

func (s *deadlineSource) getContext(now time.Time) context.Context {
	shared := s.current.Load()
	if shared == nil || now.After(shared.sharedUntil) {
		shared = &sharedDeadline{sharedUntil: now.Add(s.timeout / 100)}
		shared.ctx, shared.cancel = context.WithDeadline(context.Background(), now.Add(s.timeout))
		s.current.Store(shared)
	}
	return shared.ctx
}
