package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestReplicaThatFastForwardsRepeatedlyIsReplaced(t *testing.T) {
	const interval = 50 * time.Second
	for fastForwardCount, expected := range map[int][]wire.NodeID{1: {1, 2, 3}, 100: {2, 3, 4}} {
		m := newModel(t, 4)
		m.runFor(wire.FlushInterval)
		startVersion := m.Version
		m.editReportsOf(func(report *wire.Report) {
			elapsed := m.Version - startVersion
			if elapsed < wire.VersionsIn(time.Duration(fastForwardCount)*interval) {
				version := m.Version - elapsed%wire.VersionsIn(interval)
				report.Storage.AppliedVersion, report.Storage.DurableVersion = version, version
			}
			if elapsed >= wire.VersionsIn(interval) {
				reportIncompleteCopy(report) // It copies a page in every round.
			}
		}, 1)
		m.runFor(defaultMinRebuildDelay - time.Second)
		m.expectReplicas(1, 2, 3)
		m.runFor(30 * time.Second)
		m.expectReplicas(expected...)
	}
}
