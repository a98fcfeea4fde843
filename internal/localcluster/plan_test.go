package localcluster

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// planFirstRun returns the options and store nodes of a cluster whose data directories exist.
func planFirstRun(t *testing.T, storeNodeCount int) (Options, []Node) {
	options := Options{Directory: t.TempDir(), APINodeCount: 3, StoreNodeCount: storeNodeCount, BasePort: 8000}
	nodes, err := options.planNodes(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes[3:] {
		if err := os.Mkdir(node.DataDir, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return options, nodes[3:]
}

func TestRestartKeepsStoreAddressesAndRoles(t *testing.T) {
	options, previous := planFirstRun(t, 4)
	for _, change := range [][3]int{{3, 4, 8000}, {1, 4, 8000}, {8, 12, 8000}, {40, 4, 9000}} {
		options.APINodeCount, options.StoreNodeCount, options.BasePort = change[0], change[1], change[2]
		nodes, err := options.planNodes(previous)
		if err != nil {
			t.Fatalf("%v: %v", change, err)
		}
		for i, expected := range previous {
			if actual := nodes[options.APINodeCount+i]; actual.Address != expected.Address || !slices.Equal(actual.Roles, expected.Roles) {
				t.Errorf("%v: node is %v, expected %v", change, actual, expected)
			}
		}
		addresses := map[string]bool{}
		for _, node := range nodes {
			for i, argument := range node.Argv {
				if strings.HasSuffix(argument, "-listen") {
					addresses[node.Argv[i+1]] = true
				}
			}
		}
		if expected := 3*options.APINodeCount + 2*options.StoreNodeCount; len(addresses) != expected {
			t.Errorf("%v: %d distinct addresses, expected %d", change, len(addresses), expected)
		}
	}
}

func TestRegionsAreSpreadAndKeptAcrossRestarts(t *testing.T) {
	options := Options{Directory: t.TempDir(), APINodeCount: 3, StoreNodeCount: 9, RegionCount: 3, BasePort: 8000}
	first, err := options.planNodes(nil)
	if err != nil {
		t.Fatal(err)
	}
	nodeCounts, zones := map[string]int{}, map[string]bool{}
	for _, node := range first {
		nodeCounts[node.Argv[slices.Index(node.Argv, "--region")+1]]++
		zones[node.Zone] = true
	}
	if len(zones) != 9 || len(nodeCounts) != 3 || nodeCounts[first[0].Region] != 4 {
		t.Errorf("%d zones and the node counts %v, expected 9 zones and 4 nodes in each region", len(zones), nodeCounts)
	}
	options.RegionCount = 0
	if second, err := options.planNodes(first[3:]); err != nil || !reflect.DeepEqual(second, first) {
		t.Errorf("a restart without --regions has the nodes %v, error %v", second, err)
	}
	options.RegionCount = 1
	if _, err := options.planNodes(first[3:]); err == nil || !strings.Contains(err.Error(), "created with --regions 3") {
		t.Errorf("a restart with --regions 1 has the error %v", err)
	}
}

func TestRestartRefusesUnsafeNodeCounts(t *testing.T) {
	for expected, counts := range map[string]struct{ previousStore, store, api int }{
		"pass --store-nodes 6": {6, 3, 3}, "without replication": {1, 3, 3}, "another --base-port": {3, 3, 20},
	} {
		options, previous := planFirstRun(t, counts.previousStore)
		options.StoreNodeCount, options.APINodeCount = counts.store, counts.api
		if _, err := options.planNodes(previous); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error is %v, expected %q", counts, err, expected)
		}
	}
}

func TestFiveStoreNodesGetFiveVoters(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 1, 4: 3, 5: 5, 6: 5} {
		options, nodes := planFirstRun(t, nodeCount)
		if actual := options.getSequencerCount(nodes); actual != expected {
			t.Errorf("%d of %d nodes have the sequencer role, expected %d", actual, nodeCount, expected)
		}
	}
}

func TestWitnessLacksStorageAlsoAfterARestart(t *testing.T) {
	options := Options{
		Directory: t.TempDir(), APINodeCount: 1, StoreNodeCount: 6, ReplicaCounts: []int{2, 2, 0}, BasePort: 8000,
	}
	first, err := options.planNodes(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range first[1:] {
		if slices.Contains(node.Roles, "storage") == (node.Region == "region-3") || !slices.Contains(node.Roles, "log") {
			t.Errorf("%s in %s has the roles %v", node.Name, node.Region, node.Roles)
		}
	}
	options.ReplicaCounts = nil
	if second, err := options.planNodes(first[1:]); err != nil || !reflect.DeepEqual(second, first) {
		t.Errorf("a restart without --replicas has the nodes %v, error %v", second, err)
	}
	for expected, counts := range map[string][]int{
		"a count for each of three regions": {2, 2}, "beside a witness": {1, 2, 0}, "at least 9 --store-nodes": {1, 1, 3},
	} {
		options.ReplicaCounts = counts
		if err := options.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error is %v, expected %q", counts, err, expected)
		}
	}
}
