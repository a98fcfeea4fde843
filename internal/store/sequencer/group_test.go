package sequencer

import "testing"

// The locators of these nodes are closed, so only the sequencer can set the id.
func TestVoterStatesItsGroupToItsPeers(t *testing.T) {
	runCluster(t, 3, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			if actual, expected := node.config.Client.GetGroup().GetID(), node.GetState().GroupID; actual != expected {
				t.Errorf("%s states the group id %d; expected %d", node.Name, actual, expected)
			}
		}
	})
}
