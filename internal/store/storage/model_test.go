package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const modelKeyCount = 500

func newRandomRange(random *rand.Rand, maxLength int) kv.Range {
	begin := random.IntN(modelKeyCount)
	return kv.Range{Begin: getRowKey(begin), End: getRowKey(begin + random.IntN(maxLength))}
}

func TestSpanSetMatchesKeySet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var spans spanset.Set
	var expected [2 * modelKeyCount]bool
	for range 1000 {
		changed, isAdded := newRandomRange(random, 40), random.IntN(2) == 0
		if isAdded {
			spans = spans.AddRanges([]kv.Range{changed})
		} else {
			spans = spans.SubtractSpans(spanset.Set{}.AddRanges([]kv.Range{changed}))
		}
		for index := range expected {
			if changed.Contains(getRowKey(index)) {
				expected[index] = isAdded
			}
			if spans.ContainsKey(getRowKey(index)) != expected[index] {
				t.Fatalf("key %d in %q: expected %t", index, spans, expected[index])
			}
		}
	}
}

// applyRandomMutations changes rows, and returns the mutations. Runs of clears create empty spans.
func applyRandomMutations(random *rand.Rand, rows map[string]string) (mutations []kv.Mutation) {
	for range random.IntN(12) {
		switch index, choice := random.IntN(modelKeyCount), random.IntN(100); {
		case choice < 2:
			cleared := newRandomRange(random, 30)
			mutations = append(mutations, kv.ClearRange(cleared))
			maps.DeleteFunc(rows, func(key, _ string) bool { return cleared.Contains([]byte(key)) })
		case choice < 4:
			for offset := range 1 + random.IntN(200) {
				mutations = append(mutations, kv.Clear(getRowKey(index+offset)))
				delete(rows, string(getRowKey(index+offset)))
			}
		default:
			value := bytes.Repeat([]byte{byte('a' + choice%26)}, random.IntN(3)*random.IntN(200))
			mutations, rows[string(getRowKey(index))] = append(mutations, kv.Set(getRowKey(index), value)), string(value)
		}
	}
	return mutations
}

func scanModel(rows map[string]string, scan kv.RangeRead) (expected []string) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if scan.Contains([]byte(key)) {
			expected = append(expected, key+"="+rows[key])
		}
	}
	if scan.Reverse {
		slices.Reverse(expected)
	}
	return expected[:min(len(expected), scan.RowLimit)]
}

func TestReadsMatchModelAtEveryVersion(t *testing.T) {
	sizes := engine.NewSizes(1<<20, 1)
	sizes.FileBytes, sizes.BlockBytes = 1, 4<<10 // range clears then span several files of a flush
	n, random := newSizedNode(t, vfs.NewMem(), "/storage", sizes), rand.New(rand.NewPCG(1, 1))
	rows, history, maxSpanCount := map[string]string{}, []map[string]string{}, 0
	for step := range 3000 {
		n.commitStep(encodeMutations(applyRandomMutations(random, rows)...))
		history = append(history, maps.Clone(rows))
		if random.IntN(2) == 0 {
			n.advanceSearch()
		}
		if random.IntN(40) == 0 {
			n.advanceFlush()
		}
		maxSpanCount = max(maxSpanCount, len(n.emptySpans.spans))
		for _, age := range []int{0, random.IntN(min(step, 3) + 1), random.IntN(min(step, 300) + 1)} {
			version, expectedRows := n.version-kv.Version(age)*wire.VersionsIn(stepInterval), history[step-age]
			scan := newScan(version, newRandomRange(random, modelKeyCount), 1+random.IntN(30), random.IntN(3) == 0)
			result, expected := n.runRead(scan), scanModel(expectedRows, scan.RangeRead)
			if actual := formatRows(result.Rows); !slices.Equal(actual, expected) || result.More != (len(expected) == scan.RowLimit) {
				t.Fatalf("step %d, age %d, scan %q: rows %.20q, expected %.20q", step, age, scan.Range, actual, expected)
			}
			for range 10 {
				key := getRowKey(random.IntN(modelKeyCount))
				value, isPresent := expectedRows[string(key)]
				if result := n.runRead(newGet(version, key)); (result.Status == wire.ReadValue) != isPresent || string(result.Value) != value {
					t.Fatalf("step %d, age %d, key %s: status %d, value %.9q, expected %t, %.9q", step, age, key, result.Status, result.Value, isPresent, value)
				}
			}
		}
	}
	if maxSpanCount < 3 {
		t.Errorf("the workload produced only %d empty spans", maxSpanCount)
	}
}

// advanceQueue appends count rows to a queue of 1,000 and clears its oldest. Row 100 is never cleared.
func (n *localNode) advanceQueue(nextIndex *int, count int) {
	var mutations []kv.Mutation
	for range count {
		mutations = append(mutations, kv.Set(fmt.Appendf(nil, "queue-%09d", *nextIndex), nil))
		if oldest := *nextIndex - 1000; oldest >= 0 && oldest != 100 {
			mutations = append(mutations, kv.Clear(fmt.Appendf(nil, "queue-%09d", oldest)))
		}
		*nextIndex++
	}
	n.commitStep(encodeMutations(mutations...))
}

func (n *localNode) scanQueueHead() wire.ReadResult {
	return n.runRead(newScan(n.version, kv.PrefixRange([]byte("queue-")), 25, false))
}

func TestQueueHeadScanSkipsFewTombstonesEvenIfItIsRare(t *testing.T) {
	n, nextIndex := newLocalNode(t, vfs.NewMem(), "/storage", 64<<20), 0
	for step := range 500 {
		n.advanceQueue(&nextIndex, 100)
		if step == 50 {
			n.scanQueueHead()
		}
		n.advanceSearch()
	}
	skippedBefore := testutil.ToFloat64(n.role.metrics.skippedEntries)
	rows := formatRows(n.scanQueueHead().Rows)
	if skippedCount := testutil.ToFloat64(n.role.metrics.skippedEntries) - skippedBefore; skippedCount > 1000 || rows[0] != "queue-000000100=" || rows[1] != "queue-000049000=" {
		t.Errorf("the scan skipped %v entries and returned %q", skippedCount, rows[:2])
	}
}

func TestFirstScanOfAQueueSkipsOnlyItsEarliestTombstones(t *testing.T) {
	n, nextIndex := newLocalNode(t, vfs.NewMem(), "/storage", 64<<20), 0
	for range 500 {
		n.advanceQueue(&nextIndex, 100)
		n.advanceSearch()
	}
	rows := formatRows(n.scanQueueHead().Rows)
	if skippedCount := testutil.ToFloat64(n.role.metrics.skippedEntries); skippedCount > 2*clearsPerDiscovery || rows[0] != "queue-000000100=" || rows[1] != "queue-000049000=" {
		t.Errorf("the scan skipped %v of 49,000 tombstones and returned %q", skippedCount, rows[:2])
	}
}

func TestMedianKeyHalvesTheBytes(t *testing.T) {
	n, random := newLocalNode(t, vfs.NewMem(), "/storage", 64<<20), rand.NewChaCha8([32]byte{})
	n.commitStep(encodeMutations(parseSet("a=outlier"), parseSet("z=outlier")))
	for index := range 2000 {
		value := make([]byte, 1000)
		_, _ = random.Read(value)
		n.commitStep(encodeMutations(kv.Set(getRowKey(index), value)))
	}
	n.advanceFlush()
	n.advanceFlush()
	r := rangeLoad{bounds: allKeys, periodCount: 1}
	r.updateSize(n.database, 4<<20)
	if r.report.SizeSplitKey != nil {
		t.Errorf("split key %q of %d bytes, expected none below 4 MiB", r.report.SizeSplitKey, r.report.Bytes)
	}
	r.updateSize(n.database, 1<<20)
	if !(kv.Range{Begin: getRowKey(800), End: getRowKey(1200)}).Contains(r.report.SizeSplitKey) {
		t.Errorf("split key %q of %d bytes, expected one near row 1000", r.report.SizeSplitKey, r.report.Bytes)
	}
}

func TestRangeBelowTheResolutionOfTheSizeEstimateHasNoSplitKey(t *testing.T) {
	n, random := newLocalNode(t, vfs.NewMem(), "/storage", 64<<20), rand.NewChaCha8([32]byte{})
	const fileCount = 3
	for file := range fileCount {
		for index := file; index < 300; index += fileCount {
			value := make([]byte, 1000)
			_, _ = random.Read(value)
			n.commitStep(encodeMutations(kv.Set(getRowKey(index), value)))
		}
		n.advanceFlush()
		n.advanceFlush()
	}
	r := rangeLoad{bounds: kv.Range{Begin: getRowKey(10), End: getRowKey(14)}, periodCount: 1}
	r.updateSize(n.database, 0)
	if r.report.Bytes < minSplitBytes || r.report.SizeSplitKey != nil {
		t.Errorf("split key %q at an estimate of %d bytes, expected none for 4 rows", r.report.SizeSplitKey, r.report.Bytes)
	}
}

func TestLoadSplitKeyExistsOnlyIfItDividesTheLoad(t *testing.T) {
	for name, testCase := range map[string]struct {
		getKey   func(period, index int) []byte
		expected bool
	}{
		"uniform":     {func(_, index int) []byte { return getRowKey(index) }, true},
		"two tails":   {func(period, index int) []byte { return getRowKey(index%5/3*50000 + period*100 + index) }, true},
		"append tail": {func(period, index int) []byte { return getRowKey(period*100 + index) }, false},
		"hot row":     {func(_, index int) []byte { return getRowKey(index / 60) }, false},
	} {
		var r rangeLoad
		for period := range 100 {
			counts := periodCounts{sampleCount: minSplitSampleCount}
			for index := range counts.sampleCount {
				counts.samples = append(counts.samples, keySample{testCase.getKey(period, index), index})
			}
			r.updateLoadSplitKeys(counts)
		}
		if hasKey := r.report.LoadSplitKeys != nil; hasKey != testCase.expected {
			t.Errorf("%s: split key %q", name, r.report.LoadSplitKeys)
		}
	}
}

func TestOnlyBoundariesInsideARangeClearAreReportedAsCleared(t *testing.T) {
	for cleared, expected := range map[string]bool{"a-c": true, "b-d": true, "b-c": false, "c-e": false, "a-b": false} {
		n, tracked := newLocalNode(t, vfs.NewMem(), "/storage", 1<<20), &rangeLoad{bounds: kv.Range{Begin: []byte("b"), End: []byte("d")}}
		n.load.ranges, n.pipeline.assignment.received.keys = []*rangeLoad{tracked}, spanset.Set{tracked.bounds}
		n.commitStep(encodeMutations(kv.ClearRange(kv.Range{Begin: []byte(cleared[:1]), End: []byte(cleared[2:])})))
		if actual := n.load.measureRanges(t.Context(), n.database, 0).Ranges[0].WasCleared; actual != expected {
			t.Errorf("range b-d after a clear of %s: WasCleared is %t, expected %t", cleared, actual, expected)
		}
	}
}

// BenchmarkQueueHead reads the oldest 25 rows of a queue after ten seconds of
// 50,000 inserts and clears per second.
func BenchmarkQueueHead(b *testing.B) {
	for _, hasEmptySpans := range []bool{false, true} {
		b.Run(fmt.Sprintf("empty_spans=%t", hasEmptySpans), func(b *testing.B) {
			n, nextIndex := newLocalNode(b, vfs.Default, b.TempDir(), 2<<30), 0
			for step := range 5000 {
				n.advanceQueue(&nextIndex, 100)
				if step == 50 {
					n.scanQueueHead()
				}
				if hasEmptySpans && (n.emptySpans.isSearching || step%int(searchInterval/stepInterval) == 0) {
					n.advanceSearch()
				}
			}
			for b.Loop() {
				n.scanQueueHead()
			}
		})
	}
}
