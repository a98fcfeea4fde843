package sequencer

import (
	"testing"
	"time"
)

// The former leader and the voter after it compute the same rank, and their ticks coincide.
// Without the third voter, each election that they start together is a split vote.
func TestVotersOfEqualRankResolveASplitVote(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		term := c.nodes[0].GetState().Term
		c.crashNodes(c.nodes[2])
		time.Sleep(time.Second + tickInterval/2 - time.Since(c.startTime)%tickInterval) // between two ticks, the logs are equal
		c.inspectRaftMember(c.nodes[0], func(r *raftMember) { r.node.StepDown() })
		time.Sleep(tickInterval)
		if electedTerm := c.waitForLeader().GetState().Term; electedTerm <= term+1 {
			t.Errorf("a leader in term %d; expected a split vote in term %d", electedTerm, term+1)
		}
	})
}
