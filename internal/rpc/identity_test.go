package rpc

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

// Both methods return the server's address.
const (
	methodOfMember  Method = 2
	methodOfAnyNode Method = 3
)

type testNode struct {
	group        Group
	requestCount atomic.Int64
}

func startTestNode(t *testing.T, network *simnet.Network, address string) *testNode {
	node, loop := &testNode{}, eventloop.NewPortable()
	t.Cleanup(loop.Close)
	server := NewServerWithIdentity(loop, nil, network.NewHost(address).Listen(address), Identity{Group: &node.group, Address: address})
	t.Cleanup(server.Close)
	server.AllowAnyAddress(methodOfAnyNode)
	for _, method := range []Method{methodOfMember, methodOfAnyNode} {
		server.Handle(method, func(_ []byte, reply Reply) {
			node.requestCount.Add(1)
			reply.Send([]byte(address))
		})
	}
	return node
}

func startTestClient(t *testing.T, network *simnet.Network) *Client {
	client := NewClient(network.NewHost("client").Dial)
	t.Cleanup(client.Close)
	return client
}

func TestServerRunsNoRequestOfAnotherGroup(t *testing.T) {
	// A side with the first id 0 learns its id while the connection is open.
	for name, firstIDs := range map[string][2]uint64{"known ids": {1, 2}, "late client": {0, 2}, "late server": {1, 0}, "both late": {0, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := simnet.New(1)
				node, client := startTestNode(t, network, serverAddress), startTestClient(t, network)
				sibling := client.NewSibling()
				defer sibling.Close()
				client.GetGroup().AdoptID(firstIDs[0])
				node.group.AdoptID(firstIDs[1])
				if min(firstIDs[0], firstIDs[1]) == 0 {
					if _, err := sibling.Call(t.Context(), serverAddress, methodOfMember, nil); err != nil {
						t.Fatal(err)
					}
				}
				client.GetGroup().AdoptID(1)
				node.group.AdoptID(2)
				node.requestCount.Store(0)

				_ = sibling.Send(serverAddress, methodOfMember, nil)
				_, err := sibling.Call(t.Context(), serverAddress, methodOfAnyNode, nil)
				if mismatch, _ := errors.AsType[*GroupError](err); mismatch == nil || *mismatch != (GroupError{PeerID: 2, OwnID: 1}) {
					t.Errorf("error %v; expected a GroupError with both ids", err)
				}
				time.Sleep(time.Second)
				if count := node.requestCount.Load(); count != 0 {
					t.Errorf("the server ran %d requests of another group", count)
				}
			})
		})
	}
}

func TestClientDialsAgainAfterReachingAnotherNode(t *testing.T) {
	for _, method := range []Method{methodOfMember, methodOfAnyNode} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			client, other := startTestClient(t, network), startTestNode(t, network, "other:1")
			startTestNode(t, network, serverAddress)
			network.SetAliases(map[string]string{serverAddress: "other:1"})
			const callCount, callInterval = 500, 10 * time.Millisecond
			for range callCount {
				if _, err := client.Call(t.Context(), serverAddress, method, nil); (err == nil) != (method == methodOfAnyNode) {
					t.Fatalf("method %d on another node returned the error %v", method, err)
				}
				time.Sleep(callInterval)
			}
			if count := other.requestCount.Load(); method == methodOfMember && count != 0 {
				t.Errorf("the other node ran %d requests", count)
			}
			network.SetAliases(nil)
			time.Sleep(misaddressedLifetime + callInterval)
			if response, err := client.Call(t.Context(), serverAddress, method, nil); string(response) != serverAddress {
				t.Errorf("method %d reached %q, error %v; expected %s", method, response, err, serverAddress)
			}
		})
	}
}
