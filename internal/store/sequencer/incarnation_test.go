package sequencer

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A snapshot of release 0.4.0 has neither ExpiresPositions nor RevertsRanges, so its entries must set neither.
func TestOnlyEntriesOfThisReleaseExpirePositions(t *testing.T) {
	for _, isEarlierRelease := range []bool{true, false} {
		s := newState()
		for _, kind := range []readingKind{readingMonotonic, readingRecovery, readingMonotonic} {
			reading, record := clockReading{1, kind}, wire.OrderRecord{PreviousVersion: s.Version, Version: s.Version + 10}
			if len(s.Incarnations) > 0 {
				record.Changes = []wire.Change{{AcceptsOutdatedRows: true}}
			}
			data := appendRecordEntry(nil, reading, &record)
			if isEarlierRelease {
				data = record.Append(reading.append(nil))
			}
			if _, err := s.applyEntry(&raftpb.Entry{Data: data}); err != nil {
				t.Fatal(err)
			}
		}
		expected := []kv.Incarnation{
			{Version: 20, StoreTime: 20 * time.Microsecond, SkippedTime: 10 * time.Microsecond, ExpiresPositions: !isEarlierRelease},
			{Version: 30, StoreTime: 30 * time.Microsecond, RevertsRanges: !isEarlierRelease, ExpiresPositions: !isEarlierRelease},
		}
		if !slices.Equal(s.Incarnations, expected) {
			t.Errorf("with isEarlierRelease=%t the incarnations are %+v, expected %+v", isEarlierRelease, s.Incarnations, expected)
		}
	}
}
