package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// overloadResult describes the rounds of runOverload after the onset.
type overloadResult struct {
	// maxLag is the worst lag of any range's best replica, which bounds the latency of its reads.
	maxLag time.Duration
	// meanRate is that of the admitted writes.
	meanRate          float64
	refusalRoundCount int
}

// runOverload offers uniform writes at offeredRate, in the unit of getCapacity. Each commit writes to all nodes.
func (m *model) runOverload(offeredRate float64, getCapacity func(wire.NodeID) float64) (result overloadResult) {
	const onsetRoundCount, roundCount, slotsPerRound = 75, 100, 20
	// queues has each node's unapplied work of each time slot.
	queues := make([][]float64, len(m.nodes))
	getLag := func(id wire.NodeID) time.Duration {
		return time.Duration(len(queues[id-1])) * planInterval / slotsPerRound
	}
	m.editReport = func(report *wire.Report) { reportLag(getLag(report.Node))(report) }
	for round := range onsetRoundCount + roundCount {
		a := m.admission.Admission
		rate := offeredRate * (1 - float64(a.ShedPercent)/100) * (1 - float64(a.RangeShedPercent)/100)
		for index := range len(queues) * slotsPerRound {
			index %= len(queues)
			queue := append(queues[index], rate)
			for capacity := getCapacity(wire.NodeID(index + 1)); capacity > 0 && len(queue) > 0; {
				work := min(capacity, queue[0])
				capacity, queue[0] = capacity-work, queue[0]-work
				if queue[0] == 0 {
					queue = queue[1:]
				}
			}
			queues[index] = queue
		}
		m.runFor(planInterval)
		if round < onsetRoundCount {
			continue
		}
		result.meanRate += rate / roundCount
		if a.RangeShedPercent > 0 {
			result.refusalRoundCount++
		}
		for _, r := range m.ranges {
			result.maxLag = max(result.maxLag, min(getLag(r.Replicas[0]), getLag(r.Replicas[1]), getLag(r.Replicas[2])))
		}
	}
	return result
}

// Throttling all commits leaves only the slowest nodes lagging, which must not end it.
func TestOverloadOfUnequalNodesKeepsTheLagShortWithoutRefusals(t *testing.T) {
	const nodeCount = 18
	for _, capacitySpread := range []float64{0.05, 0.2, 0.5} {
		for _, offeredRate := range []float64{1.5, 3} {
			result := newBusyModel(t, nodeCount).runOverload(offeredRate, func(id wire.NodeID) float64 {
				return 1 + capacitySpread*float64(id-1)/(nodeCount-1)
			})
			if result.maxLag > targetLag || result.meanRate < 0.95 || result.refusalRoundCount > 0 {
				t.Errorf("capacitySpread %v, offeredRate %v: %+v", capacitySpread, offeredRate, result)
			}
		}
	}
}

// The lag also grows during rangeGraceRoundCount. At four times the capacity, that ends in throttling all commits.
func TestOverloadOfOneRangesReplicasKeepsThemBusyAndCurrent(t *testing.T) {
	for _, offeredRate := range []float64{1.2, 2, 4} {
		m := newBusyModel(t, 18)
		slowIDs := slices.Clone(m.ranges[1].Replicas)
		result := m.runOverload(offeredRate, func(id wire.NodeID) float64 {
			if slices.Contains(slowIDs, id) {
				return 1
			}
			return 10
		})
		if result.maxLag > 3*targetLag || result.meanRate < 0.95 || (offeredRate < 4 && m.admission.ShedPercent > 0) {
			t.Errorf("offeredRate %v: %+v and %+v", offeredRate, result, m.admission.Admission)
		}
	}
}

func TestCommitsAreThrottledWhileTheScopeAlternates(t *testing.T) {
	m := newBusyModel(t, 12)
	replicas := slices.Clone(m.ranges[1].Replicas)
	for round := range 2 * rangeGraceRoundCount {
		m.editReport = func(report *wire.Report) {
			if slices.Contains(replicas, report.Node) {
				reportLag(2 * targetLag)(report)
			} else if round%2 == 0 {
				reportLag(targetLag * 2 / 3)(report)
			}
		}
		m.runFor(planInterval)
	}
	if a := m.admission.Admission; a.ShedPercent+a.RangeShedPercent < 50 {
		t.Errorf("the admission is %+v", a)
	}
}

func TestRefusalsEndSoonAfterTheLag(t *testing.T) {
	m := newBusyModel(t, 12)
	m.editReportsOf(reportLag(3*targetLag), m.ranges[1].Replicas...)
	m.runFor(5 * time.Second)
	shedPercent := m.admission.RangeShedPercent
	m.editReportsOf(nil)
	m.runFor(3 * planInterval)
	if shedPercent < 90 || m.admission.RangeShedPercent > 0 {
		t.Errorf("RangeShedPercent fell from %d to %d", shedPercent, m.admission.RangeShedPercent)
	}
}

func TestTwoSlowNodesOfASmallClusterOnlyDelayCommitsAtFirst(t *testing.T) {
	m := newBusyModel(t, 6)
	m.cells[100].WriteKeys += 500_000
	m.runFor(10 * time.Second)
	hot := m.ranges[m.Topology.FindRange(getCellKey(100))]
	m.editReportsOf(reportLag(300*time.Millisecond), hot.Replicas[:2]...)
	m.runFor(4 * time.Second)
	if a := m.admission.Admission; a.RangeShedPercent > 0 || a.ShedPercent == 0 || a.ShedPercent > 80 {
		t.Errorf("the admission is %+v", a)
	}
}
