package sequencer

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestOutputTasksKeepTheirOrderWhenTheLeaderResigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minSpreadCount = -1 // SetSpread needs no connection.
		loop, connectionLoops := eventloop.NewPortable(), rpc.StartPortableConnectionLoops(2, minSpreadCount)
		defer loop.Close()
		defer connectionLoops.Close()
		server := rpc.NewServerOnLoops(loop, connectionLoops, simnet.New(1).NewHost("voter").Listen("voter:1"))
		defer server.Close()
		queue, resumed := newOutputQueue(server), make(chan struct{})
		var finished []string
		addTask := func(name string) { queue.addTask(func() { finished = append(finished, name) }) }

		server.SetSpread(true)
		queue.addTask(func() { <-resumed })
		synctest.Wait()
		addTask("leader")
		server.SetSpread(false)
		addTask("follower")
		close(resumed)
		synctest.Wait()
		addTask("inline") // The queue is empty, so this task has run on return.
		if expected := []string{"leader", "follower", "inline"}; !slices.Equal(finished, expected) {
			t.Errorf("finished tasks %q, expected %q", finished, expected)
		}
	})
}
