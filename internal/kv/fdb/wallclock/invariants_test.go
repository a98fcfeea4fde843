package wallclock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// faultProfile restricts the random faults to those under which its invariants hold.
// Only the first machine's clock is ever wrong.
type faultProfile struct {
	clockOffsets []time.Duration
	outages      []time.Duration
	// maxDowntime bounds the store time for which no machine with a correct clock runs.
	maxDowntime time.Duration
	// isAccurate requires that the current time stays within tolerance of real time.
	isAccurate bool
}

// invariantChecker checks that the lower bound is never ahead of the current time, nor of real
// time while the client knows a correct clock, and that the current time never steps back.
type invariantChecker struct {
	cluster    *simulatedCluster
	isAccurate bool
	// latestTime is the latest current time of any client, at least propagationDelay ago.
	latestTime   time.Time
	pendingTimes []observedTime
	events       []string
}

type observedTime struct{ realTime, currentTime time.Time }

// propagationDelay is how long the other clients may take to follow a step forward.
const propagationDelay = 2 * PublishInterval

func (k *invariantChecker) checkClient(client *simulatedClient) {
	c := k.cluster
	for len(k.pendingTimes) > 0 && c.now.Sub(k.pendingTimes[0].realTime) > propagationDelay {
		k.latestTime, k.pendingTimes = getLaterTime(k.latestTime, k.pendingTimes[0].currentTime), k.pendingTimes[1:]
	}
	lowerBound, lag := client.view.GetWallTime(c.now, c.storeTime)
	currentTime := lowerBound.Add(lag)
	k.pendingTimes = append(k.pendingTimes, observedTime{c.now, currentTime})
	hasCorrectSample := slices.ContainsFunc(c.clients[1:], func(other *simulatedClient) bool {
		_, hasRead := client.view.estimates[other.name]
		return hasRead || other == client
	})
	var violation string
	switch {
	case lag < 0 || hasCorrectSample && lowerBound.After(c.now):
		violation = fmt.Sprintf("lower bound has offset %v and lag %v", lowerBound.Sub(c.now), lag)
	case k.latestTime.Sub(currentTime) > tolerance:
		violation = fmt.Sprintf("current time stepped back by %v", k.latestTime.Sub(currentTime))
	case k.isAccurate && currentTime.Sub(c.now).Abs() > tolerance:
		violation = fmt.Sprintf("current time has offset %v", currentTime.Sub(c.now))
	default:
		return
	}
	c.t.Fatalf("at store time %v, client %s: %s; events: %q", c.storeTime, client.name, violation, k.events)
}

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func runRandomFaults(t *testing.T, seed uint64, profile faultProfile) {
	random := rand.New(rand.NewPCG(seed, 0))
	c := newCluster(t, make([]time.Duration, 2+random.IntN(3))...)
	checker := invariantChecker{cluster: c, isAccurate: profile.isAccurate}
	var downtime time.Duration
	for range 16 {
		client, event := pickRandom(random, c.clients), ""
		switch random.IntN(5) {
		case 0:
			c.clients[0].clockOffset = pickRandom(random, profile.clockOffsets)
			event = fmt.Sprint("set clock offset ", c.clients[0].clockOffset)
		case 1:
			outage := pickRandom(random, profile.outages)
			c.now, event = c.now.Add(outage), fmt.Sprint("outage ", outage)
		case 2:
			client.view, client.isStopped, event = nil, false, "restart "+client.name
		default:
			client.view, client.isStopped, event = nil, true, "stop "+client.name
		}
		// The shortest duration lets a stopped machine's sample age beyond maxLiveSampleAge.
		duration := pickRandom(random, []time.Duration{15 * time.Second, 15 * time.Second, time.Minute, 4 * time.Minute})
		isRunning := func(client *simulatedClient) bool { return !client.isStopped }
		downtime += duration
		if slices.ContainsFunc(c.clients[1:], isRunning) {
			downtime = 0
		} else if downtime > profile.maxDowntime || c.clients[0].isStopped {
			c.clients[1].isStopped, downtime, event = false, 0, event+", start 1"
		}
		checker.events = append(checker.events, fmt.Sprint(c.storeTime, " ", event))
		c.advanceTime(duration, checker.checkClient)
	}
}

func TestInvariantsHoldUnderRandomFaults(t *testing.T) {
	outages := []time.Duration{4 * time.Second, 40 * time.Second, 16 * time.Minute}
	for name, profile := range map[string]faultProfile{
		"correct clocks": {[]time.Duration{0}, outages, time.Hour, true},
		"slow clock":     {[]time.Duration{0, -20 * time.Second, -time.Minute, -time.Hour}, []time.Duration{0}, maxSampleAge - time.Minute, true},
		"fast clock":     {[]time.Duration{0, 20 * time.Second, time.Hour}, []time.Duration{0}, 0, true},
		"small errors":   {[]time.Duration{0, -7 * time.Minute, -time.Minute, -8 * time.Second, 8 * time.Second, 7 * time.Minute}, outages, time.Hour, false},
	} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) { t.Parallel(); runRandomFaults(t, seed, profile) })
		}
	}
}
