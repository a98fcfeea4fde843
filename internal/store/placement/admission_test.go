package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func reportLag(lag time.Duration) func(*wire.Report) {
	return func(report *wire.Report) { report.Storage.AppliedVersion -= wire.VersionsIn(lag) }
}

func reportLagAndDelay(lag, roundTrip time.Duration) func(*wire.Report) {
	return func(report *wire.Report) {
		reportLag(lag + roundTrip)(report)
		report.RoundTrip = roundTrip
	}
}

func reportFullDisk(report *wire.Report)  { report.DiskFreeBytes = 1 << 30 }
func reportBacklog(report *wire.Report)   { report.Storage.BacklogPercent = 100 }
func reportLongQueue(report *wire.Report) { report.Log.QueuedBytes = 60 << 20 }

func TestAdmissionSignals(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit           func(*wire.Report)
		ids            []wire.NodeID
		expectedReason string
	}{
		"one slow replica":       {reportLag(700 * time.Millisecond), []wire.NodeID{1}, ""},
		"two slow replicas":      {reportLag(700 * time.Millisecond), []wire.NodeID{1, 2}, "applying"},
		"two restarted replicas": {reportLag(4 * time.Second), []wire.NodeID{1, 2}, ""},
		"all replicas restarted": {reportLag(4 * time.Second), []wire.NodeID{1, 2, 3}, "applying"},
		"delayed leader":         {reportLagAndDelay(0, 400*time.Millisecond), []wire.NodeID{1, 2, 3, 4, 5, 6}, ""},
		"lag beyond the delay":   {reportLagAndDelay(400*time.Millisecond, 400*time.Millisecond), []wire.NodeID{1, 2}, "applying"},
		"write stalls":           {reportBacklog, []wire.NodeID{1, 2}, "compactions"},
		"two slow logs":          {reportLongQueue, []wire.NodeID{1, 2}, ""},
		"most logs slow":         {reportLongQueue, []wire.NodeID{1, 2, 3, 4}, "log queue"},
		"one full disk":          {reportFullDisk, []wire.NodeID{1}, ""},
		"all disks full":         {reportFullDisk, []wire.NodeID{1, 2, 3, 4, 5, 6}, "disk space"},
		"no space for a flush":   {func(report *wire.Report) { report.Storage.UnflushedBytes = int64(report.DiskFreeBytes) }, []wire.NodeID{1, 2, 3, 4, 5, 6}, "disk space"},
	} {
		m := newModel(t, 6)
		m.runFor(5 * time.Second)
		m.editReportsOf(testCase.edit, testCase.ids...)
		m.runFor(time.Second)
		status := m.getStatus()
		if (status.Admission.ShedPercent > 0) != (testCase.expectedReason != "") || !strings.Contains(status.ThrottleReason, testCase.expectedReason) ||
			(status.Admission.ShedPercent == 100) != (testCase.expectedReason == "disk space") {
			t.Errorf("%s: %+v because %q", name, status.Admission, status.ThrottleReason)
		}
		m.editReportsOf(nil)
		m.runFor(3 * time.Second)
		if m.admission.Admission != (wire.Admission{}) {
			t.Errorf("%s: %+v after recovery", name, m.admission.Admission)
		}
	}
}

func TestLongQueueOfTheLeaderLowersTheAdmittedShare(t *testing.T) {
	m := newModel(t, 6)
	m.runFor(5 * time.Second)
	m.state.LeaderName = newTestNode(1).Name
	for _, delay := range []time.Duration{targetQueueDelay / 2, 2 * targetQueueDelay, 0} {
		m.state.QueueDelay = delay
		m.runFor(3 * time.Second)
		status, isOverloaded := m.getStatus(), delay > targetQueueDelay
		if (status.Admission.ShedPercent > 0) != isOverloaded || strings.Contains(status.ThrottleReason, "node-2 is behind with ordering") != isOverloaded {
			t.Errorf("with a delay of %v: %+v because %q", delay, status.Admission, status.ThrottleReason)
		}
	}
}

func TestAdmissionKeepsStorageBusyAtThreeTimesCapacity(t *testing.T) {
	m := newModel(t, 3)
	m.runFor(5 * time.Second)
	const roundCount, slotsPerRound = 300, 20
	var queue []float64 // the unapplied work of each time slot; storage applies 1 per slot
	appliedWork, maxLag := 0.0, time.Duration(0)
	for round := range roundCount {
		for range slotsPerRound {
			queue = append(queue, 3*(1-float64(m.admission.ShedPercent)/100))
			for capacity := 1.0; capacity > 0 && len(queue) > 0; {
				work := min(capacity, queue[0])
				capacity, appliedWork, queue[0] = capacity-work, appliedWork+work, queue[0]-work
				if queue[0] == 0 {
					queue = queue[1:]
				}
			}
		}
		lag := time.Duration(len(queue)) * planInterval / slotsPerRound
		m.editReport = reportLag(lag)
		if round > 25 {
			maxLag = max(maxLag, lag)
		}
		m.runFor(planInterval)
	}
	utilization := appliedWork / (roundCount * slotsPerRound)
	t.Logf("utilization %.2f, largest lag after 5 s %v", utilization, maxLag)
	if utilization < 0.9 || maxLag > 500*time.Millisecond {
		t.Fail()
	}
}

func TestBriefOverloadShedsOnlyBulkCommits(t *testing.T) {
	m := newModel(t, 3)
	m.runFor(5 * time.Second)
	for _, lag := range []time.Duration{300, 450, 400, 200} {
		m.editReport = reportLag(lag * time.Millisecond)
		m.runFor(planInterval)
		if m.admission.Admission != (wire.Admission{ShedsBackground: true}) {
			t.Fatalf("%+v at a lag of %d ms", m.admission.Admission, lag)
		}
	}
}

func TestReplayThatWaitsOrGainsShedsNothing(t *testing.T) {
	m := newModel(t, 3)
	m.runFor(time.Minute)
	m.changeLeader()
	appliedVersion := m.Version - wire.VersionsIn(wire.FlushInterval)
	m.editReport = func(report *wire.Report) { report.Storage.AppliedVersion = min(appliedVersion, m.Version) }
	m.state.TrimVersion = appliedVersion
	for round := range 100 {
		if round > 10 {
			appliedVersion += wire.VersionsIn(wire.FlushInterval / 10)
		}
		m.runFor(planInterval)
		if m.admission.ShedPercent > 0 {
			t.Fatalf("round %d: %+v because %s", round, m.admission.Admission, m.admission.reason)
		}
	}
}

func TestNewClusterShedsNothingBeforeItsFirstAppliedVersion(t *testing.T) {
	m := newModel(t, 3)
	m.state.Topology.FirstVersion = m.Version
	m.changeLeader()
	m.editReport = func(report *wire.Report) { report.Storage.AppliedVersion = 0 }
	m.runFor(planInterval)
	if m.admission.ShedsBackground {
		t.Errorf("bulk commits are shed because %s", m.admission.reason)
	}
}
