package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var replicaLayouts = []storetest.Options{
	{NodeCount: 8, RegionCount: regionCount, ReplicaCounts: []int{2, 2, 0}},
	{NodeCount: 9, RegionCount: regionCount, ReplicaCounts: []int{2, 2, 2}},
	{NodeCount: 6, RegionCount: regionCount, ReplicaCounts: []int{1, 1, 1}},
	{NodeCount: 6, RegionCount: regionCount, ReplicaCounts: []int{0, 2, 2}},
	{NodeCount: 12, RegionCount: regionCount, ReplicaCounts: []int{2, 2, 2}, StorageNodeCount: 6},
}

// A cluster changes its layout during faults, loses a region, and moves another or the same to a new name.
func TestLayoutsOfRegions(t *testing.T) {
	runSeeds(t, *regionSeedCount, func(t *testing.T, seed uint64) {
		var backups *backupCheck
		if seed%2 == 1 {
			backups = newBackupCheck(seed)
		}
		runOnLayout(t, seed, replicaLayouts[seed%uint64(len(replicaLayouts))], backups, func(r *randomRun) {
			r.createProbeTable()
			r.SetRoundTrips(drawElement(r, regionRoundTrips))
			r.splitRanges()
			r.hasLatentCorruption = true // no disk is lost or corrupted, except with a region
			if r.drawChance(50) {
				r.runRound(r.changeLayout)
			}
			if r.drawChance(60) {
				r.runRound(r.loseRegion)
			}
			if r.drawChance(30) {
				r.runRound(r.eraseRegion)
			}
			r.runRound(r.renameRegion)
		})
	})
}

// The steps are those of docs/operate/regions.md. The first region is then destroyed, or takes everything back.
func TestGrowthToThreeRegions(t *testing.T) {
	runSeeds(t, max(1, *regionSeedCount/2), func(t *testing.T, seed uint64) {
		options := storetest.Options{NodeCount: []int{5, 3, 6}[seed%3]}
		runOnLayout(t, seed, options, newBackupCheck(seed), func(r *randomRun) {
			r.createProbeTable()
			r.SetRoundTrips(drawElement(r, regionRoundTrips))
			r.splitRanges()
			r.hasLatentCorruption = true
			first := storetest.GetRegion(0)
			r.restartInRegion(first)
			regions := storetest.ListRegions(drawElement(r, [][]int{{1, 1, 1}, {2, 2, 2}, {2, 2, 0}})...)
			for _, region := range regions[1:] {
				for index := range 2 {
					zone := region.Name + "/" + storetest.GetZone(index)
					r.members = append(r.members, r.AddMachineWithRoles(zone, r.members[0].Roles))
				}
			}
			r.restartAPINode(r.apiNodes[1], regions[1].Name)
			r.setRegionsDuringFaults(wire.RegionsRequest{Regions: regions})
			r.waitUntilHealthy()
			r.checkLayout()
			if r.drawChance(70) {
				r.replaceRegion(first, true)
				return
			}
			r.members = r.listRegionNodes(first).machines
			r.restartAPINode(r.apiNodes[1], first)
			r.SetRegions(wire.RegionsRequest{
				Regions: storetest.NameRegions(first), DrainedRegions: []string{regions[1].Name, regions[2].Name},
			})
		})
	})
}

// moveZone returns the zone of region that corresponds to zone.
func moveZone(zone, region string) string { return region + "/" + zone[strings.Index(zone, "/")+1:] }

// restartInRegion gives a region to each node of a cluster that has none.
func (r *randomRun) restartInRegion(region string) {
	for _, machine := range r.members {
		r.waitUntilHealthy()
		machine.Shutdown()
		machine.Region, machine.Zone = region, moveZone(machine.Zone, region)
		r.PlaceHost(machine.Host, machine.Zone)
		machine.Start()
	}
	r.waitUntilHealthy()
	for _, node := range r.apiNodes {
		r.restartAPINode(node, region)
	}
}

func (r *randomRun) restartAPINode(node *apiNode, region string) {
	node.killProcess()
	node.zone = moveZone(node.zone, region)
	r.PlaceHost(node.name, node.zone)
	r.Network.SetIsolated(node.name, false)
	node.startProcess()
}

// setRegionsDuringFaults may also inject no fault, and then requires that commits continue.
func (r *randomRun) setRegionsDuringFaults(request wire.RegionsRequest) {
	r.logEvent("set the regions %+v", request)
	if r.drawChance(60) {
		r.SetRegions(request)
		time.Sleep(r.drawDuration(10*time.Millisecond, 3*time.Second))
		r.injectOverlappingFaults()
		return
	}
	stopProbe := r.startProbe(r.apiNodes[0])
	r.SetRegions(request)
	r.waitUntilHealthy()
	stall := stopProbe()
	r.t.Logf("regions %v: commits stalled for %v", request.Regions, stall)
	if stall > maxRegionStall {
		r.t.Errorf("the stall exceeds %v", maxRegionStall)
	}
}

// changeLayout draws counts of replicas that the nodes allow.
func (r *randomRun) changeLayout() {
	layouts := [][]int{{1, 1, 1}, {2, 2, 2}, {2, 2, 0}, {0, 2, 2}, {2, 1, 2}, {3, 3, 0}, {3, 2, 0}}
	layouts = slices.DeleteFunc(layouts, func(counts []int) bool {
		return slices.ContainsFunc(storetest.ListRegions(counts...), func(region wire.Region) bool {
			machines := r.listRegionNodes(region.Name).machines
			lacksStorage := func(machine *storetest.Machine) bool { return !machine.HasRole(wire.RoleStorage) }
			return len(slices.DeleteFunc(machines, lacksStorage)) < region.ReplicaCount
		})
	})
	r.setRegionsDuringFaults(wire.RegionsRequest{Regions: storetest.ListRegions(drawElement(r, layouts)...)})
	r.waitUntilHealthy()
	r.checkLayout()
}

// eraseRegion destroys a region, and starts its nodes again with their names and empty disks.
func (r *randomRun) eraseRegion() {
	region := r.drawMachine(50).Region
	r.waitUntilLossIsTolerated(region)
	r.destroyRegion(region)
	r.waitForService()
	time.Sleep(r.drawDuration(10*time.Millisecond, 30*time.Second))
	nodes := r.listRegionNodes(region)
	for _, machine := range nodes.machines {
		machine.WipeDisk()
		r.Network.SetIsolated(machine.Host, false)
		machine.Start()
	}
	for _, node := range nodes.apiNodes {
		r.restartAPINode(node, region)
	}
	r.waitUntilHealthy()
	r.checkLayout()
}

func (r *randomRun) renameRegion() { r.replaceRegion(r.drawMachine(50).Region, r.drawChance(60)) }

// replaceRegion moves region to a new name. If isLost, it is destroyed first, and otherwise it drains while it runs.
func (r *randomRun) replaceRegion(region string, isLost bool) {
	nodes, regions := r.listRegionNodes(region), slices.Clone(r.Admin.Locator.GetTopology().Regions)
	index := slices.IndexFunc(regions, func(other wire.Region) bool { return other.Name == region })
	regions[index].Name = storetest.GetRegion(index + regionCount)
	if isLost {
		r.waitUntilLossIsTolerated(region)
		r.destroyRegion(region)
		r.waitForService()
		time.Sleep(r.drawDuration(time.Second, 30*time.Second))
	}
	for _, machine := range nodes.machines {
		replacement := r.AddMachineWithRoles(moveZone(machine.Zone, regions[index].Name), machine.Roles)
		r.members[slices.Index(r.members, machine)] = replacement
	}
	for _, node := range nodes.apiNodes {
		r.restartAPINode(node, regions[index].Name)
	}
	request := wire.RegionsRequest{Regions: regions, DrainedRegions: []string{region}}
	if isLost { // with the disks of a region gone, a restart of all voters needs an operator
		r.logEvent("set the regions %+v", request)
		r.SetRegions(request)
	} else {
		r.setRegionsDuringFaults(request)
	}
	r.waitUntilHealthy()
	r.checkLayout()
}

// checkLayout requires that every range comes to have the listed count of replicas in each region, and that each can be lost.
func (r *randomRun) checkLayout() {
	r.waitUntil("the ranges have the layout", recoveryTimeout, func() bool {
		topology := r.Admin.Locator.GetTopology()
		return !slices.ContainsFunc(topology.Ranges, func(keyRange wire.KeyRange) bool {
			counts := map[string]int{}
			for _, id := range keyRange.Replicas {
				counts[topology.FindNode(id).Region]++
			}
			return len(keyRange.Replicas) != topology.GetReplicaCount() ||
				slices.ContainsFunc(topology.Regions, func(region wire.Region) bool { return counts[region.Name] != region.ReplicaCount })
		})
	})
	for _, region := range r.Admin.Locator.GetTopology().Regions {
		r.waitUntilLossIsTolerated(region.Name)
	}
}
