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
)

// All commits are refused once the voters retain maxRetainedBytes of order records
// for an absent node, and a rebuild has had until maxTrimAge to release them.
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
	// Below idlePressure the admitted share grows by recoveryStep per round.
	idlePressure     = 0.25
	recoveryStep     = 0.07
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

type admissionState struct {
	wire.Admission
	admittedShare float64
	lastPressure  float64
	// sheddingRoundCount counts the consecutive rounds in which bulk commits were shed.
	sheddingRoundCount int
	reason             string
	logTime            time.Time
}

// updateAdmission adjusts the admitted share by the level and the slope of the
// worst pressure. The slope damps it, since a queue shows a change only later.
func (c *cluster) updateAdmission() wire.Admission {
	worst, a := slices.MaxFunc([]signal{c.getStorageSignal(), c.getLogSignal(), c.getRetentionSignal()}, compareSignals), &c.admission
	switch {
	case worst.pressure < idlePressure:
		a.admittedShare += recoveryStep
	case math.IsInf(worst.pressure, 1):
		a.admittedShare = minAdmittedShare
	case a.admittedShare < 1 || (worst.pressure > 1 && a.sheddingRoundCount >= bulkRoundCount):
		change := errorGain*(setpointPressure-worst.pressure) + slopeGain*(a.lastPressure-worst.pressure)
		a.admittedShare *= 1 + min(max(change, -maxChangePerRound), maxChangePerRound)
	}
	a.admittedShare, a.lastPressure = min(max(a.admittedShare, minAdmittedShare), 1), worst.pressure
	a.ShedPercent = uint8(math.Round(100 * (1 - a.admittedShare)))
	if math.IsInf(worst.pressure, 1) {
		a.ShedPercent = 100
	}
	a.ShedsBackground = a.ShedPercent > 0 || worst.pressure >= backgroundPressure
	a.sheddingRoundCount++
	if !a.ShedsBackground {
		a.sheddingRoundCount = 0
	}
	if worst.pressure >= backgroundPressure {
		a.reason = fmt.Sprintf("node %s %s", worst.node.Name, worst.cause)
	} else if !a.ShedsBackground {
		a.reason = ""
	}
	if a.ShedPercent > 0 && worst.node != nil && c.now.Sub(a.logTime) >= throttleLogInterval {
		a.logTime = c.now
		c.recordEvent("refusing commits because a node "+worst.cause, worst.node.Name)
	}
	return a.Admission
}

func (c *cluster) getReplicaSignal(node *nodeState) signal {
	// The network delay to the leader is part of lag, but shedding commits does not shorten it.
	lagPressure := float64(max(0, node.lag-node.report.RoundTrip)) / float64(targetLag)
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

// getStorageSignal returns the worst signal of any range. A range that has
// another replica ignores its worst one, and those that catch up after a failure.
func (c *cluster) getStorageSignal() signal {
	var worst signal
	var signals []signal
	isRecovering := func(s signal) bool { return !s.node.hasCaughtUp && !math.IsInf(s.pressure, 1) }
	for _, r := range c.ranges {
		signals = signals[:0]
		for _, id := range r.Replicas {
			if node := c.findNode(id); c.isLive(node) && node.getStorage() != nil {
				signals = append(signals, c.getReplicaSignal(node))
			}
		}
		slices.SortFunc(signals, compareSignals)
		index := max(0, len(signals)-2)
		for index > 0 && isRecovering(signals[index]) {
			index--
		}
		if len(signals) > 0 && signals[index].pressure > worst.pressure {
			worst = signals[index]
		}
	}
	return worst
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

// getRetentionSignal protects the voters' memory while a range has too few current replicas for trimming.
func (c *cluster) getRetentionSignal() signal {
	if c.RetainedBytes < maxRetainedBytes || c.getAge(c.TrimVersion) < maxTrimAge {
		return signal{}
	}
	for _, node := range c.nodes {
		if len(node.memberOf) > 0 && c.getAge(c.getTrimLimit(node)) >= maxTrimAge {
			return signal{math.Inf(1), node, "has been absent for too long, and one of its ranges has fewer than two current replicas"}
		}
	}
	return signal{}
}
