package placement

import (
	"fmt"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	actionOutvoted = "It copies those keys again by itself, but may have answered reads wrongly before. Run `lamina verify`, audit your data, and check its disk and memory. Its restart ends this warning."
	actionDisputed = "Run `lamina verify --replicas-only`, which names the nodes. Copy their data directories, and erase the nodes that you know to be wrong."
)

// addReplicaMismatches adds the findings of the nodes' comparisons of replicas.
func (c *cluster) addReplicaMismatches(status *wire.ClusterStatus) {
	for i, node := range c.nodes {
		storage := node.report.Storage
		if storage == nil {
			continue
		}
		status.Nodes[i].OutvotedSpanCount = storage.OutvotedSpanCount
		if storage.OutvotedSpanCount > 0 {
			message := fmt.Sprintf("spans of keys on which the other replicas have outvoted node %s: %d", node.Name, storage.OutvotedSpanCount)
			status.Details = append(status.Details, health.Problem{Message: message, Action: actionOutvoted, IsWarning: true})
		}
		if storage.DisputedSpanCount > 0 {
			message := fmt.Sprintf("spans of keys of node %s whose replicas differ with no majority: %d", node.Name, storage.DisputedSpanCount)
			status.Problems = append(status.Problems, message)
			status.Details = append(status.Details, health.Problem{Message: message, Action: actionDisputed})
		}
	}
}
