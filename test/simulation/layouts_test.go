package simulation

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
)

// The store's client, log and sequencer gather messages for longer as the count of nodes
// grows, and the client only does so with many concurrent calls. A large layout exceeds
// each of those thresholds. Its clients call together and rarely, which saves CPU time.
const (
	minLargeNodeCount = 31
	largeClientCount  = 64
	largeCallInterval = 500 * time.Millisecond
	// largeWarmWriteUnits pre-splits the tables, so that every storage node has ranges.
	largeWarmWriteUnits = 8000
)

var largeSeedCount = flag.Uint64("large-seed-count", 2, "the count of seeds that TestLargeCluster runs")

var largeLayouts = []storetest.Options{
	{NodeCount: 41, GetRoles: getDedicatedRoles},
	{NodeCount: 33},
}

// getDedicatedRoles returns the roles of 5 sequencers, 6 log nodes and then storage nodes.
func getDedicatedRoles(index int) []wire.Role {
	switch {
	case index < 5:
		return []wire.Role{wire.RoleSequencer}
	case index < 11:
		return []wire.Role{wire.RoleLog}
	}
	return []wire.Role{wire.RoleStorage}
}

func TestLargeCluster(t *testing.T) {
	runSeedsOnLayouts(t, *largeSeedCount, largeLayouts, func(r *randomRun) {
		for _, node := range r.apiNodes { // ticks follow the read latency
			r.Network.SetDelay(node.name, r.drawDuration(time.Millisecond, 5*time.Millisecond))
		}
		otherFaults := []func(){r.changeMembership, r.damageDuringMoves, r.followTolerance}
		r.runRound(func() {
			r.saveDiskImages()
			r.injectToleratedFaults()
		})
		r.runRound(drawElement(r, otherFaults))
		r.runRound(func() {
			r.saveDiskImages()
			r.injectOverlappingFaults()
		})
	})
}

// runSeedsOnLayouts runs runRounds under the history workload, on one of layouts for each seed.
func runSeedsOnLayouts(t *testing.T, seedCount uint64, layouts []storetest.Options, runRounds func(*randomRun)) {
	runSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		runOnLayout(t, seed, layouts[seed%uint64(len(layouts))], nil, runRounds)
	})
}

// runOnLayout runs and checks a backup too, unless backups is nil.
func runOnLayout(t *testing.T, seed uint64, options storetest.Options, backups *backupCheck, runRounds func(*randomRun)) {
	r := &randomRun{random: rand.New(rand.NewPCG(seed, 5)), diskImages: map[*storetest.Machine][]diskImage{}, backups: backups}
	options.Seed, options.SyncLatency = seed, r.drawDuration(200*time.Microsecond, 10*time.Millisecond)
	options.Policy = placement.Policy{RebuildDelay: r.drawDuration(2*time.Second, 20*time.Second), MaxRangeBytes: drawElement(r, []int64{64 << 10, 0})}
	options.ForcesRelays = shouldForceRelays(seed + 1)
	var config table.Config
	if backups != nil {
		config.Backup.Location = backups.location
	}
	r.system = startSystem(t, options, max(2, options.RegionCount), config)
	t.Cleanup(r.operations.Wait)
	r.startWorkload(seed, 0)
	if backups != nil {
		defer backups.start(r.system)()
	}
	runRounds(r)
	r.checkResults()
	if backups != nil {
		backups.checkResults(r)
	}
}
