package rpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestLocalSiblingBehavesLikeAConnectionWithoutDialing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errDial := errors.New("no dial is expected")
		server := NewServer(simnet.New(1).NewHost("server").Listen(serverAddress))
		parent := NewClient(func(context.Context, string) (net.Conn, error) { return nil, errDial })
		defer parent.Close()
		client := parent.NewLocalSibling(serverAddress, server)
		defer client.Close()
		var requests, parts []string
		server.Handle(methodEcho, func(request []byte, reply Reply) {
			requests = append(requests, string(request))
			reply.SendPartial(request)
		})
		payload, streamErrors := []byte("a"), make(chan error, 1)
		if err := client.Send(serverAddress, methodEcho, payload); err != nil {
			t.Fatal(err)
		}
		payload[0] = 'b' // Sending has copied it.
		client.StartStream(serverAddress, methodEcho, payload,
			func(part []byte) { parts = append(parts, string(part)) }, func(_ []byte, err error) { streamErrors <- err })
		time.Sleep(2 * silenceTimeout)
		if len(streamErrors) > 0 {
			t.Errorf("the idle stream has ended with %v", <-streamErrors)
		}
		if _, err := client.Call(t.Context(), "other:1", methodEcho, nil); !errors.Is(err, errDial) {
			t.Errorf("error %v for another address, expected %v", err, errDial)
		}

		server.Close()
		if err := <-streamErrors; !errors.Is(err, errLocalServerClosed) {
			t.Errorf("the stream has ended with %v, expected %v", err, errLocalServerClosed)
		}
		if !slices.Equal(requests, []string{"a", "b"}) || !slices.Equal(parts, []string{"b"}) {
			t.Errorf("requests %q and parts %q, expected a and b, and b", requests, parts)
		}
		time.Sleep(2 * redialDelay)
		if _, err := client.Call(t.Context(), serverAddress, methodEcho, nil); !errors.Is(err, errLocalServerClosed) {
			t.Errorf("error %v after the server's Close, expected %v", err, errLocalServerClosed)
		}
	})
}

func TestLocalLinkBoundsItsQueue(t *testing.T) {
	loop := newPrivateLoop()
	defer loop.releaseLoop()
	l := newLocalLink(loop.loop, loop.loop) // Its peer has no receiver.
	if err := l.push(frame{payload: make([]byte, maxQueuedBytes)}); err != nil {
		t.Fatal(err)
	}
	if err := l.push(frame{}); !errors.Is(err, ErrQueueFull) {
		t.Errorf("error %v, expected %v", err, ErrQueueFull)
	}
}
