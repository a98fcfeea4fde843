package ordering

import (
	"math/rand/v2"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestPrefixIsUnchangedExactlyWithoutACommittedWrite(t *testing.T) {
	const prefixCount = 64
	random, table := rand.New(rand.NewPCG(1, 2)), newPrefixTable(0)
	var request wire.ReadVersionRequest
	for i := range prefixCount {
		request.Prefixes = request.Prefixes.Append(wire.PrefixHash(i + 1))
	}
	written := []int{-1} // the index of the prefix that each version wrote
	var committed, overflowVersion kv.Version
	for range 300 {
		// Some bursts overflow the queue, which may then report uncommitted writes too.
		burstSize := []int{1, 3, 20, 2 * maxQueuedBatches}[random.IntN(4)]
		for range burstSize {
			index := random.IntN(prefixCount)
			table.recordWrites(wire.PrefixHashes{}.Append(request.Prefixes.Get(index)), kv.Version(len(written)))
			written = append(written, index)
		}
		if burstSize > maxQueuedBatches {
			overflowVersion = kv.Version(len(written))
		}
		committed = max(committed, kv.Version(len(written)-1-random.IntN(min(10, len(written)))))
		request.Since = committed - kv.Version(random.IntN(min(30, int(committed)+1)))
		var changed wire.Bitmap
		for _, index := range written[request.Since+1 : committed+1] {
			changed.Add(index)
		}
		unchanged := table.FindUnchanged(request, committed)
		for i := range prefixCount {
			isMissedWrite := unchanged.Contains(i) && changed.Contains(i)
			isNeedlessRepeat := !unchanged.Contains(i) && !changed.Contains(i) && committed >= overflowVersion
			if isMissedWrite || isNeedlessRepeat {
				t.Fatalf("prefix %d from version %d to %d: unchanged is %t, and written is %t", i, request.Since, committed, unchanged.Contains(i), changed.Contains(i))
			}
		}
	}
}
