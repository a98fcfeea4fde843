package rpc

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestActiveCountSettlesAtTheFewestLoopsThatKeepUp(t *testing.T) {
	const loopCount = 4
	for _, c := range []struct {
		applyShare, readShare float64
		minCount, maxCount    int
	}{
		{0.1, 0.2, 0, 0}, {0.3, 0.3, 0, 1}, {0.4, 0.4, 1, 1}, {0.9, 0.05, 1, 1},
		{0.4, 1.1, 2, 3}, {0.4, 1.8, 3, 4}, {0.4, 9, 4, 4},
	} {
		for startCount := range loopCount + 1 {
			counts := []int{startCount}
			for range 2 * loopCount {
				load := loopLoad{activeCount: counts[len(counts)-1], loopCount: loopCount, serverShare: c.applyShare}
				load.balancedShare = min(c.readShare, float64(load.activeCount))
				if load.activeCount == 0 {
					load.serverShare = min(c.applyShare+c.readShare, 1)
				}
				counts = append(counts, chooseActiveCount(load))
			}
			final := slices.Compact(counts[loopCount:])
			if len(final) != 1 || final[0] < c.minCount || final[0] > c.maxCount {
				t.Errorf("%+v from %d loops: counts %v, expected one constant count in the range", c, startCount, final)
			}
		}
	}
}

func TestMovableConnectionsFollowTheActiveCountAndTheirBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const methodFixed = methodEcho + 100
		network, loop, connectionLoops := simnet.New(1), eventloop.NewPortable(), StartPortableBalancedLoops(2)
		defer loop.Close()
		defer connectionLoops.Close()
		var activeCount atomic.Int32
		connectionLoops.chooseActiveCount = func(loopLoad) int { return int(activeCount.Load()) }
		server := NewServerOnLoops(loop, connectionLoops, network.NewHost("server").Listen(serverAddress))
		defer server.Close()
		replyWithLoopIndex := func(_ []byte, reply Reply) {
			reply.Send([]byte{byte(slices.Index(server.ListHandlerLoops(), reply.GetLoop()))})
		}
		server.HandleOnAnyLoop(methodEcho, replyWithLoopIndex)
		server.Handle(methodFixed, replyWithLoopIndex)
		var clients []*Client
		for index := range 5 {
			clients = append(clients, NewClient(network.NewHost(fmt.Sprint("client-", index)).Dial))
			defer clients[index].Close()
		}
		// Client 0 sends as much as clients 1 to 3 together, and client 4 uses only methodFixed.
		getLoopIndexes := func() (indexes []byte) {
			for index, size := range []int{3000, 1000, 1000, 1000, 1000} {
				method := []Method{methodEcho, methodFixed}[index/4]
				request := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{}).Read(request) // It is incompressible.
				response, err := clients[index].Call(t.Context(), serverAddress, method, request)
				if err != nil {
					t.Fatal(err)
				}
				indexes = append(indexes, response...)
			}
			return indexes
		}
		for _, step := range []struct {
			activeCount int32
			expected    []byte
		}{{0, []byte{0, 0, 0, 0, 0}}, {1, []byte{1, 1, 1, 1, 0}}, {2, []byte{1, 2, 2, 2, 0}}, {0, []byte{0, 0, 0, 0, 0}}} {
			activeCount.Store(step.activeCount)
			for endTime := time.Now().Add(3 * balanceInterval); time.Now().Before(endTime); {
				getLoopIndexes()
				time.Sleep(balanceInterval / 50)
			}
			if actual := getLoopIndexes(); !bytes.Equal(actual, step.expected) {
				t.Errorf("loop indexes %v with %d active loops, expected %v", actual, step.activeCount, step.expected)
			}
		}
	})
}

// A lost event hangs this test. An overlap of the reader with itself fails it, or is a data race.
func TestMovingConnectionKeepsItsFramesInOrder(t *testing.T) {
	loops, err := startLoops(3)
	if err != nil {
		t.Fatal(err)
	}
	defer (&ConnectionLoops{balanced: loops}).Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServerOnLoop(loops[0], listener)
	defer server.Close()
	client := NewClient(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	defer client.Close()
	var nextIndex byte
	callCounts := map[*eventloop.Loop]int{}
	const callsPerRound = 4
	finishedMoves := make(chan struct{}, callsPerRound)
	server.Handle(methodEcho, func(request []byte, reply Reply) {
		if request[0] != nextIndex {
			t.Errorf("request %d arrived, expected %d", request[0], nextIndex)
		}
		nextIndex++
		callCounts[reply.GetLoop()]++
		go func() {
			reply.link.(*link).moveToLoop(loops[rand.N(len(loops))])
			finishedMoves <- struct{}{}
		}()
		reply.Send(request)
	})
	for round := range 100 {
		var replies sync.WaitGroup
		for index := range callsPerRound {
			request := bytes.Repeat([]byte{byte(callsPerRound*round + index)}, 1+rand.N(1<<rand.N(20)))
			replies.Add(1)
			client.Start(listener.Addr().String(), methodEcho, request, func(response []byte, err error) {
				defer replies.Done()
				if err != nil || !bytes.Equal(response, request) {
					t.Errorf("%d response bytes and error %v, expected the request's %d", len(response), err, len(request))
				}
			})
		}
		replies.Wait()
		for range callsPerRound {
			<-finishedMoves
		}
	}
	if counts := slices.Collect(maps.Values(callCounts)); len(counts) != len(loops) {
		t.Errorf("call counts %v, expected calls on each of %d loops", counts, len(loops))
	}
}
