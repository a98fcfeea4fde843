package placement

import "time"

// trimOverruns counts how often the trim version has passed a node since it last had all its ranges.
// Each time the node fast-forwards, which ends its absence although it has caught up with nothing.
type trimOverruns struct {
	// startTime is zero unless the node lacks a range that it could copy.
	startTime    time.Time
	count        int
	isBehindTrim bool
}

func (c *cluster) updateOverruns(node *nodeState, lacksRange bool) {
	overruns := &node.overruns
	if !lacksRange {
		*overruns = trimOverruns{}
		return
	}
	if overruns.startTime.IsZero() {
		overruns.startTime = c.now
	}
	if storage := node.getStorage(); storage != nil {
		wasBehindTrim := overruns.isBehindTrim
		overruns.isBehindTrim = storage.AppliedVersion < c.TrimVersion
		if overruns.isBehindTrim && !wasBehindTrim && c.isLive(node) { // The rebuild delay covers a node that is down.
			overruns.count++
		}
	}
}

func (c *cluster) isRepeatedlyOverrun(node *nodeState) bool {
	return node.overruns.count > 1 && c.now.Sub(node.overruns.startTime) >= c.policy.RebuildDelay
}
