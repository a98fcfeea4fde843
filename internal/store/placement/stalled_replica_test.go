package placement

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestAdmissionShedsForALaggingLastReplica(t *testing.T) {
	for name, test := range map[string]struct {
		downIDs []wire.NodeID
		// appliedPercent is the share of new versions that each live node applies.
		appliedPercent kv.Version
		edit           func(*wire.Report)
	}{
		"stalled":                 {[]wire.NodeID{2, 3}, 0, func(*wire.Report) {}},
		"slow":                    {[]wire.NodeID{2, 3}, 10, func(*wire.Report) {}},
		"stalled by compactions":  {[]wire.NodeID{2, 3}, 0, reportBacklog},
		"stalled by a full disk":  {[]wire.NodeID{2, 3}, 0, reportFullDisk},
		"stalled with a long log": {[]wire.NodeID{2, 3}, 0, func(report *wire.Report) { report.Log.RetainedBytes = 2 * int64(report.DiskFreeBytes) }},
		"stalled with no failure": {nil, 0, func(*wire.Report) {}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 3)
			m.runFor(5 * time.Second)
			for _, id := range test.downIDs {
				m.silent[id] = true
			}
			startVersion := m.Version
			m.editReport = func(report *wire.Report) {
				report.Storage.AppliedVersion = startVersion + (m.Version-startVersion)*test.appliedPercent/100
				test.edit(report)
			}
			m.runFor(10 * time.Second)
			for range 20 {
				if admission := m.getStatus().Admission; admission.ShedPercent == 0 || !admission.ShedsBackground {
					t.Fatalf("the admission is %+v, expected shedding", admission)
				}
				m.runFor(time.Second)
			}
		})
	}
}

// Each log node is within its budget, but together they hold more than the replica has room for.
func TestAdmissionShedsBeforeAStalledReplicasBacklogExceedsItsDisk(t *testing.T) {
	m := newModel(t, 9)
	m.runFor(5 * time.Second)
	m.expectReplicas(1, 2, 3)
	m.silent[2], m.silent[3] = true, true
	startVersion := m.Version
	m.editReport = func(report *wire.Report) {
		report.Log.RetainedBytes = int64(report.DiskFreeBytes) * 3 / 4
		if report.Node == 1 {
			report.Storage.AppliedVersion = startVersion
		}
	}
	m.runFor(20 * time.Second)
	if admission := m.getStatus().Admission; admission.ShedPercent == 0 {
		t.Errorf("the admission is %+v, expected shedding", admission)
	}
}
