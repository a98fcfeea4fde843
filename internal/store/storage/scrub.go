package storage

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A pass over all data takes scrubPeriod, or less if minScrubBytesPerSecond allows it.
	scrubPeriod            = 24 * time.Hour
	minScrubBytesPerSecond = 1 << 20
	minScrubInterval       = time.Hour
	// firstScrubDelay leaves the disk to the catch-up after a start.
	firstScrubDelay = time.Minute
	// scrubPageBytes of rows take a replica about 10 ms.
	scrubPageBytes = 4 << 20
	// Comparisons at urgentBytesPerSecond take about a tenth of a core, since a node serves three.
	urgentBytesPerSecond = 13 << 20
	// compressionRatio estimates the bytes of rows for each stored byte.
	compressionRatio = 3
)

// startScrubs checks the files and the replicas, slowly, until ctx ends. Most rows are
// rarely read, so a fault would otherwise stay unnoticed until a rebuild needs them.
func (a *applier) startScrubs(ctx context.Context) {
	a.workers.Go(func() { repeatScrub(ctx, a.scrubFiles, a.repairer.scrubRequests) })
	a.workers.Go(func() { repeatScrub(ctx, func(ctx context.Context, _ bool) { a.scrubReplicas(ctx) }, nil) })
}

// repeatScrub calls runPass periodically, and at once after each value from requests.
func repeatScrub(ctx context.Context, runPass func(ctx context.Context, isRequested bool), requests <-chan struct{}) {
	for delay := firstScrubDelay; ; {
		isRequested := false
		select {
		case <-time.After(delay):
		case <-requests:
			isRequested = true
		case <-ctx.Done():
			return
		}
		startTime := time.Now()
		runPass(ctx, isRequested)
		delay = minScrubInterval - time.Since(startTime)
	}
}

func getScrubRate(totalBytes int64) (bytesPerSecond int) {
	return max(int(totalBytes/int64(scrubPeriod.Seconds())), minScrubBytesPerSecond)
}

// scrubFiles verifies the checksums of all files. The random order of a map covers
// every file in the end, also on a node that restarts often.
// A requested pass is urgent, and so is the rest of a pass that a request waits for.
func (a *applier) scrubFiles(ctx context.Context, isRequested bool) {
	bytesByPath, totalBytes := map[string]int64{}, int64(0)
	for _, file := range a.database.ListFiles() {
		bytesByPath[file.Path] += file.Bytes
		totalBytes += file.Bytes
	}
	for path, byteCount := range bytesByPath {
		if a.database.VerifyFile(path) != nil {
			a.role.reportSuspectFile(path)
		}
		a.role.metrics.scrubbedBytes.Add(float64(byteCount))
		bytesPerSecond := getScrubRate(totalBytes)
		if isRequested || len(a.repairer.scrubRequests) > 0 {
			bytesPerSecond = max(bytesPerSecond, urgentBytesPerSecond)
		}
		if !wait.Sleep(ctx, getTransferTime(int(byteCount), bytesPerSecond)) {
			return
		}
	}
}

func (a *applier) isComparisonUrgent() bool { return a.needsComparison && !a.hasComparedAll.Load() }

// scrubReplicas compares the replicas of the ranges in which this node is the first one.
// It leaves to the next pass a range with a replica that does not answer.
func (a *applier) scrubReplicas(ctx context.Context) {
	s, topology := a.role, a.role.config.Locator.GetTopology()
	var spans []kv.Range
	memberCount := 0
	for _, index := range rand.Perm(len(topology.Ranges)) {
		r := &topology.Ranges[index]
		if r.HasMember(s.config.ID) {
			memberCount++
		}
		if len(r.Replicas) > 1 && r.Replicas[0] == s.config.ID {
			spans = append(spans, topology.GetBounds(index))
		}
	}
	c := &comparison{
		client: s.bulkClient, locator: s.config.Locator, pageBytes: scrubPageBytes,
		getVersion:     func(context.Context) (kv.Version, error) { return s.getProgress().AppliedVersion, nil },
		bytesPerSecond: getScrubRate(compressionRatio * a.database.GetStats().DiskBytes * int64(len(spans)) / int64(max(1, memberCount))),
	}
	if a.isComparisonUrgent() {
		c.bytesPerSecond = max(c.bytesPerSecond, urgentBytesPerSecond)
	}
	var disputedCount int64
	isComplete := true
	for _, span := range spans {
		result, err := c.compareSpan(ctx, span)
		isComplete = isComplete && err == nil
		s.metrics.comparedBytes.Add(float64(result.ByteCount))
		for _, mismatch := range result.Mismatches {
			if len(mismatch.Outvoted) == 0 {
				s.config.Logger.Error("replicas differ, and none is being rebuilt", "mismatch", mismatch.String())
				disputedCount++
			}
		}
		s.disputedSpanCount.Store(max(disputedCount, s.disputedSpanCount.Load()))
		if ctx.Err() != nil {
			return
		}
	}
	s.disputedSpanCount.Store(disputedCount)
	if isComplete {
		a.hasComparedAll.Store(true)
	}
}
