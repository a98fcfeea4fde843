package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// buildTopology returns a voter in each region, and then nodeCount log and storage nodes in three zones of each.
func buildTopology(regionCount, nodeCount int) (topology *wire.Topology, voters []string) {
	topology = &wire.Topology{Epoch: 1}
	for index := range regionCount + nodeCount {
		region := fmt.Sprint("region-", index%regionCount)
		node := wire.Node{
			ID: wire.NodeID(index + 1), Address: fmt.Sprint("node-", index, ":1"), Region: region,
			Zone: fmt.Sprint(region, "/", index/regionCount%3), Roles: []wire.Role{wire.RoleLog, wire.RoleStorage},
		}
		if index < regionCount {
			node.Roles, voters = []wire.Role{wire.RoleSequencer}, append(voters, node.Address)
		}
		topology.Nodes = append(topology.Nodes, node)
	}
	return topology, voters
}

// countVoterSubscribers returns the count of live storage nodes with no order relay, by region.
func countVoterSubscribers(t *testing.T, layout *Layout, voters []string) map[string]int {
	t.Helper()
	counts := map[string]int{}
	for _, node := range layout.GetTopology().Nodes {
		relay := layout.FindNode(layout.FindOrderRelay(node.ID, voters))
		switch {
		case node.IsDown || !node.HasRole(wire.RoleStorage):
		case relay == nil:
			counts[node.Region]++
		case relay.ID >= node.ID || relay.IsDown || relay.Region != node.Region || !relay.HasRole(wire.RoleStorage):
			t.Fatalf("node %+v has the order relay %+v", node, *relay)
		}
	}
	return counts
}

func TestVoterSubscribersGrowWithTheSquareRoot(t *testing.T) {
	for nodeCount, expected := range map[int]int{3: 3, MinStorageNodeCount - 1: MinStorageNodeCount - 1, 120: 18, 400: 33} {
		topology, voters := buildTopology(1, nodeCount)
		if count := countVoterSubscribers(t, NewLayout(topology, false), voters)["region-0"]; count != expected {
			t.Errorf("%d of %d storage nodes subscribe to a voter, expected %d", count, nodeCount, expected)
		}
	}
}

func TestRegionWithoutAVoterReceivesTheOrderOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		topology, voters := buildTopology(3, 30+random.IntN(150))
		for i := range topology.Nodes {
			topology.Nodes[i].IsDown = i == 0 || random.IntN(5) == 0
		}
		if counts := countVoterSubscribers(t, NewLayout(topology, false), voters); counts["region-0"] != 1 {
			t.Fatalf("the counts of subscribers to a voter are %v, expected 1 in region-0", counts)
		}
	}
}
