package sequencer

import (
	"bytes"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/ordering"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// channelReply passes on the response to a submission, or nil after a failure.
type channelReply chan []byte

func (r channelReply) Send(payload []byte) { r <- bytes.Clone(payload) }
func (r channelReply) Fail(error)          { r <- nil }

func TestStepOfTheClockWaitsForTheDecidedBatches(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		node, reply := c.waitUntilHealthy(), make(channelReply, 1)
		before := c.commitUpdate("other").response.State
		request := buildUpdate(before.Version, "key")
		submitted, err := ordering.DecodeSubmission(request.Append(nil), node.hashSeed, reply)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Microsecond) // frees a version
		c.inspectRaftMember(node, func(r *raftMember) {
			l := r.leader
			l.queue, l.minRecordInterval = append(l.queue, submitted), wire.IdleTickInterval
			l.proposeEntries()
			if !l.orderer.HasOpenBatches() {
				t.Error("the batch is not in the open record")
			}
			l.clock.wallTime, l.clock.hasStepped = l.clock.wallTime.Add(time.Hour), true
		})
		response, err := wire.DecodeSubmitResponse(<-reply)
		if err != nil || !response.Committed.Contains(0) || response.State.WallTime.Sub(before.WallTime) > time.Second {
			t.Errorf("response %+v and error %v, expected a commit within a second of %v", response, err, before.WallTime)
		}
		if response := c.submitToLeader(buildUpdate(response.Version, "third")); response.Committed.Contains(0) {
			t.Errorf("a transaction that read before the step has committed: %+v", response)
		}
	})
}
