package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newBusyModel returns a balanced cluster with uniform writes.
func newBusyModel(t *testing.T, nodeCount int) *model {
	m := newModel(t, nodeCount)
	m.splitEvenly(20 * nodeCount)
	m.setUniformWrites(2)
	m.runFor(10 * time.Second)
	return m
}

func (m *model) getWriteRatio(id wire.NodeID) float64 {
	nodes, sum := m.describeNodes(), int64(0)
	for _, node := range nodes {
		sum += node.WriteKeys
	}
	return float64(nodes[id-1].WriteKeys) * float64(len(nodes)) / float64(sum)
}

func reportSchedulingDelay(report *wire.Report) { report.SchedulingDelay = 35 * time.Millisecond }

func TestSlowNodeLosesItsReadsAtOnceAndItsRangesLater(t *testing.T) {
	for name, edit := range map[string]func(*wire.Report){
		"lag": reportLag(200 * time.Millisecond), "scheduling delay": reportSchedulingDelay,
	} {
		m := newBusyModel(t, 12)
		m.editReportsOf(edit, 5)
		m.runFor(planInterval)
		if expected := (wire.Admission{SlowNodes: wire.NodeSet("").With(5)}); m.admission.Admission != expected {
			t.Errorf("%s: the admission is %+v", name, m.admission.Admission)
		}
		m.runFor(halvingDelay - time.Second)
		earlyRatio := m.getWriteRatio(5)
		m.runFor(halvingDelay + 20*time.Second)
		isNamed := slices.ContainsFunc(m.getStatus().Details, func(problem health.Problem) bool {
			return strings.HasPrefix(problem.Message, "the machine of node node-5")
		})
		slowRatio := m.getWriteRatio(5)
		if earlyRatio < 0.9 || slowRatio > 0.55 || !isNamed {
			t.Errorf("%s: %.2f and then %.2f times the mean writes; named=%t", name, earlyRatio, slowRatio, isNamed)
		}
		m.editReportsOf(nil)
		m.runFor(doublingDelay / 10)
		if ratio := m.getWriteRatio(5); m.admission.SlowNodes != "" || ratio > slowRatio+0.1 {
			t.Errorf("%s: %.2f times the mean writes soon after the recovery; %+v", name, ratio, m.admission.Admission)
		}
		for range 2 {
			m.findNode(5).slowness.recoveryTime = m.clock.Add(-doublingDelay)
			m.runFor(20 * time.Second)
		}
		if ratio := m.getWriteRatio(5); ratio < 0.8 {
			t.Errorf("%s: %.2f times the mean writes long after the recovery", name, ratio)
		}
	}
}

func TestClusterThatIsSlowEverywhereAvoidsAndMovesNothing(t *testing.T) {
	m := newBusyModel(t, 12)
	m.editReport = func(report *wire.Report) {
		reportSchedulingDelay(report)
		reportLag(100*time.Millisecond + time.Duration(m.random.Int64N(int64(200*time.Millisecond))))(report)
	}
	moveCount := m.moveCount
	for range 2 * halvingDelay / planInterval {
		m.runFor(planInterval)
		if m.admission.SlowNodes != "" || m.moveCount > moveCount {
			t.Fatalf("%+v and %d moves", m.admission.Admission, m.moveCount-moveCount)
		}
	}
}

func TestNodeThatLagsOnlyWithReadsIsTriedLessAndLess(t *testing.T) {
	m := newBusyModel(t, 12)
	trialCount := 0
	m.editReportsOf(func(report *wire.Report) {
		if !m.admission.SlowNodes.Contains(5) {
			trialCount++
			reportLag(300 * time.Millisecond)(report)
		}
	}, 5)
	m.runFor(time.Minute)
	if trialCount > 5 || m.getWriteRatio(5) > 0.8 {
		t.Errorf("%d trials, and %.2f times the mean writes", trialCount, m.getWriteRatio(5))
	}
}

func TestAtMostAQuarterOfTheNodesIsAvoided(t *testing.T) {
	m := newBusyModel(t, 12)
	m.editReportsOf(reportLag(200*time.Millisecond), 1, 2, 4, 5, 7)
	m.runFor(time.Second)
	if count := m.admission.SlowNodes.Count(); count != 3 {
		t.Errorf("%d nodes are avoided", count)
	}
}

func TestThrottlingIsLimitedToTheLaggingRanges(t *testing.T) {
	const isEveryRange, millisecond = -1, time.Millisecond
	for name, test := range map[string]struct {
		lag          time.Duration
		replicaCount int
		// hotWrites is the further write rate of the range whose replicas lag.
		hotWrites int64
		// expectedMinReplicas is wire.Admission.MinLaggingReplicas if small commits are refused, and otherwise 0.
		expectedMinReplicas int
	}{
		"one replica":                {3000 * millisecond, 1, 0, 0},
		"two replicas, a little":     {700 * millisecond, 2, 0, 0},
		"two replicas":               {1500 * millisecond, 2, 0, 1},
		"two replicas, not current":  {6000 * millisecond, 2, 0, isEveryRange},
		"all replicas":               {400 * millisecond, 3, 0, 1},
		"all replicas of a hot spot": {400 * millisecond, 3, 500_000, 2},
	} {
		m := newBusyModel(t, 42)
		m.cells[100].WriteKeys += test.hotWrites
		m.runFor(10 * time.Second)
		hot, lag := m.ranges[m.Topology.FindRange(getCellKey(100))], time.Duration(0)
		m.editReportsOf(func(report *wire.Report) { reportLag(lag)(report) }, hot.Replicas[:test.replicaCount]...)
		for range 40 {
			lag = min(lag+planInterval*9/10, test.lag)
			m.runFor(planInterval)
		}
		a, actual := m.admission.Admission, 0
		if a.ShedPercent > 0 {
			actual = isEveryRange
		} else if a.RangeShedPercent > 0 && a.IsRangeLagging(hot.KeyRange) && !m.getStatus().IsHealthy {
			actual = int(a.MinLaggingReplicas)
		}
		if actual != test.expectedMinReplicas || a.ShedsBackground != (actual == isEveryRange) {
			t.Errorf("%s: the admission is %+v", name, a)
		}
		m.editReportsOf(nil)
		m.runFor(4 * time.Second)
		if m.admission.Admission != (wire.Admission{}) {
			t.Errorf("%s: the admission is %+v after the recovery", name, m.admission.Admission)
		}
	}
}

func TestLaggingRangeRefusesOnlyBulkCommitsWhileItsReadsAreServed(t *testing.T) {
	for name, test := range map[string]struct {
		edit         func(*wire.Report)
		replicaCount int
		duration     time.Duration
	}{
		"a brief lag of all replicas": {reportLag(450 * time.Millisecond), 3, 1500 * time.Millisecond},
		"a backlog of two":            {reportBacklog, 2, 5 * time.Second},
	} {
		m := newBusyModel(t, 12)
		r := m.ranges[1]
		m.editReportsOf(test.edit, r.Replicas[:test.replicaCount]...)
		for range test.duration / planInterval {
			m.runFor(planInterval)
			if a := m.admission.Admission; a.ShedPercent+a.RangeShedPercent > 0 || !a.IsRangeLagging(r.KeyRange) {
				t.Fatalf("%s: the admission is %+v", name, a)
			}
		}
	}
}
