package rpc

import (
	"context"
	"errors"
	"sync"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

var errLocalServerClosed = errors.New("the server of this process is closed")

// NewLocalSibling is NewSibling for a process whose server has address. The frames for that address
// stay in memory, which saves their encryption and system calls.
func (c *Client) NewLocalSibling(address string, server *Server) *Client {
	sibling := c.NewSibling()
	sibling.localAddress, sibling.localServer = address, server
	return sibling
}

// localLink is one end of a connection within a process.
type localLink struct {
	peer   *localLink
	reader *eventloop.Job
	// closed is closed when err is set.
	closed chan struct{}

	// readerMutex is held during the calls of onFrame, which is nil except during run.
	readerMutex sync.Mutex
	onFrame     func(frame)
	delivering  []frame

	mu            sync.Mutex
	received      []frame
	receivedBytes int
	err           error
}

func newLocalLink(loop, peerLoop *eventloop.Loop) *localLink {
	l := &localLink{closed: make(chan struct{})}
	l.peer = &localLink{peer: l, closed: make(chan struct{})}
	l.reader = loop.NewJob(eventloop.PriorityHigh, l.deliverFrames)
	l.peer.reader = peerLoop.NewJob(eventloop.PriorityHigh, l.peer.deliverFrames)
	return l
}

// run passes each received frame to onFrame, until ctx ends or either end is closed.
func (l *localLink) run(ctx context.Context, onFrame func(frame)) error {
	l.setReceiver(onFrame)
	defer l.setReceiver(nil)
	l.reader.Schedule()
	select {
	case <-ctx.Done():
		l.close(ErrClosed)
	case <-l.closed:
	}
	return l.getError()
}

func (l *localLink) setReceiver(onFrame func(frame)) {
	l.readerMutex.Lock()
	defer l.readerMutex.Unlock()
	l.onFrame = onFrame
}

func (l *localLink) deliverFrames() {
	l.readerMutex.Lock()
	defer l.readerMutex.Unlock()
	if l.onFrame == nil {
		return
	}
	l.mu.Lock()
	l.delivering, l.received, l.receivedBytes = l.received, l.delivering[:0], 0
	l.mu.Unlock()
	for _, received := range l.delivering {
		l.onFrame(received)
	}
	clear(l.delivering)
}

func (l *localLink) push(f frame) error {
	if err := checkPayloadSize(f); err != nil {
		return err
	}
	f.payload = append([]byte{}, f.payload...)
	f, err := decompressFrame(f)
	if err != nil {
		return err
	}
	peer := l.peer
	peer.mu.Lock()
	defer peer.mu.Unlock()
	if peer.err != nil {
		return peer.err
	}
	if peer.receivedBytes >= maxQueuedBytes {
		return ErrQueueFull
	}
	peer.received, peer.receivedBytes = append(peer.received, f), peer.receivedBytes+headerSize+len(f.payload)
	peer.reader.Schedule()
	return nil
}

func (l *localLink) getLoop() *eventloop.Loop { return l.reader.GetLoop() }

func (l *localLink) isOnThisHost() bool { return true }

func (l *localLink) getError() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

func (l *localLink) close(err error) {
	for _, end := range [...]*localLink{l, l.peer} {
		end.mu.Lock()
		if end.err == nil {
			end.err, end.received = err, nil
			close(end.closed)
		}
		end.mu.Unlock()
	}
}

// serveLocalLink serves the peer of client in the background.
func (s *Server) serveLocalLink(client *localLink) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.ctx.Err() != nil {
		client.close(errLocalServerClosed)
		return
	}
	s.workers.Go(func() {
		defer context.AfterFunc(s.ctx, func() { client.close(errLocalServerClosed) })()
		_ = client.peer.run(context.Background(), func(request frame) { s.dispatchRequest(client.peer, request) })
	})
}
