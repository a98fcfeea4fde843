package status

import (
	"io"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestRegionsAreReported(t *testing.T) {
	for apiRegions, expected := range map[string]string{
		"east,north": "warning: API nodes that are in no region with replicas, and so read across regions: api-north",
		"east,west":  "Regions:     east (2 replicas), west (2 replicas), north (witness); west cannot be lost now (a reason)",
		"east,east":  "warning: every API node is in region east",
		"east,":      "warning: API nodes that are in no region with replicas, and so read across regions: api-",
	} {
		report := &Report{HasStoreStatus: true}
		report.Regions = []wire.RegionStatus{
			{Name: "east", ReplicaCount: new(2), CanBeLost: true}, {Name: "west", ReplicaCount: new(2), Risk: "a reason"},
			{Name: "north", ReplicaCount: new(0), CanBeLost: true},
		}
		for region := range strings.SplitSeq(apiRegions, ",") {
			report.APINodes = append(report.APINodes, APINode{Name: "api-" + region, Region: region, State: stateUp})
		}
		report.addAPIRegionWarnings()
		text := report.BuildView().String()
		if !strings.Contains(text, expected) || strings.Contains(text, "warning") != strings.Contains(expected, "warning") {
			t.Errorf("with API nodes in %q, expected %q in:\n%s", apiRegions, expected, text)
		}
	}
}

// observeRegions returns one store node and one API node in each of three regions, which all answer.
func observeRegions() *observation {
	seen := &observation{store: &wire.ClusterStatus{}, answers: map[string]answer{}}
	seen.directory.APINodes = map[string]heartbeat.Identity{}
	for _, region := range []string{"east", "north", "west"} {
		node, apiName := wire.Node{Name: "store-" + region, Address: "store-" + region}, "api-"+region
		node.Region = region
		seen.directory.StoreNodes = append(seen.directory.StoreNodes, node)
		seen.store.Nodes = append(seen.store.Nodes, wire.NodeStatus{Node: node, IsReporting: true})
		seen.store.Regions = append(seen.store.Regions, wire.RegionStatus{Name: region, ReplicaCount: new(1), CanBeLost: true})
		seen.directory.APINodes[apiName] = heartbeat.Identity{Name: apiName, Region: region}
		seen.answers[apiName] = answer{report: nodeReport{Name: apiName, Region: region, Activity: &activity{}}}
	}
	return seen
}

func TestDownRegionIsTheFirstProblem(t *testing.T) {
	seen := observeRegions()
	seen.store.Nodes[2].IsReporting = false
	laminatest.RequireEqual(t, "down regions while a node has not reported to a new leader", len(assembleReport(seen).DownRegions), 0)

	seen.store.Nodes[2].IsDown = true
	seen.store.Details = []health.Problem{{Message: "node store-west is down", Action: "Start it."}}
	report := assembleReport(seen)
	laminatest.RequireEqual(t, "problems", report.Problems,
		[]string{"region west is down: none of its store nodes answers", "node store-west is down"})
	requireText(t, report, "Regions: east (1 replica), north (1 replica), west (down)")

	seen.store, seen.storeError, seen.readError = nil, kv.ErrUnavailable, kv.ErrUnavailable
	seen.answers["store-north"], seen.answers["store-west"] = answer{err: io.EOF}, answer{err: io.EOF}
	laminatest.RequireEqual(t, "down regions without a leader", assembleReport(seen).DownRegions, []string{"north", "west"})
	seen.answers["store-east"] = answer{err: io.EOF}
	laminatest.RequireEqual(t, "down regions if no node answers", len(assembleReport(seen).DownRegions), 0)
}

func TestRegionWithTheOnlyServingAPINodesCannotBeLost(t *testing.T) {
	seen := observeRegions()
	seen.answers["api-east"] = answer{err: io.EOF}
	requireText(t, assembleReport(seen), "any one can be lost now")

	unready := seen.answers["api-north"]
	unready.report.NotReadyReason = "the store is unreachable"
	seen.answers["api-north"] = unready
	report := assembleReport(seen)
	requireText(t, report, "; west cannot be lost now (it has the only API nodes that serve)")
	for _, region := range report.Regions {
		laminatest.RequireEqual(t, "can_be_lost of "+region.Name, region.CanBeLost, region.Name != "west")
	}
}
