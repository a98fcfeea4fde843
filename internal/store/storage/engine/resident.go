package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// concurrentLoadCount files are read at once after Open.
	concurrentLoadCount = 8
	// The block cache keeps at least 1 / minCacheDivisor of Sizes.ResidentBytes.
	minCacheDivisor = 8
	levelCount      = 7
)

// residentTables keeps a view of Pebble's tables current, and their metadata in memory within Sizes.
type residentTables struct {
	db *DB
	// view is nil once the resident reads are disabled. Outside its stale spans, it has every snapshot's rows.
	view atomic.Pointer[tableView]
	// hasWrongResult makes the release of a file delete its summary.
	hasWrongResult atomic.Bool
	// refreshLock is a semaphore that guards files and the replacement of view.
	refreshLock chan struct{}
	// files holds those of view, by number.
	files map[uint64]*residentFile

	// Each of these wakes one goroutine.
	needsRefresh, hasNewView, hasRequest chan struct{}

	cache                        blockCache
	metadataBytes, openFileCount atomic.Int64

	mu sync.Mutex
	// requests holds the files of which a read has missed a part.
	requests []*residentFile
}

func newResidentTables(db *DB) *residentTables {
	sizes := &db.config.Sizes
	return &residentTables{
		db: db, refreshLock: make(chan struct{}, 1),
		needsRefresh: make(chan struct{}, 1), hasNewView: make(chan struct{}, 1), hasRequest: make(chan struct{}, 1),
		cache: blockCache{recentMisses: make([]atomic.Uint32, 1+sizes.ResidentBytes/int64(sizes.BlockBytes)/2)},
	}
}

// sendSignal does not block.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// startLoading installs the first view. It loads no file itself, so that Open takes no time for each.
// It returns the highest sequence number in the tables.
func (r *residentTables) startLoading() pebble.SeqNum {
	view := r.buildView(r.db.listTables())
	r.view.Store(view)
	r.removeOrphanedSummaries()
	sendSignal(r.hasNewView)
	r.db.startWorker(r.hasNewView, r.loadMissingFiles)
	r.db.startWorker(r.hasRequest, r.serveRequests)
	r.db.startWorker(r.needsRefresh, func() {
		startTime := time.Now()
		r.refreshView()
		wait.Sleep(r.db.background, min(4*time.Since(startTime), time.Second))
	})
	return view.maxSequence
}

// acquireView returns a reference to the current view, or nil. It does not block.
func (r *residentTables) acquireView() *tableView {
	for {
		if view := r.view.Load(); view == nil || view.references.tryRetain() {
			return view
		}
	}
}

// releaseView does not block.
func (r *residentTables) releaseView(view *tableView) {
	if view.references.Add(-1) > 0 {
		return
	}
	r.db.workers.Go(func() {
		for _, file := range view.files {
			file.releaseReference()
		}
	})
}

// DisableResidentReads follows a wrong result. It makes all reads use Pebble until the database
// is closed, and deletes the files of the loaded summaries, which would repeat the fault after that.
func (db *DB) DisableResidentReads() {
	db.resident.hasWrongResult.Store(true)
	db.resident.removeView()
}

func (r *residentTables) removeView() {
	if view := r.view.Swap(nil); view != nil {
		r.releaseView(view)
	}
}

// refreshView lists Pebble's tables again. Reads use the previous view until the new files are loaded.
func (r *residentTables) refreshView() {
	r.refreshLock <- struct{}{}
	defer func() { <-r.refreshLock }()
	previous := r.acquireView()
	if previous == nil {
		return
	}
	defer r.releaseView(previous)
	previousFiles := r.files
	next := r.buildView(r.db.listTables())
	for table := range next.iterateFiles() {
		if previousFiles[table.file.number] == nil {
			r.loadFile(table)
		}
	}
	for _, file := range previous.files {
		file.isDeleted.Store(r.files[file.number] == nil)
	}
	if r.view.CompareAndSwap(previous, next) {
		r.releaseView(previous)
	} else {
		r.releaseView(next)
	}
	sendSignal(r.hasNewView)
}

// invalidateSpan follows a change of only span. It leaves the refresh, whose
// time grows with the count of tables, to the background: a refill makes many small changes.
func (r *residentTables) invalidateSpan(span kv.Range) {
	r.refreshLock <- struct{}{} // a refresh in progress may have listed the tables before the change
	defer func() { <-r.refreshLock }()
	if view := r.view.Load(); view != nil {
		view.stale.addSpan(span)
		sendSignal(r.needsRefresh)
	}
}

// buildView replaces r.files, to which the caller must hold references.
func (r *residentTables) buildView(levels [][]pebble.SSTableInfo) *tableView {
	previousFiles := r.files
	r.files = make(map[uint64]*residentFile, len(previousFiles))
	return newTableView(levels, func(number uint64) (file *residentFile, isFirstUse bool) {
		if file := r.files[number]; file != nil {
			return file, false
		}
		file = previousFiles[number]
		if file == nil {
			file = &residentFile{owner: r, number: number, blocks: fileBlocks{byIndex: map[int]*cachedBlock{}}}
		}
		file.references.Add(1)
		r.files[number] = file
		return file, true
	})
}

func (r *residentTables) countNonresidentFiles() (count int64) {
	if view := r.view.Load(); view != nil {
		for _, file := range view.files {
			if file.metadata.Load() == nil {
				count++
			}
		}
	}
	return count
}

// getCacheCapacity falls twice as fast as the metadata grows. With much more data than
// memory, the operating system's cache of compressed blocks makes better use of that memory.
func (r *residentTables) getCacheCapacity() int64 {
	totalBytes := r.db.config.Sizes.ResidentBytes
	return max(totalBytes-2*r.metadataBytes.Load(), totalBytes/minCacheDivisor)
}

// hasRoom reports whether the budgets allow more metadata of level. The last load may exceed them. Every
// read passes through the upper levels, so the bottom level leaves them a quarter, the next a 16th, and so on.
// They have few files, so their shares of the descriptors are a quarter of those.
func (r *residentTables) hasRoom(level int) bool {
	sizes := &r.db.config.Sizes
	isWithin := func(used, limit int64, depth int) bool { return used < limit-limit>>(2*depth) }
	return isWithin(r.metadataBytes.Load(), sizes.ResidentBytes-sizes.ResidentBytes/minCacheDivisor, levelCount-level) &&
		isWithin(r.openFileCount.Load(), sizes.ResidentFileCount, levelCount-level+1)
}

// loadFile requires a reference to the file of table, which has no metadata. After an error
// the reads of its keys use Pebble, which reports the damage if there is any.
func (r *residentTables) loadFile(table *viewTable) {
	if !r.hasRoom(table.level) || r.db.background.Err() != nil {
		return
	}
	file, bucketedKeys := table.file, kv.PrefixRange([]byte{kv.BucketedClass})
	isBucketed := bucketedKeys.Contains(table.keys.Begin) && bytes.Compare(table.keys.End, bucketedKeys.End) <= 0
	err := file.loadMetadata(!isBucketed)
	if err != nil && !isMissingFile(err) && !file.hasFailed { // a compaction may have deleted it
		r.db.config.Logger.Warn("the metadata of a table is unreadable", "path", file.getPath(), "error", err.Error())
	}
	file.hasFailed = err != nil
}

// loadMissingFiles loads the files that existed at Open, did not fit in the budgets, or were unreadable.
func (r *residentTables) loadMissingFiles() {
	view := r.view.Load() // a reference would keep deleted files open for long
	if view == nil {
		return
	}
	var group errgroup.Group
	group.SetLimit(concurrentLoadCount)
	for table := range view.iterateFiles() {
		if table.file.metadata.Load() == nil && r.hasRoom(table.level) && table.file.references.tryRetain() {
			group.Go(func() error {
				defer table.file.releaseReference()
				r.loadFile(table)
				return nil
			})
		}
	}
	_ = group.Wait() // no goroutine fails
}

// requestPart sets isNeeded, a field of file, and has that part loaded.
// file must have its metadata. It does not block.
func (r *residentTables) requestPart(file *residentFile, isNeeded *atomic.Bool) {
	if isNeeded.Load() || !r.hasRoom(levelCount-2) || isNeeded.Swap(true) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests = append(r.requests, file)
	sendSignal(r.hasRequest)
}

// takeRequest returns the smallest requested file, whose part saves the most reads for its cost, or nil.
func (r *residentTables) takeRequest() *residentFile {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.requests) == 0 {
		return nil
	}
	const maxCandidateCount = 256 // bounds the time for which the event loop waits for r.mu
	candidates := r.requests[max(0, len(r.requests)-maxCandidateCount):]
	smallest := slices.MinFunc(candidates, func(a, b *residentFile) int {
		return cmp.Compare(len(a.metadata.Load().offsets), len(b.metadata.Load().offsets))
	})
	index := len(r.requests) - len(candidates) + slices.Index(candidates, smallest)
	r.requests = slices.Delete(r.requests, index, index+1)
	return smallest
}

// serveRequests takes at most half a core. A part that is unreadable stays absent, which costs only speed.
func (r *residentTables) serveRequests() {
	for file := r.takeRequest(); file != nil; file = r.takeRequest() {
		if !file.references.tryRetain() {
			continue
		}
		startTime := time.Now()
		if r.hasRoom(levelCount - 2) {
			file.loadRequestedParts()
		} else { // a later read repeats the request
			file.needsKeyFilter.Store(false)
			file.needsSummary.Store(false)
		}
		file.releaseReference()
		if !wait.Sleep(r.db.background, time.Since(startTime)) {
			return
		}
	}
}

func (f *residentFile) loadRequestedParts() {
	if f.needsKeyFilter.Load() && f.keyFilter.Load() == nil {
		_ = f.loadKeyFilter(f.metadata.Load())
	}
	if f.needsSummary.Load() && f.summary.Load() == nil {
		_ = f.buildSummary()
	}
}
