package lsm

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
)

const (
	// Write-back starts every bytesPerSync, so that the final sync delays no other user of the disk.
	bytesPerSync = 512 << 10
	// entriesPerCheck entries are read between two checks for cancellation.
	entriesPerCheck = 1024
)

// tableBuilder writes the merged entries of layers or runs to tables.
type tableBuilder struct {
	tree *Tree
	// older holds the runs below the input. A tombstone that hides nothing in them is dropped.
	older        []run
	category     vfs.DiskWriteCategory
	writtenBytes *atomic.Int64

	input      Iterator
	readCount  int
	isFinished bool
	filters    sstable.Reader
	writer     sstable.Writer
}

func (b *tableBuilder) startInput(layers []Layer, runs []run, bounds kv.Range) {
	b.input.setSources(layers, runs, true)
	b.input.StartScan(bounds, false)
	b.isFinished = false
}

// readEntry returns the next entry to write, or nil at the end of the input.
func (b *tableBuilder) readEntry(ctx context.Context) (*sstable.Entry, error) {
	for {
		if b.readCount++; b.readCount%entriesPerCheck == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		entry := b.input.readEntry()
		if b.isFinished = entry == nil; b.isFinished || !entry.IsClear {
			return entry, b.input.err
		}
		keyHash := sstable.HashKey(entry.Key)
		for i := range b.older {
			if table := b.older[i].Extents.findTable(entry.Key); table != nil {
				if mayContain, err := b.filters.MayContainHash(table, keyHash); err != nil {
					return nil, err
				} else if mayContain {
					return entry, nil
				}
			}
		}
	}
}

// writeTable writes the next table, and returns its extent with one reference. It
// returns no extent if the input has no further entry. Unless isFinished is set,
// the input has been consumed exactly up to the extent's end.
func (b *tableBuilder) writeTable(ctx context.Context) (extentList, error) {
	first, err := b.readEntry(ctx)
	if first == nil {
		return nil, err
	}
	t := b.tree
	number := t.lastTableNumber.Add(1)
	file, err := t.options.FS.Create(t.getTablePath(number), b.category)
	if err != nil {
		return nil, err
	}
	summary, err := b.fillTable(ctx, vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync, NoSyncOnClose: true}), number, first)
	var table *tableFile
	if err == nil {
		table, err = t.openTable(number, summary.Size)
	}
	if err != nil {
		return nil, errors.Join(err, t.options.FS.Remove(t.getTablePath(number)))
	}
	table.referenceCount.Add(1)
	b.writtenBytes.Add(summary.Size)
	return extentList{{summary.Bounds, number, summary.Size, summary.EntryCount, summary.ClearCount, table, summary.Size}}, nil
}

// fillTable writes entry and those that follow it, and syncs and closes file.
func (b *tableBuilder) fillTable(ctx context.Context, file vfs.File, number uint32, entry *sstable.Entry) (summary sstable.Summary, err error) {
	defer func() { err = errors.Join(err, file.Close()) }()
	writer, maxSize := &b.writer, b.tree.options.GetTableSize()
	writer.StartTable(file, number)
	for entry != nil {
		if cursor := b.input.findCopyableBlock(); cursor == nil {
			writer.AddEntry(entry)
		} else if err := writer.CopyBlock(cursor); err != nil {
			return summary, err
		}
		if writer.IsFull(maxSize) {
			break
		}
		if entry, err = b.readEntry(ctx); err != nil {
			return summary, err
		}
	}
	if summary, err = writer.Finish(); err != nil {
		return summary, err
	}
	return summary, file.Sync()
}
