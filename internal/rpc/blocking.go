package rpc

import (
	"context"
	"fmt"
	"sync/atomic"
)

// The limits of each method that is registered with HandleBlocking.
const (
	maxConcurrentCalls int32 = 16384
	// maxIdleWorkerCount covers the calls that end together, as those of one group commit.
	maxIdleWorkerCount int32 = 512
)

// blockingMethod runs the calls of one method on worker goroutines. A worker serves one call after another,
// because a new goroutine would copy its growing stack several times in each.
type blockingMethod struct {
	server *Server
	serve  func(ctx context.Context, request []byte) ([]byte, error)
	// calls is unbuffered, so a send succeeds only if a worker is idle.
	calls                      chan blockingCall
	callCount, idleWorkerCount atomic.Int32
}

type blockingCall struct {
	request []byte
	reply   Reply
}

// HandleBlocking serves each call of method on a goroutine that has no other call. The context
// ends when the Server is closed.
func (s *Server) HandleBlocking(method Method, serve func(ctx context.Context, request []byte) ([]byte, error)) {
	m := &blockingMethod{server: s, serve: serve, calls: make(chan blockingCall)}
	s.Handle(method, func(request []byte, reply Reply) {
		if m.callCount.Load() >= maxConcurrentCalls {
			reply.Fail(fmt.Errorf("rpc: method %d has %d calls in progress", method, maxConcurrentCalls))
			return
		}
		m.callCount.Add(1)
		select {
		case m.calls <- blockingCall{request, reply}:
		default:
			s.workers.Go(func() { m.runWorker(blockingCall{request, reply}) })
		}
	})
}

func (m *blockingMethod) runWorker(call blockingCall) {
	for hasCall := true; hasCall; call, hasCall = m.waitForCall() {
		if response, err := m.serve(m.server.ctx, call.request); err != nil {
			call.reply.Fail(err)
		} else {
			call.reply.Send(response)
		}
		m.callCount.Add(-1)
	}
}

// waitForCall returns false if maxIdleWorkerCount others wait, or the Server is closed.
func (m *blockingMethod) waitForCall() (call blockingCall, hasCall bool) {
	defer m.idleWorkerCount.Add(-1)
	if m.idleWorkerCount.Add(1) > maxIdleWorkerCount {
		return call, false
	}
	select {
	case call = <-m.calls:
		return call, true
	case <-m.server.ctx.Done():
		return call, false
	}
}
