package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/logreader"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Each holder may answer with wire.MaxPullBytes, so the pulls of a large cluster can exceed the memory.
func TestPullsFromManyHoldersStayWithinTheByteLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address, holderCount, sliceBytes = "log:1", 60, 1 << 20
		host := simnet.New(1).NewHost("log")
		server, client := rpc.NewServer(host.Listen(address)), rpc.NewClient(host.Dial)
		defer server.Close()
		defer client.Close()
		var requestedBytes atomic.Int64
		server.Handle(wire.MethodPullSlices, func(payload []byte, reply rpc.Reply) {
			request, _ := wire.DecodePullRequest(payload)
			requestedBytes.Add(int64(len(request.IDs)) * sliceBytes)
			reply.Send(nil)
		})
		topology := new(wire.Topology).Apply([]wire.Change{{Initialize: 1}})
		for id := range wire.NodeID(holderCount) {
			topology = topology.Apply([]wire.Change{{PutNode: &wire.Node{ID: id + 1, Address: address}}})
		}
		p := &pipeline{role: &Storage{pushed: &sliceBuffer{}}, log: logreader.New(logreader.Config{
			Client: client, Holders: &peerhealth.Tracker{}, GetTopology: func() *wire.Topology { return topology },
		})}
		p.log.Mode = wire.PullUnpaced
		keys := getAllKeys()
		for index := range maxPendingSteps {
			slice := logreader.Slice{Batch: &wire.OrderedBatch{Holders: []wire.NodeID{wire.NodeID(1 + index%holderCount)}}, Keys: &keys}
			if index < 100 {
				slice.Mutations, slice.IsCollected = make([]byte, sliceBytes), true
			}
			p.steps = append(p.steps, &step{slices: []logreader.Slice{slice}})
			p.takeStep()
		}
		p.startPulls(0)
		time.Sleep(time.Second)
		if actual := requestedBytes.Load(); actual < maxCollectedBytes/2 || actual > maxCollectedBytes+wire.MaxPullBytes {
			t.Errorf("%d MiB are requested, expected about %d", actual>>20, maxCollectedBytes>>20)
		}
	})
}
