package eventloop

import "time"

const (
	pinningInterval = 100 * time.Millisecond

	// A loop claims a core from minClaimShare of busy time, and releases it below minKeepShare.
	minClaimShare = 0.2
	minKeepShare  = 0.1

	// A loop that waits for its core for over maxWaitShare of the time shares it with a thread that
	// the kernel does not move away. waitShareWeight is the weight of one interval in the moving average.
	maxWaitShare    = 0.25
	waitShareWeight = 0.15

	// The loop then runs on any core, for a delay that doubles while its claims keep ending in that way.
	minClaimDelay = time.Second
	maxClaimDelay = time.Minute
	// A claim that lasts stablePinTime resets the delay.
	stablePinTime = 5 * time.Second
)

// pinningPolicy decides whether one loop should have a core of its own.
type pinningPolicy struct {
	waitShare float64
	// remainingDelay precedes the next claim. claimDelay was its last initial value.
	remainingDelay, claimDelay time.Duration
	pinnedTime                 time.Duration
}

// pinningSample describes a loop during one pinningInterval.
type pinningSample struct {
	isPinned bool
	// waitShare is the share of the time that the loop's thread spent in the kernel's run queues.
	busyShare, waitShare float64
}

// shouldPin is called once in each pinningInterval.
func (p *pinningPolicy) shouldPin(sample pinningSample) bool {
	if X("NOPIN", 0) > 0 {
		return false
	}
	if !sample.isPinned {
		p.waitShare, p.pinnedTime, p.remainingDelay = 0, 0, max(p.remainingDelay-pinningInterval, 0)
		return p.remainingDelay == 0 && sample.busyShare >= minClaimShare
	}
	p.waitShare += waitShareWeight * (sample.waitShare - p.waitShare)
	p.pinnedTime += pinningInterval
	if p.pinnedTime >= stablePinTime {
		p.claimDelay = 0
	}
	if p.waitShare > maxWaitShare {
		p.claimDelay = min(max(2*p.claimDelay, minClaimDelay), maxClaimDelay)
		p.remainingDelay = p.claimDelay
		return false
	}
	return sample.busyShare >= minKeepShare
}
