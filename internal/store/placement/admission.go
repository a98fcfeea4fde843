package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A signal at its target has pressure 1, above which commits are shed.
const (
	targetLag            = 250 * time.Millisecond
	targetBacklogPercent = 70
	// A backlog below usualBacklogPercent is no pressure, since a healthy node has one for minutes.
	usualBacklogPercent = 35
	targetLogQueueBytes = 16 << 20
	// Adds begin to conflict once their reads are older than the leader's states, which last 0.4 s at its capacity.
	targetQueueDelay = 150 * time.Millisecond
)

// All commits are refused once the voters retain maxRetainedBytes of order records
// for an absent node, the log is over its budget, and a rebuild has had until maxTrimAge to release them.
const (
	maxRetainedBytes = 2 << 30
	maxTrimAge       = 10 * time.Minute
)

const (
	// Background and bulk commits are shed from backgroundPressure. The others follow
	// only after bulkRoundCount rounds of that, in which the bulk commits in flight arrive.
	backgroundPressure = 0.6
	bulkRoundCount     = 2
	// A replica that recovers counts as overloaded after this many reports in which it has not gained.
	slowReportLimit = 2
	// The controller aims at setpointPressure, with these gains per round.
	setpointPressure  = 0.7
	errorGain         = 0.1
	slopeGain         = 0.5
	maxChangePerRound = 0.3
	// Below idlePressure the admitted share grows by allRecoveryStep per round.
	idlePressure     = 0.25
	allRecoveryStep  = 0.07
	minAdmittedShare = 0.05

	throttleLogInterval = 30 * time.Second
)

// signal is the measure of one overloaded resource.
type signal struct {
	pressure float64
	node     *nodeState
	// cause is a predicate of node, for the status.
	cause string
}

func compareSignals(a, b signal) int { return cmp.Compare(a.pressure, b.pressure) }

func newDiskFullSignal(node *nodeState) signal {
	return signal{math.Inf(1), node, "has less free disk space than the reserve"}
}

// pressureTrend describes the recent rounds, whichever throttle acted in them.
type pressureTrend struct {
	pressure, lastPressure float64
	// sheddingRoundCount counts the consecutive earlier rounds in which bulk commits were shed.
	sheddingRoundCount int
	// excessRoundCount counts the consecutive rounds with a pressure above 1, including this one.
	excessRoundCount int
}

func (t *pressureTrend) addRound(pressure float64, wasShedding bool) {
	t.pressure, t.lastPressure = pressure, t.pressure
	t.sheddingRoundCount, t.excessRoundCount = t.sheddingRoundCount+1, t.excessRoundCount+1
	if !wasShedding {
		t.sheddingRoundCount = 0
	}
	if pressure <= 1 {
		t.excessRoundCount = 0
	}
}

// throttle sets the share of some commits that is refused. Its zero value refuses none.
type throttle struct {
	shedShare float64
}

// update adjusts the admitted share by the level and the slope of the pressure. The slope damps it, since
// a queue shows a change only later.
func (t *throttle) update(trend pressureTrend, graceRoundCount int, recoveryStep float64) (shedPercent uint8) {
	admittedShare := 1 - t.shedShare
	switch {
	case trend.pressure < idlePressure:
		admittedShare += recoveryStep
	case math.IsInf(trend.pressure, 1):
		t.shedShare = 1 - minAdmittedShare
		return 100
	case admittedShare < 1 || (trend.excessRoundCount > graceRoundCount && trend.sheddingRoundCount >= bulkRoundCount):
		change := errorGain*(setpointPressure-trend.pressure) + slopeGain*(trend.lastPressure-trend.pressure)
		admittedShare *= 1 + min(max(change, -maxChangePerRound), maxChangePerRound)
	}
	t.shedShare = 1 - min(max(admittedShare, minAdmittedShare), 1)
	return uint8(math.Round(100 * t.shedShare))
}

type admissionState struct {
	wire.Admission
	// allCommits sets ShedPercent, and laggingRanges sets RangeShedPercent.
	allCommits, laggingRanges throttle
	trend                     pressureTrend
	// lastPressure is the worst pressure, with no allowance for lag.
	lastPressure float64
	reason       string
	logTime      time.Time
}

func (a *admissionState) isShedding() bool { return a.ShedsBackground || a.LaggingNodes != "" }

// updateAdmission throttles only the commits to the lagging ranges while those are on a few nodes, and otherwise all.
// It then throttles all until that is no longer needed, because its success leaves only the slowest nodes lagging.
func (c *cluster) updateAdmission() wire.Admission {
	a, storage := &c.admission, c.getStoragePressure()
	other := slices.MaxFunc([]signal{c.getLogSignal(), c.getSequencerSignal(), c.getRetentionSignal()}, compareSignals)
	worst := slices.MaxFunc([]signal{storage.worst, other}, compareSignals)
	a.lastPressure = max(other.pressure, storage.bulkPressure)
	a.trend.addRound(worst.pressure, a.isShedding())
	allTrend, rangeTrend, minReplicaCount := a.trend, pressureTrend{}, c.chooseScope(&storage)
	if a.ShedPercent == 0 && other.pressure <= 1 && (minReplicaCount > 0 || storage.laggingNodes == "") {
		allTrend, rangeTrend = rangeTrend, allTrend
	} else {
		minReplicaCount = 0
	}
	a.ShedPercent = a.allCommits.update(allTrend, 0, allRecoveryStep)
	a.RangeShedPercent = a.laggingRanges.update(rangeTrend, rangeGraceRoundCount, rangeRecoveryStep)
	a.ShedsBackground = a.ShedPercent > 0 || other.pressure >= backgroundPressure ||
		(minReplicaCount == 0 && storage.laggingNodes != "")
	if minReplicaCount > 0 {
		a.LaggingNodes, a.MinLaggingReplicas = storage.laggingNodes, minReplicaCount
	} else if a.RangeShedPercent == 0 {
		a.LaggingNodes, a.MinLaggingReplicas = "", 0
	}
	a.SlowNodes = c.updateSlowNodes()
	if a.lastPressure >= backgroundPressure {
		a.reason = fmt.Sprintf("node %s %s", worst.node.Name, worst.cause)
	} else if !a.isShedding() {
		a.reason = ""
	}
	if a.ShedPercent+a.RangeShedPercent > 0 && worst.node != nil && c.now.Sub(a.logTime) >= throttleLogInterval {
		a.logTime = c.now
		c.recordEvent("refusing commits because a node "+worst.cause, worst.node.Name)
	}
	return a.Admission
}

func (c *cluster) getReplicaSignal(node *nodeState) signal {
	lagPressure := float64(node.getApplyLag()) / float64(targetLag)
	if !node.hasCaughtUp && node.slowReportCount < slowReportLimit {
		lagPressure = 0 // it is gaining, or waits for another node, so commits are not the cause
	}
	switch backlogPressure := float64(node.getStorage().BacklogPercent) / targetBacklogPercent; {
	case c.isDiskFull(node):
		return newDiskFullSignal(node)
	case backlogPressure > lagPressure && node.getStorage().BacklogPercent >= usualBacklogPercent:
		return signal{backlogPressure, node, "is behind with flushes or compactions"}
	default:
		return signal{lagPressure, node, "is behind with applying commits"}
	}
}

// getLogSignal returns the worst signal of the best log nodes that a batch
// needs, since clients avoid the slow ones.
func (c *cluster) getLogSignal() signal {
	var signals []signal
	for _, node := range c.nodes {
		switch log := node.report.Log; {
		case log == nil || !c.isLive(node) || node.IsDraining:
		case c.isDiskFull(node):
			signals = append(signals, newDiskFullSignal(node))
		default:
			signals = append(signals, signal{float64(log.QueuedBytes) / targetLogQueueBytes, node, "has a long commit log queue"})
		}
	}
	if len(signals) == 0 {
		return signal{}
	}
	slices.SortFunc(signals, compareSignals)
	return signals[min(max(c.Topology.GetMinBatchCopies(), len(signals)/2), len(signals))-1]
}

func (c *cluster) getSequencerSignal() signal {
	leader := c.Topology.FindNodeByName(c.LeaderName)
	if c.QueueDelay == 0 || leader == nil {
		return signal{}
	}
	return signal{float64(c.QueueDelay) / float64(targetQueueDelay), c.findNode(leader.ID), "is behind with ordering commits"}
}

// getRetentionSignal protects the voters' disks while a range has too few current replicas for trimming.
func (c *cluster) getRetentionSignal() signal {
	if !c.isOverBudget || c.RetainedBytes < maxRetainedBytes || c.getAge(c.TrimVersion) < maxTrimAge {
		return signal{}
	}
	for _, node := range c.nodes {
		if len(node.memberOf) > 0 && c.getAge(c.getTrimLimit(node)) >= maxTrimAge {
			return signal{math.Inf(1), node, "has been absent for too long, and one of its ranges has fewer than two current replicas"}
		}
	}
	return signal{}
}
