package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/resource"
)

const (
	filesPerTransaction = 200
	// maxPendingBatches is the batches of one file that are decoded and written at one time.
	maxPendingBatches = 8
	// assumedCompressionRatio sizes the table before any file has been read.
	assumedCompressionRatio = 4
)

// queueFiles adds a job for each file.
func (j *job) queueFiles(ctx context.Context) error {
	listing, err := j.listFiles(ctx)
	if err != nil {
		return markOutage(err)
	}
	if j.record.Phase == phaseLoad {
		load.SplitTable(ctx, j.config.Store, j.table, j.estimateSize(listing.Files))
	}
	state := j.claim.State
	files := slices.DeleteFunc(listing.Files, func(file source.File) bool { return file.Name <= state.LastName })
	for {
		queued, firstNumber := files[:min(len(files), filesPerTransaction)], int(state.DoneCount)+1
		files = files[len(queued):]
		if len(queued) > 0 {
			state.DoneCount += int64(len(queued))
			state.LastName = queued[len(queued)-1].Name
		}
		err := j.saveProgress(ctx, state, len(files) == 0, func(transaction *kv.Transaction, stored *Record) error {
			for i := range queued {
				if err := stored.addJob(transaction, firstNumber+i, jobState{File: &queued[i]}); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil || len(files) == 0 {
			return err
		}
	}
}

// listFiles refuses an export of a table that the caller may not read. Otherwise a key
// could read any exported table by importing it under a name of its own.
func (j *job) listFiles(ctx context.Context) (source.Listing, error) {
	location, err := j.openBucket()
	if err != nil {
		return source.Listing{}, err
	}
	listing, err := source.ListFiles(ctx, location, j.record.Request.S3BucketSource.S3KeyPrefix)
	exported, violation := resource.ParseTableARN(listing.ExportedTableARN, "")
	if err != nil || violation != "" || exported.AccountID != j.record.AccountID {
		return listing, err
	}
	for _, pattern := range j.record.ReadableTables {
		if matches, _ := path.Match(pattern, exported.Name); matches {
			return listing, nil
		}
	}
	return listing, &source.Error{
		Code:    codeAccessDenied,
		Message: fmt.Sprintf("The files are an export of table %s, on which the access key lacks the read right", exported.Name),
	}
}

func (j *job) estimateSize(files []source.File) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Size
	}
	if j.record.Options.Compression != source.CompressionNone {
		byteCount *= assumedCompressionRatio
	}
	return byteCount
}

// pendingBatch is a batch whose processing has begun. batch is nil if reading it failed.
type pendingBatch struct {
	batch  *source.Batch
	result chan error
}

// processFile loads or compares the rest of a file. Batches run concurrently but are
// awaited in order, so a checkpoint has no gap before it and the first fault is reported.
func (j *job) processFile(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	pending := make(chan pendingBatch, maxPendingBatches)
	state := j.claim.State
	workers.Go(func() {
		defer close(pending)
		if err := j.startBatches(ctx, state, &workers, pending); err != nil {
			failed := pendingBatch{result: make(chan error, 1)}
			failed.result <- markOutage(err)
			sendBatch(ctx, pending, failed)
		}
	})

	var unsaved Progress
	save := func(isLast bool) error {
		added, saved := unsaved, j.claim.State
		saved.DoneCount += added.RecordCount
		unsaved = Progress{}
		return j.saveProgress(ctx, saved, isLast, func(_ *kv.Transaction, stored *Record) error {
			if stored.Phase == phaseLoad {
				stored.Processed.RecordCount += added.RecordCount
				stored.Processed.SizeBytes += added.SizeBytes
			}
			return nil
		})
	}
	lastSave := time.Now()
	for next := range pending {
		if err := <-next.result; err != nil {
			return err
		}
		unsaved.RecordCount += int64(next.batch.CountRecords())
		unsaved.SizeBytes += next.batch.SizeBytes
		if time.Since(lastSave) < checkpointInterval {
			continue
		}
		if err := save(false); err != nil {
			return err
		}
		lastSave = time.Now()
	}
	if err := ctx.Err(); err != nil { // pending may have ended early.
		return err
	}
	return save(true)
}

func sendBatch(ctx context.Context, pending chan<- pendingBatch, next pendingBatch) (isSent bool) {
	select {
	case pending <- next:
		return true
	case <-ctx.Done():
		return false
	}
}

// startBatches reads the file after the records that are done, and processes each batch in a new worker.
func (j *job) startBatches(ctx context.Context, state jobState, workers *sync.WaitGroup, pending chan<- pendingBatch) error {
	location, err := j.openBucket()
	if err != nil {
		return err
	}
	reader, err := source.Open(ctx, location, *state.File, j.record.Options, j.table)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.SkipRecords(state.DoneCount)
	process := j.loadBatch
	if j.record.Phase == phaseCompare {
		process = j.compareBatch
	}
	for {
		batch, err := reader.ReadBatch()
		if err == io.EOF { //nolint:errorlint // Only the bare value means the end.
			return nil
		} else if err != nil {
			return err
		}
		if err := admission.Pace(ctx, batch.CountRecords()*admission.ItemWriteCost+int(batch.SizeBytes)*admission.RequestByteCost); err != nil {
			return err
		}
		next := pendingBatch{batch, make(chan error, 1)}
		if !sendBatch(ctx, pending, next) {
			return nil
		}
		workers.Go(func() { next.result <- process(ctx, batch) })
	}
}

func (j *job) loadBatch(ctx context.Context, batch *source.Batch) error {
	items, err := batch.DecodeItems()
	if err != nil {
		return err
	}
	loader := load.NewLoader(ctx, j.config.Store, j.table, j.config.ChunkSize)
	for i := 0; i < len(items) && err == nil; i++ {
		err = loader.AddItem(items[i])
	}
	return errors.Join(err, loader.Flush())
}
