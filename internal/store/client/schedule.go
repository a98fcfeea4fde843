package client

import (
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// A batch costs three syncs and a dozen messages. So batches are two ticks apart,
	// unless one tick is minLongTick or more.
	minLongTick = 4 * time.Millisecond
	// A batch waits for a verdict while batchWindow others have none.
	batchWindow = 2
)

// batchScheduler decides when the batch that gathers small transactions starts.
type batchScheduler struct {
	// starter starts the open batch.
	starter *eventloop.Job

	mu   sync.Mutex
	open *batch
	// open starts at dueTime, but waits for a full window until verdictDeadline. The zero time means at once.
	dueTime, verdictDeadline time.Time
	// activeCount counts the started batches, other than bulk ones, that have not ended.
	activeCount int
	// previousSize is the transaction count of the last batch, which predicts the next.
	previousSize int
	// lastBySeries holds the batch of the latest unfinished transaction of each reservation series.
	lastBySeries map[uint64]*batch
}

func (c *Client) openBatchLocked() {
	q, chosen := &c.commits, c.getIntervals()
	q.open = c.newBatch(q.previousSize * 3 / 2)
	q.dueTime = c.findBatchTime(max(chosen.tick, time.Duration(c.ticker.current.Load())))
	q.verdictDeadline = c.findBatchTime(chosen.replyTimeout)
	q.scheduleStarterLocked()
}

// findBatchTime returns the zero time for a tick of 0.
func (c *Client) findBatchTime(tick time.Duration) time.Time {
	if tick == 0 {
		return time.Time{}
	}
	period, phase := tick, time.Duration(0)
	if tick < minLongTick { // The reads of so short a tick return in its first half.
		period, phase = 2*tick, tick/2
	}
	return c.versions.clock.findNextMultiple(time.Now().Add(-phase), period).Add(phase)
}

func (s *batchScheduler) scheduleStarterLocked() {
	startTime := s.dueTime
	if s.activeCount >= batchWindow && s.verdictDeadline.After(startTime) {
		startTime = s.verdictDeadline
	}
	if startTime.IsZero() {
		s.starter.StopTimer()
		s.starter.Schedule()
	} else {
		s.starter.ScheduleAt(startTime)
	}
}

func (c *Client) startOpenBatch() {
	c.commits.mu.Lock()
	defer c.commits.mu.Unlock()
	if c.commits.open != nil {
		c.startOpenBatchLocked()
	}
}

func (c *Client) startOpenBatchLocked() {
	q := &c.commits
	q.previousSize = len(q.open.transactions)
	if c.startBatch(q.open) {
		q.activeCount++
	}
	q.open = nil
}

// finishBatch follows each batch that activeCount counts.
func (s *batchScheduler) finishBatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.activeCount--
	if s.open != nil && s.activeCount == batchWindow-1 {
		s.scheduleStarterLocked()
	}
}
