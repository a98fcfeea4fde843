package backup

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A job yields to the node's calls after each paceBytes.
const paceBytes = 256 << 10

// sink is the destination of a segment's rows.
type sink struct {
	addRow func(*Row) error
	// flush makes the rows since the last flush durable. It returns the description of their file, if there is one.
	flush func(ctx context.Context, fileIndex int) (file any, err error)
	// flushRows replaces flush if the rows go to the store. It returns writes for the checkpoint.
	flushRows func() (save func(*kv.Transaction) error, err error)
}

// copySegment passes the rest of the job's segment of prefix to destination. It saves
// its progress after each archive.MaxFileBytes, so every attempt flushes at the same rows.
func (j *job) copySegment(ctx context.Context, prefix []byte, destination sink) error {
	view, err := j.openView(ctx)
	if err != nil {
		return err
	}
	decoder, err := j.newItemDecoder(ctx)
	if err != nil {
		return err
	}
	progress, unflushedBytes, unpacedBytes := j.lease.State, 0, 0
	// flush returns the write that lists the flushed file.
	flush := func() (func(*kv.Transaction) error, error) {
		if destination.flushRows != nil {
			unflushedBytes = 0
			return destination.flushRows()
		}
		file, err := destination.flush(ctx, progress.FileCount)
		unflushedBytes = 0
		if file == nil {
			return func(*kv.Transaction) error { return nil }, err
		}
		key := keys.AppendOrdinals(j.getFileListPrefix(j.operation.Phase), progress.Segment, progress.FileCount)
		progress.FileCount++
		return func(transaction *kv.Transaction) error { return metadata.WriteValue(transaction, key, file) }, err
	}
	remaining := keys.SegmentRange(prefix, progress.Segment, j.operation.countSegments()).Intersect(kv.Range{Begin: progress.Cursor, End: kv.MaxKey})
	err = decoder.ScanRows(ctx, view, remaining, func(row *Row) error {
		err, rowBytes := destination.addRow(row), len(row.Key)+len(row.Value)
		if row.Table != nil {
			itemSize := row.Record.Item.Size()
			progress.ItemCount, progress.SizeBytes, rowBytes = progress.ItemCount+1, progress.SizeBytes+int64(itemSize), max(rowBytes, itemSize)
		}
		unpacedBytes += rowBytes
		if err == nil && unpacedBytes >= paceBytes {
			err, unpacedBytes = admission.Pace(ctx, unpacedBytes), 0
		}
		unflushedBytes += rowBytes
		if err != nil || unflushedBytes < archive.MaxFileBytes {
			return err
		}
		listFile, err := flush()
		progress.Cursor = kv.KeyAfter(row.Key)
		if err != nil {
			return err
		}
		return j.saveProgress(ctx, progress, listFile)
	})
	if err != nil {
		return err
	}
	listFile, err := flush()
	if err != nil {
		return err
	}
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		operation.ItemCount, operation.SizeBytes = operation.ItemCount+progress.ItemCount, operation.SizeBytes+progress.SizeBytes
		if err := listFile(transaction); err != nil {
			return err
		}
		operation.JobCount--
		if operation.JobCount == 0 {
			return operation.startPhase(transaction, operation.Phase+1)
		}
		return operation.write(transaction)
	})
}

// getFileListPrefix returns the prefix of the rows that list the files of one phase, in key order.
func (j *job) getFileListPrefix(phase Phase) []byte {
	return keys.AppendOrdinals(keys.BackupOperationFilePrefix(j.operation.ID), int(phase))
}

// newFileSink copies rows to archive files.
func (j *job) newFileSink() sink {
	writer := archive.NewWriter(j.getOutputLocation(), j.operation.getFilePrefix())
	return sink{
		addRow: func(row *Row) error {
			writer.AddRow(row.Key, row.Value)
			return nil
		},
		flush: func(ctx context.Context, _ int) (any, error) {
			files, err := writer.Flush(ctx)
			if len(files) == 0 {
				return nil, err
			}
			return files[0], err
		},
	}
}

// newItemDecoder returns a decoder of nothing while the chunks are being copied.
func (j *job) newItemDecoder(ctx context.Context) (decoder ItemDecoder, err error) {
	if j.operation.Phase == phaseChunks {
		return decoder, nil
	}
	decoder.TablesByID, decoder.ChunkLocation = map[uint32]*catalog.Table{j.operation.Source.ID: j.operation.Source}, j.config.Location
	if j.operation.BackupID == "" {
		decoder.ChunkFiles, err = jobs.ListResults[archive.File](ctx, j.config.Store, j.getFileListPrefix(phaseChunks))
		return decoder, err
	}
	manifest, err := ReadManifest(ctx, j.config.Location, j.operation.BackupID)
	decoder.ChunkFiles = manifest.Files
	return decoder, err
}

func (j *job) copyItems(ctx context.Context) error {
	prefix := keys.ItemPrefix(j.operation.Source.ID)
	if j.operation.Kind == KindBackup {
		// Decoding each item proves that the backup can be restored.
		return j.copySegment(ctx, prefix, j.newFileSink())
	}
	writer, err := j.newExportWriter(ctx)
	if err != nil {
		return err
	}
	return j.copySegment(ctx, prefix, sink{addRow: func(row *Row) error { return writer.addItem(row.Record.Item) }, flush: writer.flush})
}
