package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// A job yields to the node's calls after each paceBytes.
const paceBytes = 256 << 10

// sink is the destination of a segment's rows.
type sink struct {
	// addRow returns the row's size by DynamoDB's rules, if it is an item.
	addRow func(ctx context.Context, key, value []byte) (itemSize int, err error)
	// flush makes the rows since the last flush durable. It returns the description of their file, if there is one.
	flush func(ctx context.Context, fileIndex int) (file any, err error)
}

// copySegment passes the rest of the job's segment of prefix to destination. It saves
// its progress after each archive.MaxFileBytes, so every attempt flushes at the same rows.
func (j *job) copySegment(ctx context.Context, prefix []byte, destination sink) error {
	view, err := j.openView(ctx)
	if err != nil {
		return err
	}
	progress, unflushedBytes, unpacedBytes := j.claim.State, 0, 0
	progress.OutageStart = time.Time{}
	// flush returns the write that lists the flushed file.
	flush := func() (func(*kv.Transaction) error, error) {
		file, err := destination.flush(ctx, progress.FileCount)
		if unflushedBytes = 0; file == nil {
			return func(*kv.Transaction) error { return nil }, err
		}
		key := keys.AppendOrdinals(j.getFileListPrefix(j.operation.Phase), progress.Segment, progress.FileCount)
		progress.FileCount++
		return func(transaction *kv.Transaction) error { return catalog.WriteValue(transaction, key, file) }, err
	}
	remaining := keys.SegmentRange(prefix, progress.Segment, j.operation.countSegments()).Intersect(kv.Range{Begin: progress.Cursor, End: kv.MaxKey})
	err = view.Scan(ctx, remaining, func(key, value []byte) error {
		itemSize, err := destination.addRow(ctx, key, value)
		if itemSize > 0 {
			progress.ItemCount, progress.SizeBytes = progress.ItemCount+1, progress.SizeBytes+int64(itemSize)
		}
		rowBytes := max(itemSize, len(key)+len(value))
		if unpacedBytes += rowBytes; err == nil && unpacedBytes >= paceBytes {
			err, unpacedBytes = admission.Pace(ctx, unpacedBytes), 0
		}
		if unflushedBytes += rowBytes; err != nil || unflushedBytes < archive.MaxFileBytes {
			return err
		}
		listFile, err := flush()
		if progress.Cursor = kv.KeyAfter(key); err != nil {
			return err
		}
		return j.claim.Save(ctx, progress, listFile)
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
		if operation.JobCount--; operation.JobCount == 0 {
			return operation.startPhase(transaction, operation.Phase+1)
		}
		return operation.write(transaction)
	})
}

// getFileListPrefix returns the prefix of the rows that list the files of one phase, in key order.
func (j *job) getFileListPrefix(phase Phase) []byte {
	return keys.AppendOrdinals(keys.BackupOperationFilePrefix(j.operation.ID), int(phase))
}

// newFileSink copies rows to archive files. measureItem is nil unless they are items.
func (j *job) newFileSink(measureItem func(ctx context.Context, key, head []byte) (int, error)) sink {
	writer := archive.NewWriter(j.config.Location, j.operation.getFilePrefix())
	return sink{
		addRow: func(ctx context.Context, key, value []byte) (int, error) {
			if writer.AddRow(key, value); measureItem == nil {
				return 0, nil
			}
			return measureItem(ctx, key, value)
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

// ItemDecoder turns the item rows of a backup into whole items. It is not safe for concurrent use.
type ItemDecoder struct {
	Table  *catalog.Table
	Chunks *archive.Lookup
}

// DecodeRecord returns the loaded item with the given key and head.
func (d ItemDecoder) DecodeRecord(ctx context.Context, key, head []byte) (record.Record, error) {
	decoded, err := record.Decode(d.Table, key, head)
	if err == nil && decoded.HasChunks() {
		err = record.LoadFrom(func(chunkKeys [][]byte) ([][]byte, error) { return d.Chunks.GetValues(ctx, chunkKeys) }, &decoded.Image)
	}
	if err != nil {
		return decoded, fmt.Errorf("the item of table %s with the key prefix %.8x: %w", d.Table.Name, key, err)
	}
	return decoded, nil
}

func (j *job) newItemDecoder(ctx context.Context) (ItemDecoder, error) {
	chunkFiles, err := jobs.ListResults[archive.File](ctx, j.config.Store, j.getFileListPrefix(phaseChunks))
	if err == nil && j.operation.BackupID != "" {
		var manifest Manifest
		manifest, err = ReadManifest(ctx, j.config.Location, j.operation.BackupID)
		chunkFiles = manifest.Files
	}
	return ItemDecoder{j.operation.Source, archive.NewLookup(j.config.Location, chunkFiles)}, err
}

// decodeRows returns a sink.addRow that passes each item to addItem.
func (d ItemDecoder) decodeRows(addItem func(item.Item) error) func(ctx context.Context, key, head []byte) (int, error) {
	return func(ctx context.Context, key, head []byte) (int, error) {
		decoded, err := d.DecodeRecord(ctx, key, head)
		if err != nil {
			return 0, err
		}
		return decoded.Item.Size(), addItem(decoded.Item)
	}
}

func (j *job) copyItems(ctx context.Context) error {
	decoder, err := j.newItemDecoder(ctx)
	if err != nil {
		return err
	}
	prefix := keys.ItemPrefix(j.operation.Source.ID)
	switch j.operation.Kind {
	case KindBackup:
		// Decoding each item proves that the backup can be restored.
		return j.copySegment(ctx, prefix, j.newFileSink(decoder.decodeRows(func(item.Item) error { return nil })))
	case KindExport:
		writer, err := j.newExportWriter()
		if err != nil {
			return err
		}
		return j.copySegment(ctx, prefix, sink{decoder.decodeRows(writer.addItem), writer.flush})
	default:
		target, err := j.readTarget(ctx)
		if err != nil {
			return err
		}
		loader := load.NewLoader(ctx, j.config.Store, target, j.config.ChunkSize)
		defer func() { _ = loader.Flush() }() // It only waits for the commits that an error has left running.
		return j.copySegment(ctx, prefix, sink{decoder.decodeRows(loader.AddItem), func(context.Context, int) (any, error) { return nil, loader.Flush() }})
	}
}
