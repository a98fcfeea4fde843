package stream

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// One item's records are in one shard, whose pages a consumer can only request one after
// another. So its rate is a page per call, and the store's read is much of a call. This
// file reads the next pages' rows while the consumer receives the current one.

const (
	readAheadWorkerCount = 8
	// maxReadAheadCount bounds the memory, at about twice maxPageBytes each.
	maxReadAheadCount = 32
	// One read covers up to pagesPerRead pages, so it may take longer than a call.
	pagesPerRead = 4
	// readAheadLifetime is how long rows wait for their consumer.
	readAheadLifetime = time.Second
)

// pageID identifies the rows of a full page, which are the same at every version.
type pageID struct {
	streamID   uint32
	shardStart uint16
	begin      Position
	limit      int
}

func (c *cursor) getPageID(limit int) pageID { return pageID{c.StreamID, c.ShardStart, c.Next, limit} }

// expectedPage is a page that a consumer of this node is likely to request next.
type expectedPage struct {
	expiry time.Time
	rowBuffer
}

// rowBuffer is the consecutive rows of a log from a page's first on. One call uses it at a time.
type rowBuffer struct {
	rows []kv.Row
	// pending, unless it is nil, reads the rows after those.
	pending *pendingRead
}

type pendingRead struct {
	// Once done is closed, rows is read-only.
	done chan struct{}
	rows []kv.Row
}

// getPageRows returns up to limit rows, or nil. It waits only if the pending read has some of them.
func (b *rowBuffer) getPageRows(ctx context.Context, limit int) []kv.Row {
	if b.pending != nil && len(b.rows) < limit {
		select {
		case <-b.pending.done:
		case <-ctx.Done():
			b.pending = nil // The call may still read this page itself, and the next must not repeat it.
		}
	}
	if b.pending != nil {
		select {
		case <-b.pending.done:
			b.rows, b.pending = slices.Concat(b.rows, b.pending.rows), nil
		default:
		}
	}
	if len(b.rows) == 0 {
		return nil
	}
	return b.rows[:min(len(b.rows), limit)]
}

func (b *rowBuffer) needsRead(limit int) bool {
	return b.pending == nil && len(b.rows) < pagesPerRead*limit && sumValueBytes(b.rows) < maxPageBytes
}

type readAhead struct {
	// tasks is unbuffered, so a page is read ahead only if a worker is free.
	tasks chan func(context.Context)
	mutex sync.Mutex
	pages map[pageID]*expectedPage
}

// Run reads ahead until ctx ends. GetRecords is correct without it.
func (r *Reader) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range readAheadWorkerCount {
		workers.Go(func() {
			for {
				select {
				case task := <-r.readAhead.tasks:
					task(ctx)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

// takeBuffer returns what was read ahead from a page on. wasExpected is true if this node served the page before it.
func (a *readAhead) takeBuffer(id pageID) (buffer rowBuffer, wasExpected bool) {
	a.mutex.Lock()
	page := a.pages[id]
	delete(a.pages, id)
	a.mutex.Unlock()
	if page == nil || time.Now().After(page.expiry) {
		return rowBuffer{}, false
	}
	return page.rowBuffer, true
}

// expectPage notes that id may be requested next. Unless readRows is nil, it extends buffer with that.
func (a *readAhead) expectPage(id pageID, buffer rowBuffer, readRows func(context.Context) ([]kv.Row, error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(a.pages, func(_ pageID, page *expectedPage) bool { return now.After(page.expiry) })
	if len(a.pages) >= maxReadAheadCount {
		return
	}
	page := &expectedPage{now.Add(readAheadLifetime), buffer}
	a.pages[id] = page
	if readRows == nil {
		return
	}
	read := &pendingRead{done: make(chan struct{})}
	task := func(ctx context.Context) {
		defer close(read.done)
		ctx, cancel := context.WithDeadline(ctx, page.expiry)
		defer cancel()
		if rows, err := readRows(ctx); err == nil { // Otherwise the call reads them, and reports its own error.
			read.rows = rows
		}
	}
	select {
	case a.tasks <- task:
		page.pending = read
	default:
	}
}
