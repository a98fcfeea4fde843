package follower

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	// pollInterval is the time between the requests for the latest position. It is half of the usual lag.
	pollInterval time.Duration = 50 * time.Millisecond
	// defaultTargetPageBytes is about two thirds of a full page of small records.
	defaultTargetPageBytes float64 = 1.75 * (1 << 20)
	// A call may start up to windowFactor times the concurrency limit ahead of the oldest unsent page.
	// The slowest call in a hundred takes about three times the mean.
	windowFactor int = 4
	// A sink that pays for each batch gets all ready pages at once, up to the bytes of maxBatchPages full ones.
	maxBatchPages float64 = 36
	// The concurrency limit does not rise while maxReadyPageCount pages wait for the sink. Reading
	// far ahead of a slow sink only takes memory, and delays the sink's own calls.
	maxReadyPageCount int = 8
	// Fewer pages than maxReadAheadCount would leave a busy sink idle while a later page stalls.
	maxReadAheadCount int = 144
	// minSpan versions take about half a millisecond. No interval is divided before the first full page.
	minSpan float64 = 500
	maxSpan float64 = 1 << 50
)

// interval is the positions (from, until].
type interval struct {
	from  stream.FeedCursor
	until stream.Position
	// cancel is nil until the interval's call starts.
	cancel    context.CancelFunc
	startTime time.Time
	// result is nil until that call has ended.
	result *attemptResult
}

// completion is the end of a call. Its interval is nil for a poll.
type completion struct {
	interval *interval
	attemptResult
}

// scheduler divides the commit order into intervals of about one page. One goroutine runs it.
type scheduler struct {
	nodes       *Client
	tasks       *sync.WaitGroup
	limit       concurrencyLimit
	completions chan completion

	// Invariant: the first interval starts at sent, each other where the page of its predecessor
	// ends, and the next to be planned at planned. listReadyPages checks that.
	intervals     []*interval
	sent, planned stream.FeedCursor
	// until is nil for a feed without an end.
	until *stream.Position
	// polled is the last result of a poll, which started at pollTime.
	polled    stream.Position
	pollTime  time.Time
	isPolling bool
	// pollFrom is the cursor of the last poll's request.
	pollFrom stream.FeedCursor

	// byteSum and versionSum are decaying sums over the recent pages.
	byteSum, versionSum float64
}

func newScheduler(nodes *Client, tasks *sync.WaitGroup, parallelism int, first *page) *scheduler {
	return &scheduler{
		nodes: nodes, tasks: tasks, limit: newConcurrencyLimit(parallelism), completions: make(chan completion),
		sent: first.cursor, planned: first.cursor, polled: first.latest, pollTime: time.Now(),
		byteSum: nodes.targetPageBytes, versionSum: maxSpan,
	}
}

// sendPages sends the feed's pages in order. It reports an interval's error after all pages before that interval.
func (s *scheduler) sendPages(ctx context.Context, pages chan<- []*page) error {
	for {
		s.extendPlan()
		s.correctCursors()
		s.startCalls(ctx)
		isPlanComplete := s.until != nil && hasReached(s.planned, *s.until)
		if isPlanComplete && len(s.intervals) == 0 {
			return nil
		}
		if !isPlanComplete && !s.isPolling && len(s.intervals) < s.getWindow() {
			s.startPoll(ctx)
		}
		ready, err := s.listReadyPages()
		if err != nil {
			return err
		}
		output := pages
		if len(ready) == 0 {
			output = nil
		}
		select {
		case output <- ready:
			s.sent, s.intervals = ready[len(ready)-1].cursor, slices.Delete(s.intervals, 0, len(ready))
		case done := <-s.completions:
			if done.interval != nil {
				s.completeInterval(done)
			} else if err := s.completePoll(done); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// listReadyPages returns the pages that continue the feed, up to one batch, or the error that precedes them.
func (s *scheduler) listReadyPages() (ready []*page, err error) {
	cursor, byteCount, maxBatchBytes := s.sent, 0, int(maxBatchPages*s.nodes.targetPageBytes)
	for _, next := range s.intervals {
		if next.result == nil || byteCount >= maxBatchBytes || (next.result.err != nil && len(ready) > 0) {
			break
		}
		if next.result.err != nil {
			return nil, next.result.err
		}
		if next.from != cursor {
			return nil, RefusalErrorf("internal error: the page from %s does not continue the feed at %s",
				next.from, cursor)
		}
		ready, cursor = append(ready, next.result.page), next.result.page.cursor
		byteCount += next.result.page.body.Len()
	}
	return ready, nil
}

func hasReached(cursor stream.FeedCursor, position stream.Position) bool {
	return !cursor.IsPartial && cursor.Position.Compare(position) >= 0
}

func (s *scheduler) getCursorAt(position stream.Position) stream.FeedCursor {
	cursor := s.sent
	cursor.Position, cursor.IsPartial = position, false
	return cursor
}

func (s *scheduler) extendPlan() {
	end := s.polled
	if s.until != nil && s.until.Compare(end) < 0 {
		end = *s.until
	}
	if hasReached(s.planned, end) {
		return
	}
	if count := len(s.intervals); count > 0 && s.intervals[count-1].cancel == nil {
		s.intervals[count-1].until = end
	} else {
		s.intervals = append(s.intervals, &interval{from: s.planned, until: end})
	}
	s.planned = s.getCursorAt(end)
}

// correctCursors repeats each interval whose planned cursor differs from the one that the server
// has issued for its position. That follows a restart of the store, and the server refuses the planned one.
func (s *scheduler) correctCursors() {
	cursor := s.sent
	for index, next := range s.intervals {
		if next.from != cursor && next.from.Position == cursor.Position && next.from.IsPartial == cursor.IsPartial {
			if next.cancel != nil {
				next.cancel()
			}
			s.intervals[index] = &interval{from: cursor, until: next.until}
			return
		}
		if next.result == nil || next.result.err != nil {
			return
		}
		cursor = next.result.page.cursor
	}
}

// startCalls starts the earliest waiting intervals, after dividing those that are likely to exceed a page.
func (s *scheduler) startCalls(ctx context.Context) {
	runningCount, window := s.countRunningCalls(), s.getWindow()
	for index := 0; index < min(len(s.intervals), window) && runningCount < s.limit.current; index++ {
		current := s.intervals[index]
		if current.cancel != nil {
			continue
		}
		// Each call seeks in every shard, so the newest interval grows to half a page while other calls run.
		version, span := current.from.Position.GetVersion(), s.estimateSpan()
		if index+1 == len(s.intervals) && runningCount > 0 && float64(current.until.GetVersion()-version) < span/2 {
			break
		}
		runningCount++
		// A rest of under a quarter of a span is not worth a call.
		if float64(current.until.GetVersion()-version) > 1.25*span {
			middle := stream.GetLastPosition(version + kv.Version(span))
			s.intervals = slices.Insert(s.intervals, index+1,
				&interval{from: s.getCursorAt(middle), until: current.until})
			current.until = middle
		}
		s.startCall(ctx, current)
	}
	// A burst after a quiet time puts many intervals before the started ones, whose pages would pile up.
	if maxCount := (windowFactor + 1) * s.limit.maximum; len(s.intervals) > maxCount {
		for _, dropped := range s.intervals[maxCount:] {
			if dropped.cancel != nil {
				dropped.cancel()
			}
		}
		s.planned = s.intervals[maxCount].from
		s.intervals = slices.Delete(s.intervals, maxCount, len(s.intervals))
	}
}

// getWindow returns the number of intervals that may be started. It is smaller while the sink is the limit.
func (s *scheduler) getWindow() int {
	if len(s.intervals) > 0 && s.intervals[0].result == nil {
		return windowFactor * s.limit.maximum
	}
	return min(windowFactor*s.limit.current, s.limit.current+maxReadAheadCount)
}

func (s *scheduler) countRunningCalls() (count int) {
	for _, listed := range s.intervals {
		if listed.cancel != nil && listed.result == nil {
			count++
		}
	}
	return count
}

func (s *scheduler) startCall(ctx context.Context, target *interval) {
	from, until := target.from.String(), target.until.String()
	ctx, target.cancel = context.WithCancel(ctx)
	target.startTime = time.Now()
	s.tasks.Go(func() {
		result, err := s.nodes.fetchPage(ctx, from, until, noLimit)
		s.reportCompletion(ctx, completion{target, attemptResult{page: result, err: err}})
	})
}

func (s *scheduler) startPoll(ctx context.Context) {
	from, delay := s.sent.String(), max(time.Until(s.pollTime.Add(pollInterval)), 0)
	s.isPolling, s.pollTime, s.pollFrom = true, time.Now().Add(delay), s.sent
	s.tasks.Go(func() {
		if wait.Sleep(ctx, delay) {
			result, err := s.nodes.fetchPage(ctx, from, "", 0)
			s.reportCompletion(ctx, completion{nil, attemptResult{page: result, err: err}})
		}
	})
}

// completePoll returns a poll's error only if the feed ends at its cursor, because the message names that position.
// Otherwise a later call repeats the error.
func (s *scheduler) completePoll(done completion) error {
	s.isPolling = false
	if done.err == nil {
		s.polled = done.page.latest
		s.nodes.releasePage(done.page)
	} else if s.pollFrom == s.sent {
		return done.err
	}
	return nil
}

func (s *scheduler) reportCompletion(ctx context.Context, done completion) {
	select {
	case s.completions <- done:
	case <-ctx.Done():
	}
}

// completeInterval stores a result, and puts the rest of its interval, if any, after it.
func (s *scheduler) completeInterval(done completion) {
	done.interval.cancel()
	index := slices.Index(s.intervals, done.interval)
	if index < 0 {
		return // It was dropped.
	}
	s.limit.recordCall(done.interval.startTime, done.err == nil && s.isLimitedByConcurrency(done.page))
	done.interval.result = &done.attemptResult
	if done.err != nil {
		return
	}
	done.page.concurrency, done.page.latency = s.limit.current, time.Since(done.interval.startTime)
	cursor := done.page.cursor
	if !hasReached(cursor, done.interval.until) {
		s.intervals = slices.Insert(s.intervals, index+1, &interval{from: cursor, until: done.interval.until})
	}
	s.recordDensity(done.page, float64(cursor.Position.GetVersion()-done.interval.from.Position.GetVersion()))
}

// isLimitedByConcurrency reports whether all allowed calls run, their pages are large, and the sink takes them.
func (s *scheduler) isLimitedByConcurrency(received *page) bool {
	readyCount := slices.IndexFunc(s.intervals, func(listed *interval) bool { return listed.result == nil })
	return s.countRunningCalls() >= s.limit.current && readyCount < min(s.limit.current, maxReadyPageCount) &&
		float64(received.body.Len()) > s.nodes.targetPageBytes/2
}

// recordDensity adds a page that covers versionCount versions to the estimate.
func (s *scheduler) recordDensity(received *page, versionCount float64) {
	const decay, maxGrowth = 0.875, 4
	targetBytes := s.nodes.targetPageBytes
	// The floor limits the growth of the span after empty pages.
	byteCount := max(float64(received.body.Len()), targetBytes/maxGrowth*min(versionCount/s.estimateSpan(), 1))
	if received.hasMore {
		byteCount = max(byteCount, 1.5*targetBytes)
		if versionCount < s.estimateSpan()/2 {
			s.byteSum, s.versionSum = 0, 0 // The earlier pages were from a quieter time.
		}
	}
	s.byteSum, s.versionSum = decay*s.byteSum+byteCount, decay*s.versionSum+versionCount
}

// estimateSpan returns the number of versions that fill a page of the target size.
func (s *scheduler) estimateSpan() float64 {
	return min(max(s.nodes.targetPageBytes*s.versionSum/s.byteSum, minSpan), maxSpan)
}
