package stream

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// One item's records are in one shard, whose pages a consumer can only request one after
// another. So its rate is a page per call, and the store's read is much of a call. This
// file reads the next page's rows while the consumer receives the current one.

const (
	readAheadWorkerCount = 8
	// maxReadAheadCount bounds the memory, at about maxPageBytes each.
	maxReadAheadCount = 32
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
	// done is nil if the page is not being read. Once it is closed, rows is read-only.
	done chan struct{}
	rows []kv.Row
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

// takeRows returns the rows that were read ahead for a page, or nil. wasExpected is true
// if this node served the page before it.
func (a *readAhead) takeRows(ctx context.Context, id pageID) (rows []kv.Row, wasExpected bool) {
	a.mutex.Lock()
	page := a.pages[id]
	delete(a.pages, id)
	a.mutex.Unlock()
	if page == nil || time.Now().After(page.expiry) {
		return nil, false
	}
	if page.done == nil {
		return nil, true
	}
	select {
	case <-page.done:
		return page.rows, true
	case <-ctx.Done():
		return nil, true
	}
}

// expectPage notes that id may be requested next. Unless readRows is nil, it reads that page.
func (a *readAhead) expectPage(id pageID, readRows func(context.Context) ([]kv.Row, error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(a.pages, func(_ pageID, page *expectedPage) bool { return now.After(page.expiry) })
	if len(a.pages) >= maxReadAheadCount {
		return
	}
	page := &expectedPage{expiry: now.Add(readAheadLifetime)}
	a.pages[id] = page
	if readRows == nil {
		return
	}
	done := make(chan struct{})
	task := func(ctx context.Context) {
		defer close(done)
		ctx, cancel := context.WithDeadline(ctx, page.expiry)
		defer cancel()
		if rows, err := readRows(ctx); err == nil { // Otherwise the call reads them, and reports its own error.
			page.rows = rows
		}
	}
	select {
	case a.tasks <- task:
		page.done = done
	default:
	}
}
