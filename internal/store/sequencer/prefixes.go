package sequencer

import (
	"sync"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// prefixSlotCount gives about 1% false changes among 10,000 written keys.
const prefixSlotCount = 1 << 20

// prefixTable holds an upper bound of the last write of each key prefix, for one
// term. A batch is added before it is proposed, so the table covers every
// committed version after startVersion. It is safe for concurrent use.
type prefixTable struct {
	startVersion kv.Version
	// queue moves the cost of recording a batch off the leader's goroutine.
	queue chan writtenPrefixes

	mu          sync.Mutex
	byFirstByte [256]kv.Version
	byHash      [prefixSlotCount]kv.Version
}

type writtenPrefixes struct {
	hashes  wire.PrefixHashes
	version kv.Version
}

func newPrefixTable(startVersion kv.Version) *prefixTable {
	const maxQueuedBatches = 64
	return &prefixTable{startVersion: startVersion, queue: make(chan writtenPrefixes, maxQueuedBatches)}
}

// recordWrites must be called by one goroutine, with increasing versions.
func (t *prefixTable) recordWrites(hashes wire.PrefixHashes, version kv.Version) {
	if len(t.queue) == cap(t.queue) {
		t.mu.Lock()
		t.drainQueueLocked()
		t.mu.Unlock()
	}
	t.queue <- writtenPrefixes{hashes, version}
}

func (t *prefixTable) drainQueueLocked() {
	for range len(t.queue) {
		written := <-t.queue
		for i := range written.hashes.Len() {
			if hash := written.hashes.Get(i); hash.IsWildcard() {
				t.byFirstByte[hash.GetFirstByte()] = written.version
			} else {
				t.byHash[hash%prefixSlotCount] = written.version
			}
		}
	}
}

// findUnchanged returns the indexes of the request's prefixes whose keys are the
// same at request.Since and at committedVersion.
func (t *prefixTable) findUnchanged(request wire.ReadVersionRequest, committedVersion kv.Version) (unchanged wire.Bitmap) {
	if request.Since < t.startVersion || request.Since > committedVersion {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drainQueueLocked()
	for i := range request.Prefixes.Len() {
		if hash := request.Prefixes.Get(i); max(t.byFirstByte[hash.GetFirstByte()], t.byHash[hash%prefixSlotCount]) <= request.Since {
			unchanged.Add(i)
		}
	}
	return unchanged
}
