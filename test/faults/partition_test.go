package faults

import (
	"net/http"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/history"
)

func TestIsolateLeaderWithAPINode(t *testing.T) {
	runScenario(t, clusterOptions{usesProxies: true}, func(c *cluster) {
		// The minority has the old leader, a replica of every range and clients,
		// which is all that a stale read needs.
		c.isolateNodes(c.listZone(c.findLeader().zone)...)
		c.runLoadFor(shortFault)
		c.healNetwork()
	})
}

func TestPartitions(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for name, blockLinks := range map[string]func(*cluster){
		"leader isolated":         func(c *cluster) { c.isolateNodes(c.findLeader()) },
		"leader zone isolated":    func(c *cluster) { c.isolateNodes(c.listZone(c.findLeader().zone)...) },
		"leader cannot send":      func(c *cluster) { c.blockTraffic([]*node{c.findLeader()}, c.listNodes()) },
		"leader cannot receive":   func(c *cluster) { c.blockTraffic(c.listNodes(), []*node{c.findLeader()}) },
		"leader from store nodes": func(c *cluster) { c.partitionNodes([]*node{c.findLeader()}, c.storeNodes) },
		"leader from follower":    func(c *cluster) { c.partitionNodes([]*node{c.findLeader()}, []*node{c.chooseFollower()}) },
		"follower cannot send":    func(c *cluster) { c.blockTraffic([]*node{c.chooseFollower()}, c.listNodes()) },
		"follower cannot receive": func(c *cluster) { c.blockTraffic(c.listNodes(), []*node{c.chooseFollower()}) },
		"between API nodes":       func(c *cluster) { c.blockTraffic(c.apiNodes, c.apiNodes) },
		"API node from store":     func(c *cluster) { c.partitionNodes([]*node{c.chooseAPINode()}, c.storeNodes) },
		"API node cannot receive": func(c *cluster) { c.blockTraffic(c.listNodes(), []*node{c.chooseAPINode()}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, clusterOptions{usesProxies: true, workload: getDeadlineWorkload()}, func(c *cluster) {
				for _, duration := range []time.Duration{shortFault, longFault} {
					c.waitUntilHealthy()
					blockLinks(c)
					c.runLoadFor(duration)
					c.healNetwork()
				}
			})
		})
	}
}

// Commits that are in flight succeed, but no API node learns of it before the
// deadline. It must then answer OutcomeUnknown, never a refusal.
func TestLoseCommitReplies(t *testing.T) {
	requireFullSet(t)
	workload := getDeadlineWorkload()
	workload.ClientCount, workload.MaxPayloadBytes = 150, 2000
	runScenario(t, clusterOptions{usesProxies: true, workload: workload}, func(c *cluster) {
		for range 3 {
			c.runLoadFor(shortFault)
			c.blockTraffic(c.listNodes(), c.apiNodes)
			time.Sleep(longFault)
			c.healNetwork()
		}
	})
}

// getDeadlineWorkload makes the full set check the server's deadline of 5 s,
// with a margin for a busy machine.
func getDeadlineWorkload() history.Config {
	if !isFullSet {
		return history.Config{}
	}
	return history.Config{Deadline: 6500 * time.Millisecond}
}

func TestStoreUnreachable(t *testing.T) {
	var start, end time.Duration
	recorded := runScenario(t, clusterOptions{usesProxies: true, workload: getDeadlineWorkload()}, func(c *cluster) {
		c.partitionNodes(c.apiNodes, c.storeNodes)
		start = c.run.GetElapsedTime()
		time.Sleep(shortFault) // until every client has sent an attempt into the outage
		response, err := c.transport.Send(t.Context(), 0, history.Request{Operation: "ListTables", Body: []byte("{}")})
		if err != nil || response.Status != http.StatusServiceUnavailable || !response.HasRetryAfter {
			t.Errorf("ListTables returned status %d %s, error %v; expected status 503 with x-amz-retry-after", response.Status, response.Body, err)
		}
		if isFullSet {
			time.Sleep(longFault)
		}
		end = c.run.GetElapsedTime()
		c.healNetwork()
	})
	attemptCount := 0
	for _, attempt := range recorded.Attempts {
		if attempt.InvokeTime < start || attempt.ReturnTime > end {
			continue
		}
		attemptCount++
		if !attempt.HasRetryAfter {
			t.Fatalf("%v returned status %d %s %q with the store unreachable, expected a retryable error", attempt, attempt.Status, attempt.ErrorCode, attempt.Message)
		}
	}
	if attemptCount == 0 {
		t.Error("no attempt started and ended with the store unreachable")
	}
}
