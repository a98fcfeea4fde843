package rpc

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestConnectionsBeyondTheThresholdUseOtherLoops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, loop, connectionLoops := simnet.New(1), eventloop.NewPortable(), StartPortableConnectionLoops(3, 3)
		defer loop.Close()
		defer connectionLoops.Close()
		server := NewServerOnLoops(loop, connectionLoops, network.NewHost("server").Listen(serverAddress))
		defer server.Close()
		handlerLoops := make(chan *eventloop.Loop, 1)
		server.Handle(methodEcho, func(request []byte, reply Reply) {
			handlerLoops <- reply.GetLoop()
			loop.NewJob(eventloop.PriorityHigh, func() { reply.Send(request) }).Schedule()
		})
		// countLoopUses opens clientCount connections, and closes them afterwards.
		countLoopUses := func(clientCount int) map[*eventloop.Loop]int {
			counts := map[*eventloop.Loop]int{}
			for index := range clientCount {
				name := fmt.Sprint("client-", index)
				client := NewClient(network.NewHost(name).Dial)
				defer client.Close()
				response, err := client.Call(t.Context(), serverAddress, methodEcho, []byte(name))
				if err != nil || string(response) != name {
					t.Fatalf("response %q and error %v, expected %q", response, err, name)
				}
				counts[<-handlerLoops]++
				if workerLoop := server.GetWorkerLoop(); (workerLoop == loop) != (index < 3) || (index >= 3 && counts[workerLoop] > 0) {
					t.Errorf("with %d connections the worker loop has %d, expected 0 exactly above 3", index+1, counts[workerLoop])
				}
			}
			return counts
		}
		counts := countLoopUses(7)
		if sorted := slices.Sorted(maps.Values(counts)); counts[loop] != 3 || !slices.Equal(sorted, []int{2, 2, 3}) {
			t.Errorf("connection counts %v with %d on the server's loop, expected 3 there and 2 on each other", sorted, counts[loop])
		}
		time.Sleep(time.Second) // The server notices the closed connections.
		if counts := countLoopUses(3); counts[loop] != 3 {
			t.Errorf("%d of 3 later connections are on the server's loop, expected all", counts[loop])
		}
	})
}
