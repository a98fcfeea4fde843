package storage

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
)

const (
	pageRetryInterval = 25 * time.Millisecond
	// maxFilePartBytes bounds the time for which a part of a shipped file occupies an event loop.
	maxFilePartBytes = 2 << 20
	// A node writes copies at up to maxCopyBytesPerSecond. Bulk loads leave files of 1 MiB, each of which needs a
	// sync, so maxConcurrentCopyWrites overlap unless a commit log shares the disk. After a write its slot stays
	// occupied for 1 / diskPauseDivisor of the time that the write took.
	maxCopyBytesPerSecond   = 512 << 20
	maxConcurrentCopyWrites = 4
	diskPauseDivisor        = 3
)

// transfer fetches and stores one page, on its own goroutine. It implements engine.Transfer.
type transfer struct {
	ctx context.Context
	*page
	role     *Storage
	database *engine.DB
	// Only the slots and the copiedPageCount of copier may be used.
	copier  *copier
	request copyRequest
}

// copyPage sets the results of the page.
func (t *transfer) copyPage() {
	t.fetchAndStore()
	isInvalid := errors.Is(t.fetchError, engine.ErrInvalidCopy)
	if isInvalid {
		t.role.config.Logger.Error("a copy has failed its verification and is discarded; check the disk of its source",
			"source", t.source.Name, "error", t.fetchError)
	}
	// The source reads rows with their checksums, so it finds its damage, and ends the page before it.
	isChanged := rpc.GetStatus(t.fetchError) == rpc.StatusRejected
	if t.request.Form == formShipment && (isInvalid || isChanged) {
		t.request.Form, t.request.Version = formRows, t.getVersion()
		t.fetchAndStore()
	}
	if t.fetchError != nil {
		t.role.metrics.failedPages.Inc()
		wait.Sleep(t.ctx, pageRetryInterval)
	}
}

func (t *transfer) fetchAndStore() {
	var payload []byte
	t.copied.Begin = t.request.Span.Begin
	payload, t.copied.End, t.fetchError = t.role.fetchCopy(t.ctx, t.source, t.request)
	if t.fetchError != nil {
		return
	}
	if t.request.Form == formChanges {
		t.role.metrics.replayedBytes.Add(float64(len(payload)))
		t.delta, t.fetchError = decodeMutations(payload)
		return
	}
	if t.source.ID != t.role.config.ID {
		t.role.metrics.copiedBytes.Add(float64(len(payload)))
	}
	store := t.database.IngestCopy
	if t.rebuild != nil {
		store = t.rebuild.staged.AddFile
	}
	if err := store(t.copied, payload, t); errors.Is(err, engine.ErrInvalidCopy) {
		t.fetchError = err
	} else if t.fetchError == nil {
		t.ingestError = err
	}
}

// getVersion returns a version that the sources still have. The parts of a page may differ in
// version, because repeating the later mutations that a part includes changes nothing.
func (t *transfer) getVersion() kv.Version {
	return max(t.request.Version, t.role.getProgress().AppliedVersion)
}

// FetchOverlay implements engine.Transfer.
func (t *transfer) FetchOverlay(span kv.Range, tableNumbers []uint64) ([]byte, error) {
	return t.fetchPart(copyRequest{
		Form: formOverlay, Version: t.getVersion(), Span: span,
		ByteLimit: t.request.ByteLimit, TableNumbers: tableNumbers,
	})
}

// FetchFilePart implements engine.Transfer.
func (t *transfer) FetchFilePart(file engine.ShippedFile, offset int64) ([]byte, error) {
	byteLimit := min(t.request.ByteLimit, maxFilePartBytes)
	part, err := t.fetchPart(copyRequest{Form: formFilePart, File: &file, Offset: offset, ByteLimit: byteLimit})
	t.role.metrics.shippedBytes.Add(float64(len(part)))
	return part, err
}

func (t *transfer) fetchPart(request copyRequest) (part []byte, err error) {
	request.IsBulk = t.request.IsBulk
	part, t.fetchError = t.role.callCopy(t.ctx, t.source, request)
	t.hasParts = true
	if t.fetchError == nil {
		t.role.metrics.copiedBytes.Add(float64(len(part)))
		t.copier.copiedPageCount.Add(1)
	}
	return part, t.fetchError
}

// RunWrite implements engine.Transfer.
func (t *transfer) RunWrite(byteCount int, write func() error) error {
	slots, metrics := t.copier.writeSlots, t.role.metrics
	waitStartTime := time.Now()
	if err := t.acquireSlot(slots); err != nil {
		return err
	}
	metrics.observeCopyStage(stageWriteWait, waitStartTime)
	startTime := time.Now()
	err := write()
	metrics.observeCopyStage(stageWrite, startTime)
	duration := time.Since(startTime)
	pause := max(duration/diskPauseDivisor, getTransferTime(byteCount, maxCopyBytesPerSecond/cap(slots))-duration)
	time.AfterFunc(pause, func() { <-slots })
	return err
}

// RunIngestion implements engine.Transfer.
func (t *transfer) RunIngestion(ingest func() error) error {
	defer t.role.metrics.observeCopyStage(stageIngest, time.Now())
	if err := t.acquireSlot(t.copier.ingestionSlot); err != nil {
		return err
	}
	defer func() { <-t.copier.ingestionSlot }()
	return ingest()
}

func (t *transfer) acquireSlot(slots chan<- struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-t.ctx.Done():
		t.fetchError = t.ctx.Err()
		return t.fetchError
	}
}

func getTransferTime(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
