package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// separateRolesLayout gives each region two sequencers, three log nodes and a storage node,
// so that a fault can delay batches and order records separately.
var separateRolesLayout = storetest.Options{
	NodeCount: 18, RegionCount: regionCount,
	GetRoles: func(index int) []wire.Role {
		switch {
		case index < 2*regionCount:
			return []wire.Role{wire.RoleSequencer}
		case index < 5*regionCount:
			return []wire.Role{wire.RoleLog}
		}
		return []wire.Role{wire.RoleStorage}
	},
}

// listRoleHosts returns the hosts of the members with role, inside region and outside it.
func (r *randomRun) listRoleHosts(role wire.Role, region string) (inside, outside []string) {
	for _, machine := range r.members {
		switch {
		case !machine.HasRole(role):
		case machine.Region == region:
			inside = append(inside, machine.Host)
		default:
			outside = append(outside, machine.Host)
		}
	}
	return inside, outside
}

// leadFromRandomRegion returns once a random region leads, and can be lost.
func (r *randomRun) leadFromRandomRegion() (region string) {
	r.operations.Wait()
	region = storetest.GetRegion(r.random.IntN(regionCount))
	r.setLeaderRegion(region)
	r.waitUntil(region+" leads", recoveryTimeout, func() bool { return r.FindLeader().Region == region })
	time.Sleep(5 * time.Second)
	r.waitUntilLossIsTolerated(region)
	return region
}

// The order records of the leader's region still leave it, but its API node reaches no remote log node, and its
// log nodes no remote storage node. In half of the runs they cannot forward a batch either. Then the region is destroyed.
func TestLossOfARegionWhoseBatchesAreLate(t *testing.T) {
	runSeedsOnLayouts(t, *regionSeedCount, []storetest.Options{separateRolesLayout}, func(r *randomRun) {
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
		r.runRound(func() {
			lost := r.leadFromRandomRegion()
			homeLogs, remoteLogs := r.listRoleHosts(wire.RoleLog, lost)
			_, unreachable := r.listRoleHosts(wire.RoleStorage, lost)
			if r.options.Seed%2 == 0 {
				unreachable = slices.Concat(unreachable, remoteLogs)
			}
			repairs := []func(){
				r.blockLinks([]string{r.listRegionNodes(lost).apiNodes[0].name}, remoteLogs, false),
				r.blockLinks(homeLogs, unreachable, false),
			}
			time.Sleep(r.drawDuration(100*time.Millisecond, 1200*time.Millisecond))
			replace := r.destroyRegion(lost)
			r.runRepairs(repairs, time.Millisecond)
			r.waitForService()
			replace()
		})
	})
}
