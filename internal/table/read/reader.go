// Package read executes the calls that read items: GetItem, BatchGetItem,
// TransactGetItems, Query and Scan. Each reads one snapshot that includes every
// write acknowledged before the call.
package read

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Reader executes read calls. It is safe for concurrent use.
type Reader struct {
	store     kv.Store
	catalog   *catalog.Cache
	chunkSize record.ChunkSize
}

// NewReader returns a Reader of the tables in store.
func NewReader(store kv.Store, descriptors *catalog.Cache, chunkSize record.ChunkSize) *Reader {
	return &Reader{store: store, catalog: descriptors, chunkSize: chunkSize}
}
