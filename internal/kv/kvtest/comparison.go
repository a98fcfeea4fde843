package kvtest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// RunModelComparison makes stepCount random calls, determined by seed, on two
// clients of the store, and requires every result to equal the model's.
func (s Suite) RunModelComparison(t *testing.T, seed uint64, stepCount int) {
	s.runCase(t, fmt.Sprintf("seed=%d", seed), func(first, second *tester) {
		c := comparison{generator: generator{rand.New(rand.NewPCG(seed, 0))}}
		c.history = []*snapshot{{at: first.getReadVersion(), rows: newRowTree()}}
		c.createdTimes = []time.Time{time.Now()}
		steps := []func(*tester, int){c.compareCommit, c.compareCommit, c.compareGet, c.compareGetRanges}
		for range stepCount {
			client := []*tester{first, second}[c.IntN(2)]
			steps[c.IntN(len(steps))](client, c.selectSnapshotIndex())
		}
		expected := c.history[len(c.history)-1].scanRange(kv.RangeRead{Range: kv.Range{End: kv.MaxKey}})
		first.requireRows("final contents", first.listRows(first.getReadVersion()), expected.Rows)
	})
}

// comparison holds the model's snapshots, labelled with the versions of the
// store under test so that both fill in the same versionstamps.
type comparison struct {
	generator
	history      []*snapshot
	createdTimes []time.Time
	// stampedWrites lists the committed writes of versionstamped keys.
	stampedWrites []stampedWrite
}

type stampedWrite struct {
	historyIndex int
	prefixRange  kv.Range
}

// selectSnapshotIndex returns one of the last few snapshots that is far from expiry.
func (c *comparison) selectSnapshotIndex() int {
	const maxDepth, maxAge = 4, time.Second
	lastIndex := len(c.history) - 1
	index := max(0, lastIndex-c.IntN(maxDepth))
	if time.Since(c.createdTimes[index]) > maxAge {
		return lastIndex
	}
	return index
}

func (c *comparison) compareGet(t *tester, index int) {
	keys := generateSlice(c.IntN(8), c.generateKey)
	for i, actual := range t.getValues(c.history[index].at, keys) {
		if expected := c.history[index].getValue(keys[i]); !areValuesEqual(actual, expected) {
			t.Fatalf("Get(%x) = %#v, expected %#v", keys[i], actual, expected)
		}
	}
}

func (c *comparison) compareGetRanges(t *tester, index int) {
	reads := generateSlice(c.IntN(5), c.generateRangeRead)
	for i, actual := range t.getRanges(c.history[index].at, reads...) {
		t.requireRangeResult(reads[i], actual, c.history[index].scanRange(reads[i]))
	}
}

func (c *comparison) compareCommit(t *tester, index int) {
	request := c.generateRequest()
	// A stamped key may conflict with a read under its prefix even after opting out,
	// so such reads have no expected result.
	isAmbiguous := func(read kv.Range) bool {
		return slices.ContainsFunc(c.stampedWrites, func(write stampedWrite) bool {
			return write.historyIndex > index && bytes.Compare(read.Begin, write.prefixRange.End) < 0 && bytes.Compare(write.prefixRange.Begin, read.End) < 0
		})
	}
	request.ReadRanges = slices.DeleteFunc(request.ReadRanges, isAmbiguous)
	operation := fmt.Sprintf("Commit(%+v)", request)
	stamp, err := t.commitAt(c.history[index].at, request)
	if expectedKeys, _ := findConflicts(&request, c.history[index+1:]); len(expectedKeys) > 0 {
		conflict, isConflict := errors.AsType[*kv.ConflictError](err)
		if !isConflict {
			t.Fatalf("%s returned %v, expected a conflict on %x", operation, err, expectedKeys)
		}
		for _, key := range conflict.Keys {
			if !slices.ContainsFunc(expectedKeys, func(expected []byte) bool { return bytes.Equal(key, expected) }) {
				t.Fatalf("%s reported key %x, expected a subset of %x", operation, key, expectedKeys)
			}
		}
		return
	}
	t.requireError(operation, err, nil)
	last := c.history[len(c.history)-1]
	next := &snapshot{at: t.getReadVersion(), rows: last.rows}
	if len(request.Mutations) > 0 && (stamp.Version() <= last.at.Version || stamp.Version() > next.at.Version) {
		t.Fatalf("%s: version %d is outside (%d, %d]", operation, stamp.Version(), last.at.Version, next.at.Version)
	}
	next.applyRequest(&request, stamp, c.history[index+1:])
	for _, mutation := range request.Mutations {
		if mutation.Kind == kv.KindSetVersionstampedKey {
			c.stampedWrites = append(c.stampedWrites, stampedWrite{len(c.history), kv.PrefixRange(mutation.Key[:mutation.StampOffset])})
		}
	}
	c.history, c.createdTimes = append(c.history, next), append(c.createdTimes, time.Now())
}
