package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// TableReport counts what a verification has found of one table.
type TableReport struct {
	Name                  string
	ItemCount, EntryCount int64
}

// digest summarizes a set of keys in any order.
type digest struct {
	count int64
	sum   uint64
}

func (d digest) add(other digest) digest { return digest{d.count + other.count, d.sum + other.sum} }

func digestKey(key []byte) digest { return digest{1, xxh3.Hash(key)} }

// tally is what the rows of some parts add up to, by the id of a table or index.
type tally struct {
	// stored has the items and entries. expected has the entries that the items call for.
	stored, expected map[uint32]digest
}

func newTally() tally { return tally{map[uint32]digest{}, map[uint32]digest{}} }

// Verify reads every row that a restore of p would write, through the same code. It
// decodes each item with its chunks, and compares each index with its table. Unlike a
// restore, it fails without the checkpoint, which alone shows that the log has not lost its end.
func (p *Plan) Verify(ctx context.Context) ([]TableReport, error) {
	var tables []*catalog.Table
	tablesByID := map[uint32]*catalog.Table{}
	err := p.view.Scan(ctx, kv.PrefixRange(keys.TableDescriptor("")), func(_, value []byte) error {
		table, err := metadata.DecodeValue[catalog.Table](value)
		if err == nil && !table.IsCreating {
			tables, tablesByID[table.ID] = append(tables, table), table
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	chunkFiles, err := p.copyChunks(ctx)
	if err != nil {
		return nil, err
	}
	decoder := backup.ItemDecoder{TablesByID: tablesByID, ChunkLocation: p.config.Scratch, ChunkFiles: chunkFiles}
	var mu sync.Mutex
	total, chunkKeys := newTally(), keys.ChunkRange()
	parts := append(p.divideRange(kv.Range{End: chunkKeys.Begin}), p.divideRange(kv.Range{Begin: chunkKeys.End, End: kv.MaxKey})...)
	err = p.forEachPart(ctx, parts, func(ctx context.Context, index int) error {
		counted := newTally()
		err := decoder.ScanRows(ctx, p.view, parts[index], counted.addRow)
		mu.Lock()
		defer mu.Unlock()
		total.addTally(counted)
		return err
	})
	if err != nil {
		return nil, err
	}
	reports, err := total.compareIndexes(tables)
	return reports, errors.Join(err, p.chosen.chain.CheckpointDamage)
}

func (p *Plan) forEachPart(ctx context.Context, parts []kv.Range, process func(ctx context.Context, index int) error) error {
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(p.config.Concurrency)
	for index := range parts {
		running.Go(func() error { return process(ctx, index) })
	}
	return running.Wait()
}

// copyChunks writes the chunks to scratch files, in which items can look them up.
func (p *Plan) copyChunks(ctx context.Context) ([]archive.File, error) {
	parts := p.divideRange(keys.ChunkRange())
	filesByPart := make([][]archive.File, len(parts))
	err := p.forEachPart(ctx, parts, func(ctx context.Context, index int) error {
		writer := archive.NewWriter(p.config.Scratch, "chunks/")
		flush := func() error {
			files, err := writer.Flush(ctx)
			filesByPart[index] = append(filesByPart[index], files...)
			return err
		}
		err := p.view.Scan(ctx, parts[index], func(key, value []byte) error {
			writer.AddRow(key, value)
			if writer.IsFull() {
				return flush()
			}
			return nil
		})
		if err != nil {
			return err
		}
		return flush()
	})
	return slices.Concat(filesByPart...), err
}

func (t tally) addRow(row *backup.Row) error {
	if indexID := keys.GetEntryIndexID(row.Key); indexID != 0 {
		t.stored[indexID] = t.stored[indexID].add(digestKey(row.Key))
	}
	table := row.Table
	if table == nil {
		return nil
	}
	t.stored[table.ID] = t.stored[table.ID].add(digest{count: 1})
	for _, tableIndex := range table.Indexes {
		if entry, hasEntry := index.BuildEntry(table, tableIndex, &row.Record, record.DefaultChunkSize); hasEntry {
			t.expected[tableIndex.ID] = t.expected[tableIndex.ID].add(digestKey(entry.Key))
		}
	}
	return nil
}

func (t tally) addTally(other tally) {
	for id, added := range other.stored {
		t.stored[id] = t.stored[id].add(added)
	}
	for id, added := range other.expected {
		t.expected[id] = t.expected[id].add(added)
	}
}

func (t tally) compareIndexes(tables []*catalog.Table) ([]TableReport, error) {
	var reports []TableReport
	for _, table := range tables {
		report := TableReport{Name: table.Name, ItemCount: t.stored[table.ID].count}
		for _, tableIndex := range table.Indexes {
			stored, expected := t.stored[tableIndex.ID], t.expected[tableIndex.ID]
			if stored != expected && tableIndex.State == catalog.IndexActive {
				return nil, fmt.Errorf("the %d entries of index %s of table %s differ from the %d that its items call for", stored.count, tableIndex.Name, table.Name, expected.count)
			}
			report.EntryCount += stored.count
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// VerifyTableBackup decodes every item of an on-demand backup, and compares their count with the manifest's.
func VerifyTableBackup(ctx context.Context, location blob.Location, id string) (backup.Manifest, error) {
	manifest, err := backup.ReadManifest(ctx, location, id)
	if err != nil {
		return manifest, err
	}
	decoder := backup.ItemDecoder{TablesByID: map[uint32]*catalog.Table{manifest.Table.ID: manifest.Table}, ChunkLocation: location, ChunkFiles: manifest.Files}
	var itemCount int64
	err = decoder.ScanRows(ctx, archive.NewFileView(location, manifest.Files), kv.PrefixRange(keys.ItemPrefix(manifest.Table.ID)), func(*backup.Row) error {
		itemCount++
		return nil
	})
	if err == nil && itemCount != manifest.ItemCount {
		err = fmt.Errorf("%w: backup %s has %d items, but its manifest lists %d", archive.ErrDamaged, id, itemCount, manifest.ItemCount)
	}
	return manifest, err
}
