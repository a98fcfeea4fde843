package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/greatroar/blobloom"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Keys expire after liveRoundCount rounds, as tokens do, so the filter fills and is rebuilt repeatedly.
func TestKeyFilterHidesNoRowWhileItIsBuiltAndRebuilt(t *testing.T) {
	const keysPerRound, liveRoundCount = 500, 3
	n := newLocalNode(t, vfs.NewMem(), "/storage", 512<<10)
	getKey := func(round, index int) []byte { return fmt.Appendf(nil, "token-%03d-%03d", round, index) }
	expectStatus := func(version kv.Version, round int, expected wire.ReadStatus) {
		for index := 0; round >= 0 && index < keysPerRound; index++ {
			if actual := n.runRead(newGet(version, getKey(round, index))).Status; actual != expected {
				t.Fatalf("key %s: status %d, expected %d", getKey(round, index), actual, expected)
			}
		}
	}
	usedFilters := map[*keyFilter]bool{}
	for round := range 50 {
		mutations := []kv.Mutation{kv.ClearRange(kv.Range{Begin: getKey(0, 0), End: getKey(max(0, round-liveRoundCount+1), 0)})}
		for index := range keysPerRound {
			mutations = append(mutations, kv.Set(getKey(round, index), nil))
		}
		previousVersion := n.version
		n.commitStep(encodeMutations(mutations...))
		requireNoError(t, n.flushBeforeClose())
		if n.commitStep(nil); round%2 == 0 {
			n.workers.Wait()
		}
		for age := range liveRoundCount {
			expectStatus(n.version, round-age, wire.ReadValue)
		}
		expectStatus(previousVersion, round-liveRoundCount, wire.ReadValue)
		expectStatus(n.version, round-liveRoundCount, wire.ReadAbsent)
		expectStatus(n.version, round+1, wire.ReadAbsent)
		for _, f := range n.flusher.base.filters {
			usedFilters[f] = true
		}
	}
	if len(usedFilters) < 3 {
		t.Errorf("reads used %d filters, expected at least 3", len(usedFilters))
	}
}

func TestKeyFilterIsNotUsedWhileItsScanIsInProgress(t *testing.T) {
	n := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20)
	n.commitStep(encodeMutations(parseSet("a=1")))
	requireNoError(t, n.flushBeforeClose())
	n.database.filters.maintained = filterList{{class: 'a', hashes: blobloom.NewSync(1, filterHashCount)}}
	requireNoError(t, n.flushBeforeClose())
	if n.commitStep(nil); n.runRead(newGet(n.version, []byte("a"))).Status != wire.ReadValue {
		t.Error("a row from before the filter's creation is absent")
	}
}
