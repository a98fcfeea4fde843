package placement

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestStatusReportsReplicasThatDiffered(t *testing.T) {
	m := newModel(t, 6)
	m.editReportsOf(func(report *wire.Report) { report.Storage.OutvotedSpanCount = 2 }, 1)
	m.runFor(2 * downTimeout)
	status := m.getStatus()
	hasWarning := slices.ContainsFunc(status.Details, func(detail health.Problem) bool { return detail.Action == actionOutvoted })
	if !status.IsHealthy || !hasWarning || status.Nodes[0].OutvotedSpanCount != 2 {
		t.Errorf("the status has the details %v and the node %+v, expected only a warning", status.Details, status.Nodes[0])
	}
	m.editReportsOf(func(report *wire.Report) { report.Storage.DisputedSpanCount = 1 }, 1)
	m.runFor(downTimeout)
	if m.getStatus().IsHealthy {
		t.Error("the status is healthy although replicas differ")
	}
}
