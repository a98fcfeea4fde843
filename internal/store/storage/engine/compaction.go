package engine

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/platform/processors"
)

// See journal/compaction-pacing.md.
const (
	// Compactions together write at most compactionRateFactor times the recent rate of ingested bytes, which
	// is over twice their mean, or minCompactionBytesPerSecond. Recent means within about ingestionRatePeriod.
	compactionRateFactor        = 12
	minCompactionBytesPerSecond = 8 << 20
	ingestionRatePeriod         = time.Minute
	// A compaction pauses after each compactionStepBytes, which take it a few milliseconds.
	compactionStepBytes = 256 << 10
	// The limit ends while level 0 is maxPacedSublevelExcess flushes deeper than Sizes.SublevelCount.
	maxPacedSublevelExcess = 2

	resumptionPollInterval = 50 * time.Millisecond
	// After a failure, resumeCompactions idles for resumptionBackoffFactor times as long as it has worked.
	resumptionBackoffFactor = 4
)

// compactionScheduler implements pebble.CompactionScheduler. It starts as many compactions as Pebble
// allows, spreads their writes over time, and delays the next one after a failure.
type compactionScheduler struct {
	db   *DB
	tree pebble.DBForCompaction
	// needsGrant wakes grantCompactions.
	needsGrant chan struct{}
	// needsResumption wakes resumeCompactions.
	needsResumption chan struct{}
	limiter         *rate.Limiter
	// failedGoroutines has as keys the goroutines of the compactions whose failure Pebble is about to report.
	failedGoroutines sync.Map

	// mu follows Pebble's mutex in the lock order.
	mu           sync.Mutex
	runningCount int
	// No compaction starts before retryTime.
	retryTime time.Time
	// recentBytes is the sum of the ingested bytes at recentTime, each decayed by its age.
	recentBytes float64
	recentTime  time.Time
}

func newCompactionScheduler(db *DB) *compactionScheduler {
	return &compactionScheduler{
		db: db, needsGrant: make(chan struct{}, 1), needsResumption: make(chan struct{}, 1),
		limiter: rate.NewLimiter(minCompactionBytesPerSecond, 4*compactionStepBytes),
	}
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, tree pebble.DBForCompaction) { s.tree = tree }

// Unregister implements pebble.CompactionScheduler. DB.Close has already waited for grantCompactions.
func (s *compactionScheduler) Unregister() {}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { sendSignal(s.needsGrant) }

// TrySchedule implements pebble.CompactionScheduler. After a refusal, Pebble does not ask again.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.tryAcquireSlot() {
		return true, &compactionGrant{scheduler: s}
	}
	sendSignal(s.needsGrant)
	return false, nil
}

func (s *compactionScheduler) tryAcquireSlot() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runningCount >= s.tree.GetAllowedWithoutPermission() || time.Now().Before(s.retryTime) {
		return false
	}
	s.runningCount++
	return true
}

func (s *compactionScheduler) releaseSlot() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runningCount--
}

// isBusy includes the moment between a compaction and the grant of the next.
func (s *compactionScheduler) isBusy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.runningCount > 0 || len(s.needsGrant) > 0
}

// grantCompactions starts the compactions that TrySchedule has refused.
func (s *compactionScheduler) grantCompactions() {
	s.mu.Lock()
	delay := time.Until(s.retryTime)
	s.mu.Unlock()
	if delay > 0 && !wait.Sleep(s.db.background, delay) {
		return
	}
	for s.db.background.Err() == nil && s.tryAcquireSlot() {
		isWaiting, _ := s.tree.GetWaitingCompaction()
		if !isWaiting || !s.tree.Schedule(&compactionGrant{scheduler: s}) {
			s.releaseSlot()
			return
		}
	}
}

// observeCompaction runs on the goroutine of a compaction that has ended, with Pebble's mutex.
// Pebble would repeat a compaction of an unreadable table in a busy loop.
func (s *compactionScheduler) observeCompaction(info pebble.CompactionInfo) {
	if info.Err == nil || errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		return
	}
	s.failedGoroutines.Store(eventloop.GetGoroutineID(), true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retryTime = time.Now().Add(readRetryDelay)
}

// takeFailure reports whether the caller is a compaction that has failed.
func (s *compactionScheduler) takeFailure() bool {
	_, hasFailed := s.failedGoroutines.LoadAndDelete(eventloop.GetGoroutineID())
	return hasFailed
}

// observeIngestion sets the rate of compactions. An ingestion may also let Pebble allow more of them.
func (s *compactionScheduler) observeIngestion(byteCount uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, periodSeconds := time.Now(), ingestionRatePeriod.Seconds()
	s.recentBytes = s.recentBytes*math.Exp(-now.Sub(s.recentTime).Seconds()/periodSeconds) + float64(byteCount)
	s.recentTime = now
	s.limiter.SetLimit(rate.Limit(max(compactionRateFactor*s.recentBytes/periodSeconds, minCompactionBytesPerSecond)))
	sendSignal(s.needsGrant)
}

// isBehind reports whether compactions must run at full speed. Pebble allows a second one only after a long backlog.
func (s *compactionScheduler) isBehind() bool {
	stats := s.db.stats.Load()
	return stats == nil || s.isLevel0Deep(stats) || s.tree.GetAllowedWithoutPermission() > 1
}

func (s *compactionScheduler) isLevel0Deep(stats *Stats) bool {
	return stats.overlapDepth >= s.db.config.Sizes.SublevelCount+maxPacedSublevelExcess
}

// resumeCompactions compacts level 0 if it is deep and Pebble picks no compaction. Pebble excludes the keys
// of a failed one for up to 5 minutes, except from manual compactions, and has no timer that picks again.
func (s *compactionScheduler) resumeCompactions() {
	if stats := s.db.RefreshStats(); stats.IsCompacting || !s.isLevel0Deep(&stats) {
		return
	}
	ctx, cancel := context.WithCancel(s.db.background)
	var watcher sync.WaitGroup
	watcher.Go(func() { // Compact would go on to rewrite every lower level.
		for wait.Sleep(ctx, resumptionPollInterval) {
			if stats := s.db.RefreshStats(); !s.isLevel0Deep(&stats) {
				cancel()
			}
		}
	})
	startTime := time.Now()
	err := s.db.tree.Compact(ctx, nil, ownKeys.End, true) // Pebble reports the error to the event listener too.
	cancel()
	watcher.Wait()
	if err != nil && !errors.Is(err, context.Canceled) {
		wait.Sleep(s.db.background, max(compactionRetryDelay, resumptionBackoffFactor*time.Since(startTime)))
	}
}

// compactionGrant implements pebble.CompactionGrantHandle for one compaction.
type compactionGrant struct {
	scheduler  *compactionScheduler
	pacedBytes uint64
}

// Started runs on the compaction's own goroutine.
func (g *compactionGrant) Started() {
	if !g.scheduler.isBehind() {
		processors.LowerPriority()
	}
}

func (*compactionGrant) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats runs without Pebble's mutex.
func (g *compactionGrant) CumulativeStats(stats pebble.CompactionGrantHandleStats) {
	for s := g.scheduler; g.pacedBytes+compactionStepBytes <= stats.CumWriteBytes; g.pacedBytes += compactionStepBytes {
		if !s.isBehind() {
			_ = s.limiter.WaitN(s.db.background, compactionStepBytes) // it fails only during Close
		}
	}
}

func (g *compactionGrant) Done() {
	g.scheduler.releaseSlot()
	sendSignal(g.scheduler.needsGrant)
}
