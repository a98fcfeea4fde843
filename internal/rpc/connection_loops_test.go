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

func TestServerSpreadsOnlyOnRequestAndAboveTheThreshold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, loop, connectionLoops := simnet.New(1), eventloop.NewPortable(), StartPortableConnectionLoops(3, 3)
		defer loop.Close()
		defer connectionLoops.Close()
		connectionLoops.chooseActiveCount = chooseActiveCount
		server := NewServerOnLoops(loop, connectionLoops, network.NewHost("server").Listen(serverAddress))
		defer server.Close()
		server.HandleOnAnyLoop(methodEcho, func(_ []byte, reply Reply) {
			reply.Send([]byte{byte(slices.Index(server.ListHandlerLoops(), reply.GetLoop()))})
		})
		var clients []*Client
		// countLoopUses calls from clientCount clients, and returns the count of their handlers on each loop.
		countLoopUses := func(clientCount int) map[byte]int {
			for len(clients) < clientCount {
				clients = append(clients, NewClient(network.NewHost(fmt.Sprint("client-", len(clients))).Dial))
				t.Cleanup(clients[len(clients)-1].Close)
			}
			counts := map[byte]int{}
			for _, client := range clients {
				response, err := client.Call(t.Context(), serverAddress, methodEcho, nil)
				if err != nil {
					t.Fatal(err)
				}
				counts[response[0]]++
				synctest.Wait()
			}
			return counts
		}
		requireLoops := func(state string, clientCount int, expected map[byte]int) {
			t.Helper()
			counts, usesWorker := countLoopUses(clientCount), server.GetWorkerLoop() != loop
			if !maps.Equal(counts, expected) || usesWorker != (expected[0] == 0) {
				t.Errorf("%s: connections by loop %v and worker loop in use %t, expected %v", state, counts, usesWorker, expected)
			}
		}
		server.SetSpread(true)
		requireLoops("at the threshold", 3, map[byte]int{0: 3})
		server.SetSpread(false)
		requireLoops("without a request", 6, map[byte]int{0: 6})
		server.SetSpread(true)
		requireLoops("just after the request", 6, map[byte]int{1: 3, 2: 3})
		countLoopUses(8)
		requireLoops("after the first call of new connections", 8, map[byte]int{1: 4, 2: 4})
		server.SetSpread(false)
		time.Sleep(4 * balanceInterval)
		requireLoops("after the request has ended", 8, map[byte]int{0: 8})
	})
}
