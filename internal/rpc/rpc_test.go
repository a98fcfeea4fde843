package rpc

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

const (
	serverAddress        = "server:1"
	methodEcho    Method = 1
)

func runWithServer(t *testing.T, body func(*testing.T, *simnet.Network, *Server, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		server := NewServer(network.NewHost("server").Listen(serverAddress))
		defer server.Close()
		server.HandleBlocking(methodEcho, func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
		client := NewClient(network.NewHost("client").Dial)
		defer client.Close()
		body(t, network, server, client)
	})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	runWithServer(t, func(t *testing.T, _ *simnet.Network, _ *Server, client *Client) {
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				request := bytes.Repeat([]byte{byte(i)}, i*1000)
				if response, err := client.Call(t.Context(), serverAddress, methodEcho, request); err != nil || !bytes.Equal(response, request) {
					t.Errorf("call %d: %d response bytes, error %v", i, len(response), err)
				}
			})
		}
		callers.Wait()
	})
}

func TestStreamedPartsPrecedeTheFinalError(t *testing.T) {
	runWithServer(t, func(t *testing.T, _ *simnet.Network, server *Server, client *Client) {
		server.Handle(2, func(_ []byte, reply Reply) {
			reply.SendPartial([]byte("a"))
			reply.SendPartial([]byte("b"))
			reply.Fail(errors.New("c"))
		})
		events := make(chan string, 3)
		client.StartStream(serverAddress, 2, nil, func(part []byte) { events <- string(part) }, func(_ []byte, err error) { events <- err.Error() })
		if actual := []string{<-events, <-events, <-events}; !slices.Equal(actual, []string{"a", "b", "c"}) {
			t.Fatalf("events %q", actual)
		}
	})
}

func TestPartitionFailsCallsAndHealingReconnects(t *testing.T) {
	runWithServer(t, func(t *testing.T, network *simnet.Network, _ *Server, client *Client) {
		callEcho := func() error {
			_, err := client.Call(t.Context(), serverAddress, methodEcho, nil)
			return err
		}
		if err := callEcho(); err != nil {
			t.Fatal(err)
		}
		network.Block("server", "client")
		if callEcho() == nil {
			t.Fatal("a call succeeded across a partition")
		}
		network.Heal()
		time.Sleep(2 * redialDelay)
		if err := callEcho(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestSlowHandlerIsNotSilence(t *testing.T) {
	runWithServer(t, func(t *testing.T, _ *simnet.Network, server *Server, client *Client) {
		const double JSONMethod[int, int] = 3
		double.Handle(server, func(_ context.Context, value int) (int, error) {
			time.Sleep(3 * silenceTimeout)
			return 2 * value, nil
		})
		if actual, err := double.Call(t.Context(), client, serverAddress, 21); err != nil || actual != 42 {
			t.Fatalf("result %d, error %v", actual, err)
		}
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runWithServer(t, func(t *testing.T, network *simnet.Network, _ *Server, client *Client) {
		network.SetIsolated("server", true)
		incompressible := make([]byte, maxQueuedBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
		if err := client.Send(serverAddress, methodEcho, incompressible); err != nil {
			t.Fatal(err)
		}
		if err := client.Send(serverAddress, methodEcho, nil); !errors.Is(err, ErrQueueFull) {
			t.Fatalf("error %v, expected ErrQueueFull", err)
		}
	})
}

func TestBlockedHandlerStopsOnlyItsOwnConnection(t *testing.T) {
	runWithServer(t, func(t *testing.T, network *simnet.Network, server *Server, client *Client) {
		release := make(chan struct{})
		defer close(release)
		server.Handle(2, func([]byte, Reply) { <-release })
		if err := client.Send(serverAddress, 2, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
		other := NewClient(network.NewHost("other").Dial)
		defer other.Close()
		if _, err := other.Call(t.Context(), serverAddress, methodEcho, nil); err != nil {
			t.Error(err)
		}
	})
}
