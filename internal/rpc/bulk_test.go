package rpc

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestBulkRepliesArriveWholeAmongOthers(t *testing.T) {
	runWithServer(t, func(t *testing.T, _ *simnet.Network, server *Server, client *Client) {
		server.Handle(methodEcho+1, func(request []byte, reply Reply) { reply.SendBulk(request) })
		var callers sync.WaitGroup
		for i := range 30 {
			callers.Go(func() {
				request := bytes.Repeat([]byte{byte(i)}, i*i*1000)
				response, err := client.Call(t.Context(), serverAddress, methodEcho+Method(min(1, (i+1)%3)), request)
				if err != nil || !bytes.Equal(response, request) {
					t.Errorf("call %d: %d response bytes, error %v", i, len(response), err)
				}
			})
		}
		callers.Wait()
	})
}

func TestBulkPayloadsCountAgainstTheSendQueue(t *testing.T) {
	l, bulk := &link{}, frame{kind: kindReply, payload: make([]byte, maxQueuedBytes/2), isBulk: true}
	for index, expected := range []error{nil, nil, ErrQueueFull} {
		if _, err := l.queueFrame(bulk); !errors.Is(err, expected) {
			t.Errorf("frame %d: error %v, expected %v", index, err, expected)
		}
	}
}
