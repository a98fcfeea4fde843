package ordering

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// prefixSlotCount gives about 0.5% false changes among the 20,000 prefixes that
// the peak writes between a client's newest version and the leader's.
const prefixSlotCount = 1 << 22

// maxQueuedBatches exceeds the batches that are decided and not committed with 400 clients.
const maxQueuedBatches = 4096

// PrefixTable holds an upper bound of the last write of each key prefix, for one
// term. A batch is recorded before it is proposed, so the table covers every
// committed version after startVersion. It is safe for concurrent use.
type PrefixTable struct {
	startVersion kv.Version
	// queue moves the cost of recording a batch off the leader's turn. It also
	// keeps uncommitted batches out of the table, where they would repeat reads needlessly.
	queue chan writtenPrefixes

	mu sync.RWMutex
	// drainedVersion is set under mu. The table has every batch up to it.
	drainedVersion atomic.Uint64
	// oldest precedes the content of queue. Its hashes are nil once they are in the table.
	oldest      writtenPrefixes
	byFirstByte [256]kv.Version
	byHash      [prefixSlotCount]kv.Version
}

type writtenPrefixes struct {
	hashes  wire.PrefixHashes
	version kv.Version
}

func newPrefixTable(startVersion kv.Version) *PrefixTable {
	table := new(PrefixTable) // The race detector would record a composite literal as a write of all 32 MiB.
	table.startVersion = startVersion
	table.queue = make(chan writtenPrefixes, maxQueuedBatches)
	return table
}

// recordWrites must be called by one goroutine, with increasing versions.
func (t *PrefixTable) recordWrites(hashes wire.PrefixHashes, version kv.Version) {
	if len(t.queue) == cap(t.queue) {
		t.mu.Lock()
		t.drainQueueLocked(version)
		t.mu.Unlock()
	}
	t.queue <- writtenPrefixes{hashes, version}
}

// drainQueueLocked moves the batches up to maxVersion into the table.
func (t *PrefixTable) drainQueueLocked(maxVersion kv.Version) {
	for t.oldest.version <= maxVersion {
		for i := range t.oldest.hashes.Len() {
			if hash := t.oldest.hashes.Get(i); hash.IsWildcard() {
				t.byFirstByte[hash.GetFirstByte()] = t.oldest.version
			} else {
				t.byHash[hash%prefixSlotCount] = t.oldest.version
			}
		}
		t.oldest.hashes = nil
		if len(t.queue) == 0 {
			return
		}
		t.oldest = <-t.queue
	}
}

// FindUnchanged returns the indexes of the request's prefixes whose keys are the
// same at request.Since and at committedVersion.
func (t *PrefixTable) FindUnchanged(request wire.ReadVersionRequest, committedVersion kv.Version) (unchanged wire.Bitmap) {
	if request.Since < t.startVersion || request.Since > committedVersion {
		return nil
	}
	if t.drainedVersion.Load() < uint64(committedVersion) {
		t.mu.Lock()
		t.drainQueueLocked(committedVersion)
		t.drainedVersion.Store(max(t.drainedVersion.Load(), uint64(committedVersion)))
		t.mu.Unlock()
	}
	unchanged = make(wire.Bitmap, (request.Prefixes.Len()+7)/8)
	t.mu.RLock()
	defer t.mu.RUnlock()
	// The loop has no branch on a loaded value, so the processor overlaps the cache misses.
	for i := range uint(request.Prefixes.Len()) {
		hash := request.Prefixes.Get(int(i))
		lastWrite := max(t.byFirstByte[hash.GetFirstByte()], t.byHash[hash%prefixSlotCount])
		_, isChanged := bits.Sub64(uint64(request.Since), uint64(lastWrite), 0)
		unchanged[i/8] |= byte(1-isChanged) << (i % 8)
	}
	return unchanged
}
