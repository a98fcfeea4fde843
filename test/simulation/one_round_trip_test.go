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

// Raft messages are held while the API nodes reach every voter, so a follower and the leader disagree about what has
// committed. Each time is shorter than an election timeout. After some, the leader and one more voter lose power.
func TestCommitsThatOnlySomeVotersKnow(t *testing.T) {
	layouts := []storetest.Options{separateRolesLayout, {NodeCount: 9, RegionCount: regionCount}}
	runSeedsOnLayouts(t, *regionSeedCount, layouts, func(r *randomRun) {
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
		for range 2 {
			r.runRound(func() {
				r.leadFromRandomRegion()
				r.holdAcknowledgements()
				r.loseLeaderWithItsOnlyRecipient()
			})
		}
	})
}

// listFollowers returns the machines of the voters other than leader.
func (r *randomRun) listFollowers(leader *storetest.Machine) []*storetest.Machine {
	voters := r.Admin.Locator.GetVoters()
	return slices.DeleteFunc(slices.Clone(r.members), func(machine *storetest.Machine) bool {
		return machine == leader || !slices.Contains(voters, machine.Address)
	})
}

// holdAcknowledgements lets the followers in other regions conclude commits that the leader does not know of.
func (r *randomRun) holdAcknowledgements() {
	leader := r.FindLeader()
	remote := slices.DeleteFunc(r.listFollowers(leader), func(machine *storetest.Machine) bool {
		return machine.Region == leader.Region
	})
	for range 4 {
		unblock := r.blockLinks(nodeSet{machines: remote}.listHosts(), []string{leader.Host}, false)
		time.Sleep(r.drawDuration(100*time.Millisecond, 300*time.Millisecond))
		unblock()
		time.Sleep(100 * time.Millisecond)
	}
}

// loseLeaderWithItsOnlyRecipient lets the leader's records reach one follower, which is no majority.
// The other three voters then replace those records.
func (r *randomRun) loseLeaderWithItsOnlyRecipient() {
	leader := r.FindLeader()
	followers := r.listFollowers(leader)
	r.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	unblock := r.blockLinks([]string{leader.Host}, nodeSet{machines: followers[1:]}.listHosts(), false)
	time.Sleep(r.drawDuration(150*time.Millisecond, 300*time.Millisecond))
	repairs := []func(){r.crashMachine(leader), r.crashMachine(followers[0])}
	r.waitForCommits("commits resume without two voters")
	r.runRepairs(append(repairs, unblock), 100*time.Millisecond)
}

// Store nodes lose power while batches are on their way to another region: all of them, or the log nodes and one voter.
// No restarted log node can register before the leader's last records have committed.
func TestRestartsWhileBatchesAreLate(t *testing.T) {
	layouts := []storetest.Options{{NodeCount: 6, RegionCount: regionCount}, separateRolesLayout}
	runSeedsOnLayouts(t, *regionSeedCount, layouts, func(r *randomRun) {
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
		r.runRound(func() {
			home := r.leadFromRandomRegion()
			homeLogs, remoteLogs := r.listRoleHosts(wire.RoleLog, home)
			follower, isTotal := drawElement(r, r.listFollowers(r.FindLeader())), r.drawChance(50)
			unblock := r.blockLinks(append(homeLogs, r.listRegionNodes(home).apiNodes[0].name), remoteLogs, false)
			time.Sleep(r.drawDuration(100*time.Millisecond, 400*time.Millisecond))
			var repairs []func()
			for _, machine := range r.members {
				if isTotal || machine.HasRole(wire.RoleLog) || machine == follower {
					repairs = append(repairs, r.crashMachine(machine))
				}
			}
			unblock()
			r.runRepairs(repairs, 100*time.Millisecond)
		})
	})
}
