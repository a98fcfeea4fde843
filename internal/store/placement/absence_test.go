package placement

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newLargeModel returns a cluster whose only range, on nodes 1 to 3, is costly to rebuild.
func newLargeModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, nodeCount)
	m.cells[0].Bytes = m.policy.MaxRangeBytes * 9 / 10
	m.runFor(time.Minute)
	m.expectReplicas(1, 2, 3)
	return m
}

func (m *model) expectRecentTrim() {
	m.t.Helper()
	if age := m.getAge(m.TrimVersion); age > maxFlushAge {
		m.t.Fatalf("the trim version is %v old; handoffs %+v", age, m.Topology.Handoffs)
	}
}

func TestCostlyRebuildWaitsWhileTrimmingContinues(t *testing.T) {
	m := newLargeModel(t, 6)
	m.silent[1] = true
	for range 7 {
		m.runFor(2 * time.Minute)
		m.changeLeader()
	}
	m.runFor(30 * time.Second)
	m.expectReplicas(1, 2, 3)
	m.expectRecentTrim()
	if handoffs := m.Topology.Handoffs; len(handoffs) != 1 || handoffs[0].Keeper != 4 {
		t.Fatalf("handoffs %+v, expected one in the zone of node 1", handoffs)
	}
	m.runFor(time.Minute + maxFlushAge)
	if m.expectReplicas(2, 3, 4); len(m.Topology.Handoffs) > 0 {
		t.Errorf("handoffs %+v remain after the rebuild", m.Topology.Handoffs)
	}
}

func TestReturnedNodeKeepsItsReplicasAndEndsItsHandoff(t *testing.T) {
	m := newLargeModel(t, 6)
	m.silent[1] = true
	m.runFor(10 * time.Minute)
	replayedVersion := m.Topology.Handoffs[0].Since
	m.silent[1] = false
	m.editReportsOf(func(report *wire.Report) { // a slow replay, which ends after the longest rebuild delay
		replayedVersion = min(m.Version, replayedVersion+wire.VersionsIn(2*planInterval))
		report.Storage.AppliedVersion = replayedVersion
	}, 1)
	m.runFor(15 * time.Minute)
	if m.expectSettled(); m.moveCount > 0 || len(m.Topology.Handoffs) > 0 {
		t.Errorf("%d moves, handoffs %+v; expected none", m.moveCount, m.Topology.Handoffs)
	}
}

func TestRebuildStartsEarlyIfWaitingIsCostlyOrUnsafe(t *testing.T) {
	for name, prepare := range map[string]func(*model){
		"the handoff log outgrows the data": func(m *model) { m.missedBytesPerSecond = 200 << 20 },
		"one current replica is left":       func(m *model) { m.silent[2] = true },
		"the keeper fails":                  func(m *model) { m.editReportsOf(func(report *wire.Report) { report.Storage.Handoffs = nil }, 4) },
		"the operator drains the node":      func(m *model) { m.drainNode("node-1") },
	} {
		m := newLargeModel(t, 6)
		m.silent[1] = true
		prepare(m)
		if m.runFor(m.policy.RebuildDelay + maxFlushAge + 2*keeperTimeout); !slices.Contains(m.ranges[0].Replicas, 4) {
			t.Errorf("%s: replicas %v, expected node 4 among them", name, m.ranges[0].Replicas)
		}
		m.expectRecentTrim()
	}
}

func TestNewLeaderRebuildsANodeThatNeverReportsAfterTheDelay(t *testing.T) {
	m := newModel(t, 6)
	m.policy = Policy{RebuildDelay: 3 * time.Second}
	m.changeLeader()
	m.silent[1] = true
	m.runFor(4 * time.Second)
	m.expectReplicas(2, 3, 4)
}

func TestDrainOfTwoDownReplicasOfOneRangeWaitsForNoDelay(t *testing.T) {
	m := newLargeModel(t, 6)
	m.silent[1], m.silent[2] = true, true
	m.runFor(2 * downTimeout)
	m.drainNode("node-1")
	m.drainNode("node-2")
	m.runFor(2 * time.Second)
	m.expectReplicas(3, 4, 5)
}

func TestErasedNodeGetsItsRangesBack(t *testing.T) {
	m := newLargeModel(t, 6)
	m.cells[0].Bytes = 0
	m.splitEvenly(30)
	m.runFor(time.Minute)
	replicaCount, moveCount := m.describeNodes()[0].ReplicaCount, m.moveCount
	m.editReportsOf(reportNeedsReset, 1)
	m.runFor(time.Second)
	m.editReportsOf(nil)
	m.runFor(time.Minute)
	if m.expectSettled(); m.moveCount-moveCount > replicaCount+2 || m.describeNodes()[0].ReplicaCount < replicaCount-2 {
		t.Errorf("%d moves gave node 1 %d of its %d replicas", m.moveCount-moveCount, m.describeNodes()[0].ReplicaCount, replicaCount)
	}
}

func TestIntactReplicaStaysUntilItIsReplaced(t *testing.T) {
	m := newModel(t, 6)
	m.silent[1] = true
	m.editReportsOf(reportIncompleteCopy, 4)
	m.runFor(time.Hour)
	m.expectReplicas(1, 2, 3)
	m.expectRecentTrim()
	m.silent[1] = false
	m.runFor(time.Second)
	m.expectSettled() // the rebuild is cancelled
}

func TestOutageOfAllReplicasDoesNotCountAgainstTheLastToReturn(t *testing.T) {
	m := newModel(t, 3)
	m.silent[1], m.silent[2], m.silent[3] = true, true, true
	m.runFor(time.Hour)
	m.silent[1] = false
	m.runFor(time.Hour)
	m.silent[2] = false
	m.runFor(m.policy.RebuildDelay - time.Second)
	m.expectReplicas(1, 2, 3)
	m.runFor(2 * time.Second)
	m.expectReplicas(1, 2)
}

func TestLostRangeKeepsTheCommitLogIfTooFewKeepersAreLeft(t *testing.T) {
	m := newModel(t, 5)
	m.silent[1], m.silent[2], m.silent[3] = true, true, true
	trimVersion := m.TrimVersion
	if m.runFor(time.Hour); m.TrimVersion != trimVersion {
		t.Errorf("trim version %d with two copies of later writes, expected %d", m.TrimVersion, trimVersion)
	}
	for _, retainedBytes := range []int64{maxRetainedBytes - 1, maxRetainedBytes} {
		m.state.RetainedBytes = retainedBytes
		if m.runFor(time.Second); (m.admission.ShedPercent == 100) != (retainedBytes == maxRetainedBytes) {
			t.Errorf("%+v with %d bytes of order records", m.admission.Admission, retainedBytes)
		}
	}
	m.silent[1] = false
	if m.runFor(time.Minute); m.admission.ShedPercent > 0 {
		t.Errorf("%+v after a replica has returned", m.admission.Admission)
	}
}

func TestNoReplicaIsEvictedInVainForAFillingLog(t *testing.T) {
	m := newModel(t, 4)
	m.commitChanges([]wire.Change{{Split: getCellKey(1)}, {Assign: &wire.KeyRange{Begin: getCellKey(1), Replicas: []wire.NodeID{1, 2, 4}}}})
	m.silent[1], m.silent[2], m.silent[3] = true, true, true
	m.editReport = func(report *wire.Report) { report.Log.RetainedBytes = 1 << 40 }
	if m.runFor(time.Hour); len(m.ranges[1].Replicas) != 3 {
		t.Errorf("replicas %v, although the first range keeps the commit log in any case", m.ranges[1].Replicas)
	}
}

func TestFillingLogIsTrimmedBeforeTheRebuildDelay(t *testing.T) {
	for _, canKeepHandoffs := range []bool{true, false} {
		m := newModel(t, 6)
		const availableBytes = 90e6 * 3 * int64(maxFlushAge/time.Second)
		m.editReport = func(report *wire.Report) {
			report.Log.RetainedBytes = int64(90e6 * m.getAge(m.TrimVersion).Seconds())
			report.DiskFreeBytes = 2*m.policy.DiskReserveBytes + uint64(availableBytes-report.Log.RetainedBytes)
			if report.Log.RetainedBytes > availableBytes {
				t.Fatalf("canKeepHandoffs=%t: the log has filled the disk", canKeepHandoffs)
			}
			if !canKeepHandoffs {
				report.Storage.Handoffs = nil
			}
		}
		m.runFor(time.Minute)
		m.silent[1] = true
		m.runFor(m.policy.RebuildDelay + maxFlushAge)
		m.expectRecentTrim()
	}
}

func TestLogNodeWhoseDiskIsFullOfOtherDataHurriesNoNode(t *testing.T) {
	m := newModel(t, 6)
	m.editReportsOf(func(report *wire.Report) { report.DiskFreeBytes, report.Log.RetainedBytes = 1<<30, 1<<20 }, 6)
	m.silent[1] = true
	m.runFor(m.policy.RebuildDelay - time.Second)
	if m.expectReplicas(1, 2, 3); m.isLogOverBudget() {
		t.Error("a commit log of 1 MiB is over its budget")
	}
}

func TestOnlyTheRegisteredProcessReports(t *testing.T) {
	m := newModel(t, 3)
	register := func(processID uint64, knownEpoch wire.Epoch) error {
		node := newTestNode(0)
		node.ProcessID, node.RegisteredEpoch = processID, knownEpoch
		_, changes, err := m.planRegistration(node)
		m.commitChanges(changes)
		return err
	}
	firstEpoch := m.Topology.Epoch
	if err := errors.Join(register(7, firstEpoch), register(7, firstEpoch)); err != nil {
		t.Fatal(err)
	}
	m.runFor(time.Second)
	delayed := m.nodes[0].report
	if err := register(8, m.Topology.Epoch); err != nil {
		t.Fatal(err)
	}
	if err := m.observeReport(delayed); err == nil || m.isFollowing(m.nodes[0]) {
		t.Error("a report of the former process was accepted")
	}
	if register(7, firstEpoch) == nil {
		t.Error("a delayed registration of the former process was accepted")
	}
}

func TestDiscardNeedsEveryReplicaNamedAndNoneCurrent(t *testing.T) {
	m := newModel(t, 6)
	m.runFor(downTimeout)
	countDiscarded := func(names ...string) int {
		discarded, changes, err := m.planDiscard(wire.DiscardRequest{NodeNames: names, IsConfirmed: true})
		if err != nil {
			t.Fatal(err)
		}
		m.commitChanges(changes)
		return len(discarded)
	}
	m.silent[1], m.silent[2] = true, true
	if m.runFor(time.Minute); countDiscarded("node-1", "node-2", "node-3") > 0 {
		t.Fatal("a range with a current replica was discarded")
	}
	m.editReportsOf(reportLag(time.Minute), 3)
	m.runFor(time.Second)
	if _, _, err := m.planDiscard(wire.DiscardRequest{NodeNames: []string{"node-1", "node-2", "node-3"}}); err == nil {
		t.Fatal("a replica that is catching up may be given up")
	}
	m.silent[3] = true
	if m.runFor(time.Minute); countDiscarded("node-1", "node-2") > 0 || countDiscarded("node-1", "node-2", "node-3") != 1 {
		t.Fatal("expected a discard exactly if all three replicas are named")
	}
	m.runFor(time.Second)
	m.expectReplicas(4, 5, 6)
}

func TestDownKeeperOfAnUnavailableRangeStaysUntilAReplicaIsCurrent(t *testing.T) {
	m := newLargeModel(t, 15)
	m.silent[1], m.silent[2], m.silent[3] = true, true, true
	m.runFor(5 * time.Minute)
	handoffs := m.Topology.GetHandoffs(1)
	if len(handoffs) == 0 || m.TrimVersion <= handoffs[0].Since {
		t.Fatalf("handoffs %+v at trim version %d, expected that they replace the commit log", handoffs, m.TrimVersion)
	}
	for _, handoff := range handoffs {
		m.drainNode(m.Topology.FindNode(handoff.Keeper).Name)
	}
	m.runFor(time.Minute)
	for _, handoff := range handoffs {
		m.silent[handoff.Keeper] = true
	}
	m.runFor(time.Minute)
	for _, handoff := range handoffs {
		if !slices.Contains(m.Topology.Handoffs, handoff) {
			t.Errorf("handoff %+v has ended, although no replica has its writes", handoff)
		}
	}
	m.silent[2] = false
	m.runFor(time.Minute)
	for _, handoff := range handoffs {
		if m.Topology.FindNode(handoff.Keeper) != nil {
			t.Errorf("drained keeper %d remains, although a replica is current", handoff.Keeper)
		}
	}
}
