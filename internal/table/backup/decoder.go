package backup

import (
	"context"
	"fmt"
	"sync"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// An item's chunks sort by a hash of its key, so each item with chunks takes a request.
// A scan runs ahead of its visitor within these bounds, so that those requests overlap.
const (
	maxLoadingItemCount = 64
	maxQueuedRowCount   = 4096
)

// ItemDecoder turns the item rows of a backup into whole items. It is safe for concurrent use.
type ItemDecoder struct {
	// TablesByID has the tables whose items are decoded.
	TablesByID map[uint32]*catalog.Table
	// ChunkFiles in ChunkLocation have their chunks, in key order.
	ChunkLocation blob.Location
	ChunkFiles    []archive.File
}

// Row is a row of a backup.
type Row struct {
	Key, Value []byte
	// Table is nil unless the row is a decoded item. Record is then loaded.
	Table  *catalog.Table
	Record record.Record
}

// queuedRow is a Row that has yet to be visited.
type queuedRow struct {
	Row
	// loaded is nil unless the row has chunks. It delivers the result of loading them.
	loaded chan error
}

// ScanRows is archive.View.Scan with decoded items.
func (d ItemDecoder) ScanRows(ctx context.Context, view *archive.View, keyRange kv.Range, visit func(*Row) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var loads sync.WaitGroup
	defer loads.Wait()
	defer cancel()
	chunks := archive.NewLookup(d.ChunkLocation, d.ChunkFiles)
	getChunks := func(chunkKeys [][]byte) ([][]byte, error) { return chunks.GetValues(ctx, chunkKeys) }

	var queue []*queuedRow
	loadingCount := 0
	visitFirst := func() error {
		first := queue[0]
		queue[0], queue = nil, queue[1:]
		if first.loaded == nil {
			return visit(&first.Row)
		}
		loadingCount--
		err := <-first.loaded
		if err != nil {
			return first.describeError(err)
		}
		return visit(&first.Row)
	}
	err := view.Scan(ctx, keyRange, func(key, value []byte) (err error) {
		row := &queuedRow{Row: Row{Key: key, Value: value, Table: d.TablesByID[keys.GetItemTableID(key)]}}
		if row.Table != nil {
			row.Record, err = record.Decode(row.Table, key, value)
		}
		if err != nil {
			return row.describeError(err)
		}
		if row.Record.HasChunks() {
			row.loaded, loadingCount = make(chan error, 1), loadingCount+1
			loads.Go(func() { row.loaded <- record.LoadFrom(getChunks, &row.Record.Image) })
		}
		queue = append(queue, row)
		for err == nil && len(queue) > 0 && (queue[0].loaded == nil || loadingCount == maxLoadingItemCount || len(queue) == maxQueuedRowCount) {
			err = visitFirst()
		}
		return err
	})
	for err == nil && len(queue) > 0 {
		err = visitFirst()
	}
	return err
}

func (r *Row) describeError(err error) error {
	return fmt.Errorf("the item of table %s with the key prefix %.8x: %w", r.Table.Name, r.Key, err)
}
