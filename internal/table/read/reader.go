// Package read executes the calls that read items: GetItem, BatchGetItem,
// TransactGetItems, Query and Scan. Each reads one snapshot that includes every
// write acknowledged before the call.
package read

import (
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Reader executes read calls. It is safe for concurrent use.
type Reader struct {
	store     kv.Store
	catalog   *catalog.Cache
	chunkSize record.ChunkSize

	// mutex guards indexReadCounts, which has the pages since the last TakeIndexReadCounts, by index id.
	mutex           sync.Mutex
	indexReadCounts map[uint32]int
}

// NewReader returns a Reader of the tables in store.
func NewReader(store kv.Store, descriptors *catalog.Cache, chunkSize record.ChunkSize) *Reader {
	return &Reader{store: store, catalog: descriptors, chunkSize: chunkSize, indexReadCounts: map[uint32]int{}}
}

// TakeIndexReadCounts returns the pages that were read since its last call, by index id.
func (r *Reader) TakeIndexReadCounts() map[uint32]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := r.indexReadCounts
	r.indexReadCounts = map[uint32]int{}
	return counts
}

func (r *Reader) countIndexRead(indexID uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexReadCounts[indexID]++
}
