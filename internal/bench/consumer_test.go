package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

func TestChainCheckerRejectsBrokenChains(t *testing.T) {
	// Each pair holds the hashes of an old and a new image; 0 is an absent image.
	for name, test := range map[string]struct {
		changes   [][2]uint64
		fromStart bool
		valid     bool
	}{
		"unbroken":                        {[][2]uint64{{0, 1}, {1, 2}, {2, 3}}, true, true},
		"gap":                             {[][2]uint64{{0, 1}, {2, 3}}, true, false},
		"repeated INSERT":                 {[][2]uint64{{0, 1}, {0, 1}}, true, false},
		"missing INSERT":                  {[][2]uint64{{1, 2}}, true, false},
		"INSERT read by another consumer": {[][2]uint64{{1, 2}}, false, true},
	} {
		checker, valid := newChainChecker(paymentsTable, test.fromStart), true
		for _, change := range test.changes {
			record := &streamRecord{eventName: []byte("INSERT"), newImage: image{hash: change[1], size: 1}}
			if change[0] != 0 {
				record.eventName, record.oldImage = []byte("MODIFY"), image{hash: change[0], size: 1}
			}
			valid = checker.checkRecord(1, record) == nil && valid
		}
		if valid != test.valid {
			t.Errorf("%s: valid is %t, expected %t", name, valid, test.valid)
		}
	}
}

func TestEachDescendantShardHasOneConsumerAfterItsParent(t *testing.T) {
	const generatorCount, shardCount = 3, 31
	listing := []wire.Shard{{ID: "closed-before-run"}}
	for number := 1; number <= shardCount; number++ {
		listing = append(listing, wire.Shard{ID: fmt.Sprint(number), ParentID: fmt.Sprint(number / 2)})
	}
	consumerCounts := map[string]int{}
	for generatorIndex := range generatorCount {
		shards := map[string]*shardState{"1": {shardPosition: shardPosition{ID: "1"}}}
		// The generators see the splits at different times.
		assignChildShards(shards, listing[:3+7*generatorIndex], generatorCount)
		assignChildShards(shards, listing, generatorCount)
		for range shardCount {
			for id, shard := range shards {
				if !shard.prepareToConsume(accountsTable, generatorIndex) {
					continue
				}
				if parent := shard.parent; parent != nil && parent.owner == generatorIndex && (!parent.finished || parent.checker != shard.checker) {
					t.Errorf("shard %s does not continue from the end of its parent", id)
				}
				consumerCounts[id]++
				shard.finished = true
			}
		}
	}
	for _, shard := range listing[1:] {
		if consumerCounts[shard.ID] != 1 {
			t.Errorf("shard %s has %d consumers, expected 1", shard.ID, consumerCounts[shard.ID])
		}
	}
}

func TestPollDelayFallsWithTheShardRate(t *testing.T) {
	for responseSize, expected := range map[int]time.Duration{
		100:                    recordPollInterval,
		targetResponseSize / 2: recordPollInterval,
		2 * targetResponseSize: 20 * time.Millisecond,
		4 * targetResponseSize: 0,
	} {
		if actual := choosePollDelay(responseSize, 100*time.Millisecond, 30*time.Millisecond); actual != expected {
			t.Errorf("the delay after %d bytes is %s, expected %s", responseSize, actual, expected)
		}
	}
}
