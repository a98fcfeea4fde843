package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// parseNodes returns a node for each region/zone in text.
func parseNodes(text string) []wire.Node {
	var nodes []wire.Node
	for index, location := range strings.Fields(text) {
		region, zone, _ := strings.Cut(location, "/")
		nodes = append(nodes, wire.Node{ID: wire.NodeID(index + 1), Name: location, Region: region, Zone: zone})
	}
	return nodes
}

func TestCheckLocationOfLastNode(t *testing.T) {
	for locations, expected := range map[string]string{
		"/a /b /c":             "",
		"/a /b east/a":         "",
		"east/a west/b /c /d":  "",
		"east/a east/b /c":     "",
		"east/a west/b /c":     "start it with --region",
		"east/a west/b west/a": "its own --zone names",
	} {
		nodes := parseNodes(locations)
		err := CheckLocation(&nodes[len(nodes)-1], nodes)
		if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("%s: error %v, expected %q", locations, err, expected)
		}
	}
}

func TestLeaderRegionsStartWithTheListedOnes(t *testing.T) {
	topology := &wire.Topology{Nodes: parseNodes("east/a west/b north/c east/d"), Ranges: []wire.KeyRange{{}}}
	for _, step := range []struct{ request, expectedOrder, expectedError string }{
		{"", "east west north", ""},
		{"north", "north east west", ""},
		{"south", "north east west", "no store node is in region"},
		{"west west", "north east west", "listed twice"},
		{"", "north east west", ""},
		{"west north east", "west north east", ""},
	} {
		changes, err := planLeaderRegions(topology, strings.Fields(step.request))
		if (err == nil) != (step.expectedError == "") || (err != nil && !strings.Contains(err.Error(), step.expectedError)) {
			t.Errorf("%q: error %v, expected %q", step.request, err, step.expectedError)
		}
		topology = topology.Apply(changes)
		if order := topology.ListLeaderRegions(); !slices.Equal(order, strings.Fields(step.expectedOrder)) {
			t.Errorf("%q: order %q, expected %q", step.request, order, step.expectedOrder)
		}
	}
}
