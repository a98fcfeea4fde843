package hotkey

import (
	"bytes"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxUngroupedCalls is the member count above which a lane uses groups, which
	// cost less per call and have a bounded queue.
	maxUngroupedCalls = 1024
	// A lane uses groups for one period after two failures within one period. The
	// period is commitsPerPeriod times a commit's duration, within these bounds.
	commitsPerPeriod  = 20
	minGroupingPeriod = 250 * time.Millisecond
	maxGroupingPeriod = 5 * time.Second
)

// Pipelines holds the Pipeline of each lane that has calls. The zero value is ready to use.
type Pipelines struct {
	mutex  sync.Mutex
	byLane map[uint64]*Pipeline
}

// Join returns a lane's Pipeline and whether it had members. The caller must call Leave.
func (p *Pipelines) Join(laneID uint64) (pipeline *Pipeline, wasBusy bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byLane == nil {
		p.byLane = map[uint64]*Pipeline{}
	}
	if pipeline, wasBusy = p.byLane[laneID]; !wasBusy {
		pipeline = &Pipeline{writes: map[uint64]Write{}}
		p.byLane[laneID] = pipeline
	}
	if pipeline.memberCount++; pipeline.memberCount > maxUngroupedCalls {
		pipeline.RequireGroups(minGroupingPeriod)
	}
	return pipeline, wasBusy
}

// Leave reverses Join.
func (p *Pipelines) Leave(laneID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pipeline := p.byLane[laneID]
	if pipeline.memberCount--; pipeline.memberCount == 0 {
		delete(p.byLane, laneID)
	}
}

// Pipeline holds the recent writes of one lane, so that an attempt can build on
// commits in flight instead of waiting for them. The store validates each such
// read as a kv.Dependency, so a missing or failed write costs only a conflict.
//
// An attempt calls BeginRead and reads the store. It then holds the Pipeline's
// lock while it calls EndRead and FindWrite, evaluates, and calls StartCommit.
type Pipeline struct {
	memberCount  int // Guarded by Pipelines.mutex.
	groupedUntil atomic.Pointer[time.Time]
	// epoch advances when a commit fails, which aborts the commits that depend on it.
	epoch atomic.Uint64
	// generation advances when no read of the previous one is in progress.
	// readerCounts is indexed by its parity.
	generation   atomic.Uint64
	readerCounts [2]atomic.Int32

	sync.Mutex
	// writes holds the last write of each key in commits, by key hash.
	writes map[uint64]Write
	// commits belong to the current epoch, and are in the order of their start.
	commits         []*Commit
	lastFailureTime time.Time
}

// Read records when an attempt began to read.
type Read struct{ epoch, generation uint64 }

// Write is a Commit's write of one key. Value is nil if the key has no value afterwards.
type Write struct {
	key, Value []byte
	Commit     *Commit
}

// Commit is a store transaction of a Pipeline.
type Commit struct {
	Pending   kv.PendingCommit
	epoch     uint64
	keyHashes []uint64
	hasValues bool
	finished  chan struct{}
	startTime time.Time
	// Both are inFlight until the outcome is known. A failure has version 0.
	version, finishGeneration atomic.Uint64
}

const inFlight = math.MaxInt64

// BeginRead keeps every write that commits from now on until EndRead.
func (p *Pipeline) BeginRead() Read {
	read := Read{p.epoch.Load(), p.generation.Load()}
	p.readerCounts[read.generation%2].Add(1)
	return read
}

// EndRead reverses BeginRead. It returns false if a commit has failed since. The
// attempt should then read again: it probably lacks the write that caused the
// failure, and would abort its own successors in turn.
func (p *Pipeline) EndRead(read Read) (isCurrent bool) {
	p.readerCounts[read.generation%2].Add(-1)
	return read.epoch == p.epoch.Load()
}

// RequireGroups makes NeedsGroups true for at least duration.
func (p *Pipeline) RequireGroups(duration time.Duration) {
	until := time.Now().Add(duration)
	if current := p.groupedUntil.Load(); current == nil || current.Before(until) {
		p.groupedUntil.Store(&until)
	}
}

// NeedsGroups reports whether a call should wait for a group instead of starting at once.
func (p *Pipeline) NeedsGroups() bool {
	until := p.groupedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// FindWrite returns the last write of key, if a read at readVersion misses it.
// The caller must hold the lock.
func (p *Pipeline) FindWrite(key []byte, readVersion kv.Version) (Write, bool) {
	write, isFound := p.writes[xxh3.Hash(key)]
	return write, isFound && bytes.Equal(write.key, key) && kv.Version(write.Commit.version.Load()) > readVersion
}

// StartCommit starts request, whose conflicting mutations must be sets and clears
// of single keys. The caller must hold the lock, and call FinishCommit without it.
func (p *Pipeline) StartCommit(store kv.Pipeliner, request *kv.CommitRequest, dependencies []kv.Dependency) (*Commit, error) {
	var previous kv.PendingCommit
	if len(p.commits) > 0 {
		previous = p.commits[len(p.commits)-1].Pending
	}
	pending, err := store.StartCommit(request, previous, dependencies)
	if err != nil {
		return nil, err
	}
	commit := &Commit{Pending: pending, epoch: p.epoch.Load(), startTime: time.Now(), keyHashes: make([]uint64, 0, len(request.ReadKeys)), finished: make(chan struct{})}
	commit.version.Store(inFlight)
	commit.finishGeneration.Store(inFlight)
	for _, key := range request.WriteKeys {
		p.addWrite(Write{key, nil, commit})
	}
	for i := range request.Mutations {
		if mutation := &request.Mutations[i]; !mutation.SkipConflict {
			p.addWrite(Write{mutation.Key, mutation.Value, commit})
			commit.hasValues = true
		}
	}
	p.commits = append(p.commits, commit)
	p.dropOldCommits()
	return commit, nil
}

func (p *Pipeline) addWrite(write Write) {
	keyHash := xxh3.Hash(write.key)
	p.writes[keyHash], write.Commit.keyHashes = write, append(write.Commit.keyHashes, keyHash)
}

// dropOldCommits drops the commits that finished before every read in progress
// began. The last commit must be in flight.
func (p *Pipeline) dropOldCommits() {
	if p.readerCounts[(p.generation.Load()+1)%2].Load() == 0 {
		p.generation.Add(1)
	}
	for oldest := p.commits[0]; oldest.finishGeneration.Load()+2 <= p.generation.Load(); oldest = p.commits[0] {
		for _, keyHash := range oldest.keyHashes {
			if p.writes[keyHash].Commit == oldest {
				delete(p.writes, keyHash)
			}
		}
		p.commits[0], p.commits = nil, p.commits[1:]
	}
}

// FinishCommit waits for commit and returns its outcome.
func (p *Pipeline) FinishCommit(ctx context.Context, commit *Commit) error {
	stamp, err := commit.Pending.Wait(ctx)
	if err != nil && commit.hasValues { // Without values, no commit depends on it.
		p.endEpoch(commit)
	}
	commit.version.Store(uint64(stamp.Version()))
	commit.finishGeneration.Store(p.generation.Load())
	close(commit.finished)
	return err
}

// endEpoch drops every write, unless an earlier failure has ended the epoch of failed.
func (p *Pipeline) endEpoch(failed *Commit) {
	p.Lock()
	defer p.Unlock()
	if !p.epoch.CompareAndSwap(failed.epoch, failed.epoch+1) {
		return
	}
	if period := min(max(commitsPerPeriod*time.Since(failed.startTime), minGroupingPeriod), maxGroupingPeriod); time.Since(p.lastFailureTime) < period {
		p.RequireGroups(period)
	}
	clear(p.writes)
	p.commits, p.lastFailureTime = nil, time.Now()
}

// AwaitOutcome returns when FinishCommit has the outcome of c, or ctx ends.
func (c *Commit) AwaitOutcome(ctx context.Context) {
	select {
	case <-c.finished:
	case <-ctx.Done():
	}
}
