package simulation

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/history"
)

const (
	regionCount = 3
	// maxRegionStall bounds the time without a commit in a region that neither is lost nor has been absent.
	maxRegionStall = 1500 * time.Millisecond
	probeInterval  = 30 * time.Millisecond
	probeTable     = "probes"
)

var regionSeedCount = flag.Uint64("region-seed-count", 2, "the count of seeds that TestLossOfARegion runs")

var regionLayouts = []storetest.Options{
	{NodeCount: 9, RegionCount: regionCount},
	{NodeCount: 6, RegionCount: regionCount},
	{NodeCount: 12, RegionCount: regionCount, StorageNodeCount: 6},
	{NodeCount: 3, RegionCount: regionCount},
	{NodeCount: 17, RegionCount: regionCount, GetRoles: getDedicatedRoles},
}

var regionRoundTrips = []storetest.RoundTrips{
	{12 * time.Millisecond, 65 * time.Millisecond, 50 * time.Millisecond},
	{30 * time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond},
}

func TestLossOfARegion(t *testing.T) {
	runSeedsOnLayouts(t, *regionSeedCount, regionLayouts, func(r *randomRun) {
		r.createProbeTable()
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
		r.setLeaderRegion(storetest.GetRegion(r.random.IntN(regionCount)))
		r.splitRanges()
		if r.drawChance(30) {
			r.hasLatentCorruption = true // no disk is lost or corrupted before the region
			r.runRound(r.injectOverlappingFaults)
		}
		r.runRound(r.loseRegion)
	})
}

// The storage nodes of two regions are down for longer than a flush takes, and then the third is destroyed.
// That one leads, and at the end its API node reaches only its own three log nodes.
func TestLossOfTheOnlyRegionWithCurrentReplicas(t *testing.T) {
	layouts := []storetest.Options{
		{NodeCount: 15, RegionCount: regionCount, StorageNodeCount: 6},
		{NodeCount: 18, RegionCount: regionCount, StorageNodeCount: 9},
	}
	runSeedsOnLayouts(t, max(1, *regionSeedCount/2), layouts, func(r *randomRun) {
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
		r.splitRanges()
		r.runRound(func() {
			r.operations.Wait() // their timeouts are shorter than the round
			var repairs []func()
			regions := r.random.Perm(regionCount)
			lost := storetest.GetRegion(regions[2])
			r.setLeaderRegion(lost)
			durations := []time.Duration{r.options.Policy.RebuildDelay + 10*time.Second, 2 * wire.FlushInterval}
			for index, duration := range durations {
				for _, machine := range r.listRegionNodes(storetest.GetRegion(regions[index])).machines {
					if machine.HasRole(wire.RoleStorage) {
						repairs = append(repairs, r.crashMachine(machine))
					}
				}
				r.sleepUnderLightLoad(duration, func() {})
			}
			repairs = append(repairs, r.confineAPINode(lost))
			time.Sleep(2 * time.Second)
			replace := r.destroyRegion(lost)
			r.runRepairs(repairs, time.Second)
			r.waitForService()
			replace()
		})
	})
}

func (r *randomRun) setLeaderRegion(region string) {
	if _, err := locator.CallLeader(r.t.Context(), r.Admin.Locator, wire.SetLeaderRegions, []string{region}); err != nil {
		r.t.Fatal(err)
	}
}

// waitUntilLossIsTolerated returns as soon as the status allows the loss of region.
func (r *randomRun) waitUntilLossIsTolerated(region string) {
	r.waitUntil("the status allows the loss of "+region, recoveryTimeout, func() bool {
		status, err := r.fetchStatus()
		return err == nil && slices.ContainsFunc(status.Regions, func(other wire.RegionStatus) bool {
			return other.Name == region && other.CanBeLost
		})
	})
}

func (r *randomRun) waitForService() {
	r.waitForCommits("commits resume without the region")
	r.waitUntil("every range has a current replica", resumeTimeout, func() bool {
		status, err := r.fetchStatus()
		return err == nil && status.UnavailableRangeCount+status.UnknownRangeCount == 0
	})
}

// loseRegion destroys a region with its disks, and replaces it. Another may be
// cut off until that instant, or have restarted just early enough for the status.
func (r *randomRun) loseRegion() {
	for index := range regionCount {
		r.waitUntilLossIsTolerated(storetest.GetRegion(index))
	}
	absent, isRestart, reconnect := "", false, func() {}
	if r.drawChance(70) {
		absent, isRestart = r.drawMachine(30).Region, r.drawChance(25)
		if isRestart {
			reconnect = r.crashRegion(absent)
		} else {
			reconnect = r.cutOffRegion(absent)
		}
		time.Sleep(r.drawDuration(3*time.Second, 40*time.Second))
	}
	lost := absent
	for lost == absent {
		lost = r.drawMachine(60).Region
	}
	probe := r.apiNodes[slices.IndexFunc(r.apiNodes, func(node *apiNode) bool {
		return !slices.Contains([]string{absent, lost}, r.GetLocation(node.zone).Region)
	})]
	stopProbe := r.startProbe(probe)
	time.Sleep(r.drawDuration(100*time.Millisecond, time.Second))
	reconnect()
	if isRestart {
		r.waitUntilLossIsTolerated(lost)
	} else if r.drawChance(50) {
		time.Sleep(r.drawDuration(time.Millisecond, 3*time.Second))
	}
	unblock := func() {}
	if absent == "" {
		unblock = r.confineAPINode(lost)
		time.Sleep(r.drawDuration(100*time.Millisecond, time.Second))
	}
	replace := r.destroyRegion(lost)
	unblock()
	time.Sleep(r.drawDuration(4*time.Second, 15*time.Second))
	stall := stopProbe()
	r.t.Logf("%d nodes, absent %q, lost %s: commits stalled for %v", r.options.NodeCount, absent, lost, stall)
	// Beside a witness, a region that has just returned has the only replicas, and must first replay its absence.
	// After a restart, the status has allowed the loss, so the replay has ended.
	awaitsReplay := absent != "" && !isRestart && r.Admin.Locator.GetTopology().GetRegionReplicaCount(r.GetLocation(probe.zone).Region) == 0
	if stall > maxRegionStall && !awaitsReplay {
		r.t.Errorf("commits through %s stalled for %v, expected at most %v", probe.name, stall, maxRegionStall)
	}
	r.waitForService()
	replace()
}

func (r *randomRun) listRegionNodes(region string) nodeSet {
	return nodeSet{
		slices.DeleteFunc(slices.Clone(r.members), func(machine *storetest.Machine) bool {
			return machine.Region != region
		}),
		slices.DeleteFunc(slices.Clone(r.apiNodes), func(node *apiNode) bool {
			return r.GetLocation(node.zone).Region != region
		}),
	}
}

func (s nodeSet) listHosts() (hosts []string) {
	for _, machine := range s.machines {
		hosts = append(hosts, machine.Host)
	}
	for _, node := range s.apiNodes {
		hosts = append(hosts, node.name)
	}
	return hosts
}

func (r *randomRun) listHostsOutside(nodes nodeSet) []string {
	inside := nodes.listHosts()
	return slices.DeleteFunc(r.listHosts(), func(host string) bool { return slices.Contains(inside, host) })
}

// confineAPINode keeps the batches of region inside it, while order records still leave it.
func (r *randomRun) confineAPINode(region string) (unblock func()) {
	nodes := r.listRegionNodes(region)
	return r.blockLinks([]string{nodes.apiNodes[0].name}, r.listHostsOutside(nodes), false)
}

func (r *randomRun) crashRegion(region string) (restart func()) {
	var repairs []func()
	for _, machine := range r.listRegionNodes(region).machines {
		repairs = append(repairs, r.crashMachine(machine))
	}
	return func() { r.runRepairs(repairs, 100*time.Millisecond) }
}

// cutOffRegion blocks the links of region to the other regions. Its nodes still reach each other.
func (r *randomRun) cutOffRegion(region string) (reconnect func()) {
	nodes := r.listRegionNodes(region)
	return r.blockLinks(nodes.listHosts(), r.listHostsOutside(nodes), true)
}

// destroyRegion drops the messages in flight too. replace starts new nodes, and drains the lost ones.
func (r *randomRun) destroyRegion(region string) (replace func()) {
	r.logEvent("destroy %s", region)
	nodes := r.listRegionNodes(region)
	for _, host := range nodes.listHosts() {
		r.Network.SetIsolated(host, true)
	}
	for _, machine := range nodes.machines {
		machine.CutPower()
	}
	for _, node := range nodes.apiNodes {
		node.killProcess()
	}
	for _, machine := range nodes.machines {
		machine.Crash()
	}
	return func() {
		for _, machine := range nodes.machines {
			r.replaceMachine(machine)
		}
		for _, node := range nodes.apiNodes {
			r.Network.SetIsolated(node.name, false)
			node.startProcess()
		}
	}
}

func (r *randomRun) createProbeTable() {
	r.requireSuccess("CreateTable", `{"TableName":"`+probeTable+`","BillingMode":"PAY_PER_REQUEST",`+
		`"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],`+
		`"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}`)
}

func (r *randomRun) sendProbe(node *apiNode) (history.Response, error) {
	id := fmt.Sprint("probe-", r.lastTokenID.Add(1))
	body := fmt.Sprintf(`{"TableName":%q,"Item":{"id":{"S":%q}}}`, probeTable, id)
	return node.sendRequest(history.Request{Operation: "PutItem", Body: []byte(body), InvocationID: id}, time.Now())
}

// startProbe writes through node, one call at a time. stop returns the longest time without an acknowledgement.
func (r *randomRun) startProbe(node *apiNode) (stop func() time.Duration) {
	var longestStall time.Duration
	var probing sync.WaitGroup
	stopped, commitTime := make(chan struct{}), time.Now()
	probing.Go(func() {
		for {
			sendTime := time.Now()
			response, err := r.sendProbe(node)
			if duration := time.Since(sendTime); duration > maxRegionStall/3 || response.Status != http.StatusOK {
				r.logEvent("a probe took %v: %s, error %v", duration, response.Body, err)
			}
			longestStall = max(longestStall, time.Since(commitTime))
			if err == nil && response.Status == http.StatusOK {
				commitTime = time.Now()
			}
			select {
			case <-stopped:
				return
			case <-time.After(probeInterval):
			}
		}
	})
	return func() time.Duration {
		close(stopped)
		probing.Wait()
		return longestStall
	}
}
