package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/resource"
)

const (
	filesPerTransaction = 200
	// maxPendingBatches is the batches of one file that are decoded at one time. One that
	// exceeds maxConcurrentBatchBytes, through a very long record, is decoded before the next is read.
	maxPendingBatches       = 8
	maxConcurrentBatchBytes = 1 << 20
	// Each checkpoint ends a run, and short runs cost more to merge. So a job that does not fill
	// its runs sooner doubles the time between its checkpoints, within these bounds.
	minCheckpointInterval = time.Second
	maxCheckpointInterval = 16 * time.Second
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
		if err := j.requireSameListing(ctx, listing); err != nil {
			return err
		}
		load.SplitTable(ctx, j.config.Store, j.table, j.estimateSize(listing.Files))
	}
	state := j.lease.State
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

// requireSameListing records the import's first listing, and fails if a later one has other files.
// A job that is resumed or restarted lists them again, perhaps while a volume is unmounted.
func (j *job) requireSameListing(ctx context.Context, listing source.Listing) error {
	hash := listing.HashNames()
	return j.lease.Commit(ctx, j.changeRecord(ctx, func(_ *kv.Transaction, stored *Record) error {
		if stored.ListingHash != nil && !bytes.Equal(stored.ListingHash, hash) {
			return source.Errorf("Files were added or deleted, or a volume was mounted or unmounted, during the import")
		}
		stored.ListingHash = hash
		return nil
	}))
}

// listFiles refuses files that the caller may not read, since it could otherwise read them
// by importing them under a name of its own. An export of this account needs the right to
// read its table. Any other file may hold the items of any table.
func (j *job) listFiles(ctx context.Context) (source.Listing, error) {
	location, err := j.openBucket()
	if err != nil {
		return source.Listing{}, err
	}
	listing, err := source.ListFiles(ctx, location, j.record.Request.S3BucketSource.S3KeyPrefix)
	if err != nil || slices.Contains(j.record.ReadableTables, "*") {
		return listing, err
	}
	exported, violation := resource.ParseTableARN(listing.ExportedTableARN, "")
	if violation != "" || exported.AccountID != j.record.AccountID {
		return listing, &source.Error{
			Code:    codeAccessDenied,
			Message: `The files are not an export from Lamina, so the access key needs the read right on every table: read = ["*"]`,
		}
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

// pendingBatch is a batch whose processing has begun. rows is filled before result is sent.
type pendingBatch struct {
	Progress
	rows   *bulk.Rows
	result chan error
}

// processFile loads or searches the rest of a file. Batches run concurrently but are
// awaited in order, so a checkpoint has no gap before it and the first fault is reported.
func (j *job) processFile(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	pending := make(chan *pendingBatch, maxPendingBatches)
	state := j.lease.State
	workers.Go(func() {
		defer close(pending)
		if err := j.startBatches(ctx, state, &workers, pending); err != nil {
			failed := &pendingBatch{result: make(chan error, 1)}
			failed.result <- markOutage(err)
			sendBatch(ctx, pending, failed)
		}
	})

	return j.sortBatches(ctx, pending)
}

func (j *job) sortBatches(ctx context.Context, pending <-chan *pendingBatch) error {
	var unsaved Progress
	sorter := bulk.Sort{Store: j.config.Store, TableID: j.table.ID}.NewSorter(ctx)
	save := func(isLast bool) error {
		listRuns, err := sorter.Flush()
		if err != nil {
			return err
		}
		added, saved := unsaved, j.lease.State
		saved.DoneCount += added.RecordCount
		unsaved = Progress{}
		return j.saveProgress(ctx, saved, isLast, func(transaction *kv.Transaction, stored *Record) error {
			if stored.Phase != phaseLoad {
				return nil
			}
			stored.Processed.RecordCount += added.RecordCount
			stored.Processed.SizeBytes += added.SizeBytes
			return listRuns(transaction)
		})
	}
	lastSave, interval := time.Now(), minCheckpointInterval
	for next := range pending {
		err := <-next.result
		if err == nil {
			err = sorter.AddRows(*next.rows)
			j.rowBuffers.Put(next.rows)
		}
		unsaved.RecordCount += next.RecordCount
		unsaved.SizeBytes += next.SizeBytes
		if err == nil && (sorter.IsFull() || time.Since(lastSave) >= interval) {
			err = save(false)
			lastSave, interval = time.Now(), min(2*interval, maxCheckpointInterval)
		}
		if err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil { // pending may have ended early.
		return err
	}
	return save(true)
}

func sendBatch(ctx context.Context, pending chan<- *pendingBatch, next *pendingBatch) (isSent bool) {
	select {
	case pending <- next:
		return true
	case <-ctx.Done():
		return false
	}
}

// startBatches reads the file after the records that are done, and processes each batch in a new worker.
func (j *job) startBatches(ctx context.Context, state jobState, workers *sync.WaitGroup, pending chan<- *pendingBatch) error {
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
	for {
		batch, err := reader.ReadBatch()
		if err == io.EOF { //nolint:errorlint // Only the bare value means the end.
			return nil
		} else if err != nil {
			return err
		}
		next := &pendingBatch{Progress: Progress{int64(batch.CountRecords()), batch.SizeBytes}, rows: j.rowBuffers.Get().(*bulk.Rows), result: make(chan error, 1)}
		if !sendBatch(ctx, pending, next) {
			return nil
		}
		process := func() { next.result <- j.encodeBatch(next.rows, batch) }
		if batch.SizeBytes > maxConcurrentBatchBytes {
			process()
		} else {
			workers.Go(process)
		}
	}
}

var errDuplicateKey = errors.New("another record has the same key but other attributes. Remove one of them, or choose a key that is unique")

// encodeBatch replaces rows by those of batch. In the locate phase it only looks for the duplicate key.
func (j *job) encodeBatch(rows *bulk.Rows, batch *source.Batch) error {
	items, err := batch.DecodeItems()
	encoder := load.NewEncoder(j.table, j.config.ChunkSize)
	*rows = (*rows)[:0]
	for i, it := range items {
		key, head, derived := encoder.EncodeItem(*rows, it)
		if j.record.Phase == phaseLoad {
			*rows = derived.Append(key, head)
		} else if bytes.Equal(key, j.record.DuplicateKey) {
			return batch.NewError(i, errDuplicateKey)
		}
	}
	return err
}
