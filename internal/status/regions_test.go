package status

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestRegionsAreReported(t *testing.T) {
	for apiRegions, expected := range map[string]string{
		"east,west": "Regions:     east (2 replicas), west (witness); west cannot be lost now (a reason)",
		"east,east": "warning: every API node is in region east",
		"east,":     "warning: API nodes that are in none of the store's regions, and so read across regions: api-",
	} {
		report := &Report{HasStoreStatus: true}
		report.Regions = []wire.RegionStatus{
			{Name: "east", ReplicaCount: new(2), CanBeLost: true}, {Name: "west", ReplicaCount: new(0), Risk: "a reason"},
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
