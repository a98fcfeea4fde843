package simulation

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/test/history"
)

const (
	// A run starts rounds of short faults for loadDuration, and has one long round among them.
	loadDuration = 15 * time.Second
	// resumeTimeout bounds the time until commits resume.
	resumeTimeout = 30 * time.Second
	// deadlineMargin is the time by which a response may follow the request's deadline.
	deadlineMargin = 100 * time.Millisecond
	clientCount    = 5
	// From fixedSeedCount on, one seed in regionalSeedInterval spans regions.
	regionalSeedInterval = 7
	// maxRolloverCount bounds the generations of stream shards in the long round.
	maxRolloverCount = 10
	// shortStreamRetention applies to runs whose outages are far shorter.
	shortStreamRetention = 3 * time.Minute
)

var clockJumps = []time.Duration{-time.Hour, time.Hour}

// randomRun is a system under the history workload and a seeded fault schedule.
type randomRun struct {
	*system
	random     *rand.Rand
	workload   *history.Run
	operations sync.WaitGroup
	backups    *backupCheck

	callInterval    time.Duration
	tableNames      []string
	addedIndexCount int
	diskImages      map[*storetest.Machine][]diskImage
	// hasLatentCorruption forbids further disk losses: a corrupt block counts as
	// a failure until something reads it, and the status cannot show it.
	hasLatentCorruption bool
	// exceedsTolerance adds two faults that may stop the service: the loss of
	// an oversized zone, and unmounted volumes whose temporary disks come into use.
	exceedsTolerance bool
	hasSlowMachines  bool
}

type diskImage struct {
	disk *storetest.Disk
	time time.Time
}

// shouldForceRelays selects half of the seeds, and each layout in turn.
func shouldForceRelays(seed uint64) bool { return (seed+seed/10)%2 == 1 }

func runSeed(t *testing.T, seed uint64) {
	r := &randomRun{random: rand.New(rand.NewPCG(seed, 2)), diskImages: map[*storetest.Machine][]diskImage{}, exceedsTolerance: seed >= fixedSeedCount}
	r.hasSlowMachines = seed >= fixedSeedCount
	options := storetest.Options{
		NodeCount: []int{1, 3, 6, 3, 6, 12, 3, 6, 5, 7}[seed%10], Seed: seed,
		ForcesRelays: shouldForceRelays(seed),
		SyncLatency:  r.drawDuration(200*time.Microsecond, 10*time.Millisecond),
		Policy: placement.Policy{
			RebuildDelay:  r.drawDuration(2*time.Second, 20*time.Second),
			MaxRangeBytes: drawElement(r, []int64{64 << 10, 0}),
			MergeDelay:    5 * time.Second,
		},
	}
	if options.NodeCount == 12 {
		options.StorageNodeCount = 6
	}
	if seed >= fixedSeedCount && seed%regionalSeedInterval == 0 {
		layout := replicaLayouts[seed/regionalSeedInterval%uint64(len(replicaLayouts))]
		options.NodeCount, options.StorageNodeCount = layout.NodeCount, layout.StorageNodeCount
		options.RegionCount, options.ReplicaCounts = layout.RegionCount, layout.ReplicaCounts
	}
	if r.drawChance(15) {
		options.Policy = placement.Policy{}
	}
	// The records of the first tokens have the shortest lifetime if their bucket is about to end.
	options.FirstVersion = wire.VersionsIn(token.BucketSpan - r.drawDuration(5*time.Second, 2*time.Minute))
	longDuration := r.drawLongDuration(options.NodeCount)
	config := table.Config{ShardMaxAge: max(r.drawDuration(4*time.Second, time.Minute), longDuration/maxRolloverCount), ChunkSize: drawElement(r, []record.ChunkSize{1024, 0})}
	if longDuration < shortStreamRetention/6 {
		config.StreamRetention = shortStreamRetention
	}
	if seed >= firstBackupSeed && seed%3 == 1 {
		r.backups = newBackupCheck(seed)
		config.Backup.Location = r.backups.location
	}
	r.system = startSystem(t, options, 2+r.random.IntN(2), config)
	t.Cleanup(r.operations.Wait)
	if options.RegionCount > 0 {
		r.SetRoundTrips(drawElement(r, regionRoundTrips))
	}
	r.logEvent("%+v, shard age %v, chunk size %d", options, config.ShardMaxAge, config.ChunkSize)
	r.startWorkload(seed, config.StreamRetention)
	if r.backups != nil {
		defer r.backups.start(r.system)()
	}
	shortDuration := time.Duration(r.random.Int64N(int64(loadDuration)))
	if r.drawChance(40) {
		shortDuration = 0
	}
	r.runShortRounds(shortDuration)
	isRepairRoundFirst := r.drawChance(50)
	if isRepairRoundFirst {
		r.runRepairRounds()
	}
	if config.StreamRetention > 0 { // so that trimming overlaps the remaining faults
		r.sleepUnderLightLoad(config.StreamRetention, func() {})
	}
	r.runRound(func() { r.injectLongFaults(longDuration) })
	r.runShortRounds(loadDuration - shortDuration)
	if !isRepairRoundFirst {
		r.runRepairRounds()
	}
	r.checkResults()
	if r.backups != nil {
		r.backups.checkResults(r)
	}
}

func (r *randomRun) startWorkload(seed uint64, streamRetention time.Duration) {
	ctx, cancel := context.WithTimeout(r.t.Context(), resumeTimeout)
	defer cancel()
	r.callInterval = r.drawDuration(20*time.Millisecond, 120*time.Millisecond)
	config := history.Config{
		Transport: r, NodeCount: len(r.apiNodes), Seed: seed, ClientCount: clientCount,
		CallInterval:    r.callInterval,
		MaxPayloadBytes: drawElement(r, []int{10_000, 100_000, 380_000}),
		StreamRetention: streamRetention,
		HasKindIndex:    r.drawChance(50),
		WarmWriteUnits:  drawElement(r, []int{0, 0, 8000}),
		Deadline:        requestTimeout + deadlineMargin,
		FollowsFeed:     seed%3 == 2,
	}
	if r.options.NodeCount >= minLargeNodeCount {
		r.callInterval = largeCallInterval
		config.ClientCount, config.CallInterval, config.AlignsCalls = largeClientCount, largeCallInterval, true
		config.WarmWriteUnits = largeWarmWriteUnits
	}
	var err error
	r.workload, err = history.Start(ctx, config)
	if err != nil {
		r.t.Fatalf("starting the workload: %v", err)
	}
	r.t.Cleanup(r.workload.Close)
	r.tableNames = r.listTables()
	if r.drawChance(50) {
		slices.Reverse(r.tableNames)
	}
}

func (r *randomRun) runShortRounds(duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; {
		if r.drawChance(25) {
			r.runRound(r.changeMembership)
		}
		r.runRound(r.injectShortFaults)
	}
}

// runRepairRounds tests repair or identity, and may then use up the tolerance that the status reports.
func (r *randomRun) runRepairRounds() {
	r.runRound(drawElement(r, []func(){r.damageDuringMoves, r.damageDuringMoves, r.reuseAddressOfPausedNode, r.startReachableClone, r.followTolerance}))
	if r.drawChance(40) {
		r.runRound(r.followTolerance)
	}
}

func (r *randomRun) mayLoseDisk() bool { return r.options.NodeCount > 1 && !r.hasLatentCorruption }

// runRound takes a healthy cluster through the faults and repairs of injectFaults.
func (r *randomRun) runRound(injectFaults func()) {
	r.waitUntilHealthy()
	for _, machine := range r.Machines {
		if !slices.Contains(r.members, machine) {
			machine.Crash()
		}
	}
	for r.drawChance(60) {
		r.startOperation()
	}
	injectFaults()
	r.waitForCommits("commits resume after the repairs")
}

func (r *randomRun) saveDiskImages() {
	for _, machine := range r.members {
		r.diskImages[machine] = append(r.diskImages[machine], diskImage{machine.Disk.CloneAfterPowerLoss(nil), time.Now()})
	}
}

func (r *randomRun) injectShortFaults() {
	// A draining node holds data, so it counts as one more failure of the round.
	isDraining := r.drawChance(10)
	if isDraining {
		r.replaceMachine(r.drawMachine(40))
	}
	r.saveDiskImages()
	time.Sleep(r.drawDuration(10*time.Millisecond, 2*time.Second))
	if r.options.NodeCount > 1 && !isDraining && r.drawChance(40) {
		r.injectToleratedFaults()
	} else {
		r.injectOverlappingFaults()
	}
}

// injectToleratedFaults fails as many nodes as the cluster tolerates, or one
// zone, disks included. Commits must resume before any repair, unless the zone is oversized.
func (r *randomRun) injectToleratedFaults() {
	first, second := r.drawMachine(40), r.drawMachine(0)
	targets, zone := []*storetest.Machine{first}, r.listZoneMembers(first.Zone)
	// Rejoins can make the zones so uneven that too few log nodes remain for three copies.
	isZoneTolerated := len(r.members) < 5 || len(r.members)-len(zone) >= 3
	isTolerated := true
	if r.drawChance(30) && (isZoneTolerated || r.exceedsTolerance) {
		targets, isTolerated = zone, isZoneTolerated
	} else if r.options.NodeCount >= 5 && second != first {
		targets = append(targets, second)
	}
	r.failMachines(targets, isTolerated)
}

func (r *randomRun) listZoneMembers(zone string) []*storetest.Machine {
	return slices.DeleteFunc(slices.Clone(r.members), func(machine *storetest.Machine) bool { return machine.Zone != zone })
}

// failMachines fails and repairs targets. If isTolerated, commits must resume in between.
func (r *randomRun) failMachines(targets []*storetest.Machine, isTolerated bool) {
	faults := r.listTransientFaults()
	if r.drawChance(60) && !r.hasLatentCorruption {
		faults = append(r.listDiskLosses(), r.destroyMachine)
	}
	var repairs []func()
	for _, machine := range targets {
		repairs = append(repairs, drawElement(r, faults)(machine))
		if r.drawChance(40) {
			time.Sleep(r.drawDuration(time.Millisecond, 6*time.Second))
		}
	}
	if r.drawChance(75) { // otherwise the nodes return before their failure is detected
		if isTolerated {
			r.waitForCommits("commits resume during tolerated faults")
		} else {
			time.Sleep(r.drawDuration(time.Second, resumeTimeout))
		}
		time.Sleep(r.drawDuration(100*time.Millisecond, 8*time.Second))
	}
	r.runRepairs(repairs, time.Second)
}

// injectOverlappingFaults may stop the service, but loses at most one disk.
func (r *randomRun) injectOverlappingFaults() {
	injectMachineFault := func() func() { return drawElement(r, r.listTransientFaults())(r.drawMachine(40)) }
	faults := append(slices.Repeat([]func() func(){injectMachineFault}, 12),
		r.partitionNetwork, r.partitionNetwork, r.partitionLeader, r.injectAPIFault, r.injectAPIFault, r.injectAPIFault,
		r.cutAllPower, r.cutAllPower, r.fillAllDisks)
	mayLoseDisk := r.mayLoseDisk()
	var repairs []func()
	for range 3 + r.random.IntN(8) {
		if r.drawChance(8) && mayLoseDisk {
			mayLoseDisk = false
			repairs = append(repairs, drawElement(r, r.listDiskLosses())(r.drawMachine(40)))
		} else {
			repairs = append(repairs, drawElement(r, faults)())
		}
		time.Sleep(r.drawDuration(10*time.Millisecond, 4*time.Second))
		for len(repairs) > 0 && r.drawChance(55) {
			index := r.random.IntN(len(repairs))
			r.runRepairs(repairs[index:index+1], 2*time.Second)
			repairs = slices.Delete(repairs, index, index+1)
		}
	}
	r.runRepairs(repairs, 2*time.Second)
}

func (r *randomRun) runRepairs(repairs []func(), maxInterval time.Duration) {
	for _, index := range r.random.Perm(len(repairs)) {
		repairs[index]()
		time.Sleep(r.drawDuration(maxInterval/200, maxInterval))
	}
}

func (r *randomRun) waitForCommits(description string) {
	expectedCount := r.workload.GetCommitCount() + 4*clientCount
	r.waitUntil(description, resumeTimeout, func() bool { return r.workload.GetCommitCount() >= expectedCount })
}

func (r *randomRun) checkResults() {
	ctx, cancel := context.WithTimeout(r.t.Context(), recoveryTimeout)
	defer cancel()
	r.logEvent("stop the load at history time %v", r.workload.GetElapsedTime())
	r.lateRequests.Wait()
	recorded, err := r.workload.Finish(ctx)
	if err != nil {
		r.t.Errorf("finishing the workload: %v; %s", err, r.describeState())
	}
	if err := history.Check(recorded).Err(); err != nil {
		r.t.Fatalf("the history violates a promise:\n%v\n%s", err, saveHistory(recorded))
	}
	r.waitForBackfills()
	r.waitUntilHealthy()
	r.verifyStoredData()
	r.waitUntilLogsAreTrimmed()
	var forwardCount int64
	for _, node := range r.apiNodes {
		forwardCount += node.forwardCount.Load()
	}
	r.logEvent("%d store nodes, %v of load, %d forwarded writes, %d ranges, %v", len(r.members), recorded.LoadEnd.Round(time.Second),
		forwardCount, len(r.Admin.Locator.GetTopology().Ranges), recorded.ComputeStatistics(recorded.LoadStart, recorded.LoadEnd))
}

// waitUntilLogsAreTrimmed requires that no fault has left a log growing.
func (r *randomRun) waitUntilLogsAreTrimmed() {
	r.waitUntil("the logs are trimmed", recoveryTimeout, func() bool {
		status, err := r.fetchStatus()
		return err == nil && status.Version-status.TrimVersion < wire.VersionsIn(2*wire.FlushInterval)
	})
}

func (r *randomRun) drawChance(percent int) bool { return r.random.IntN(100) < percent }

// drawDuration returns a log-uniform duration.
func (r *randomRun) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), r.random.Float64())).Round(time.Microsecond)
}

// drawMachine returns the last known leader with a probability of leaderPercent, and otherwise any member.
func (r *randomRun) drawMachine(leaderPercent int) *storetest.Machine {
	drawn, leader := drawElement(r, r.members), r.Admin.Locator.GetLeader()
	index := slices.IndexFunc(r.members, func(machine *storetest.Machine) bool { return machine.Address == leader })
	if r.drawChance(leaderPercent) && index >= 0 {
		return r.members[index]
	}
	return drawn
}

// newRandom returns a generator whose use does not shift the fault schedule.
func (r *randomRun) newRandom() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), 0)) }

func drawElement[T any](r *randomRun, values []T) T { return values[r.random.IntN(len(values))] }
