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

	mu          sync.Mutex
	byFirstByte [256]kv.Version
	byHash      [prefixSlotCount]kv.Version
}

// recordWrites must be called with increasing versions.
func (t *prefixTable) recordWrites(written wire.PrefixHashes, version kv.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range written.Len() {
		if hash := written.Get(i); hash.IsWildcard() {
			t.byFirstByte[hash.GetFirstByte()] = version
		} else {
			t.byHash[hash%prefixSlotCount] = version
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
	for i := range request.Prefixes.Len() {
		if hash := request.Prefixes.Get(i); max(t.byFirstByte[hash.GetFirstByte()], t.byHash[hash%prefixSlotCount]) <= request.Since {
			unchanged.Add(i)
		}
	}
	return unchanged
}
