package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Each letter is the region of a node, which has its own zone.
func TestNewClusterMustSurviveEachOfItsRegions(t *testing.T) {
	for regions, expected := range map[string]string{
		"xyz":       "",
		"xxxyyyzzz": "",
		"xxxxxx":    "",
		"xyxyxy":    "surviving the loss of one takes three",
		"xxxyz":     "region x has 3 of the 5 sequencer voters",
		"xxxxyyz":   "",
	} {
		var nodes []wire.Node
		for index, region := range strings.Split(regions, "") {
			name, roles := fmt.Sprint("node-", index), []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage}
			nodes = append(nodes, wire.Node{Name: name, Region: region, Zone: name, Roles: roles})
		}
		_, err := planCluster(nodes)
		if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("%s: error %v, expected %q", regions, err, expected)
		}
	}
}
