package kvtest

import (
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func checkAbsentAndEmptyValues(t, _ *tester) {
	t.commitMutations(newSet("\x00", "lowest"), newSet("empty", ""), kv.Set([]byte("nil"), nil), newSet("\xfd\xff", "highest"))
	at := t.getReadVersion()
	keys := newKeys("\xfd\xff", "absent", "empty", "nil", "\x00", "\xfd\xff")
	expected := [][]byte{[]byte("highest"), nil, {}, {}, []byte("lowest"), []byte("highest")}
	if actual := t.getValues(at, keys); !slices.EqualFunc(actual, expected, areValuesEqual) {
		t.Fatalf("Get(%q) = %#v, expected %#v", keys, actual, expected)
	}
	t.requireContents(at, "\x00", "lowest", "empty", "", "nil", "", "\xfd\xff", "highest")
	t.getValues(at, nil)
	t.getRanges(at)
}

func checkSnapshotReads(t, other *tester) {
	t.commitMutations(newSet("a", "1"), newSet("b", "1"), newSet("c", "1"))
	before := t.getReadVersion()
	retainedValues, retainedRows := t.getValues(before, newKeys("a")), t.listRows(before)
	other.commitMutations(newSet("a", "2"), kv.Clear([]byte("b")), kv.ClearRange(newRange("c", "d")), newSet("d", "2"))
	t.requireContents(before, "a", "1", "b", "1", "c", "1")
	other.requireContents(before, "a", "1", "b", "1", "c", "1")
	if values := t.getValues(before, newKeys("d", "c")); values[0] != nil || string(values[1]) != "1" {
		t.Fatalf("keys d and c at the earlier version are %q, expected absent and 1", values)
	}
	t.requireContents(t.getReadVersion(), "a", "2", "d", "2")
	if string(retainedValues[0]) != "1" || string(retainedRows[0].Value) != "1" || string(retainedRows[1].Key) != "b" {
		t.Fatalf("later calls changed returned slices to %q and %q", retainedValues, retainedRows)
	}
}

func checkRangeBoundsAndLimits(t, _ *tester) {
	const value = "123" // Each row is 4 bytes.
	t.commitMutations(newSet("a", value), newSet("b", value), newSet("c", value), newSet("d", value))
	all := newRange("", "z")
	cases := []struct {
		read         kv.RangeRead
		expectedKeys string
		expectedMore bool
	}{
		{kv.RangeRead{Range: newRange("b", "d")}, "bc", false},
		{kv.RangeRead{Range: newRange("b", "d"), Reverse: true}, "cb", false},
		{kv.RangeRead{Range: newRange("b\x00", "d\x00")}, "cd", false},
		{kv.RangeRead{Range: newRange("b", "b")}, "", false},
		{kv.RangeRead{Range: newRange("d", "b")}, "", false},
		{kv.RangeRead{}, "", false},
		{kv.RangeRead{Range: newRange("x", "z"), RowLimit: 1}, "", false},
		{kv.RangeRead{Range: all, RowLimit: 2}, "ab", true},
		{kv.RangeRead{Range: all, RowLimit: 2, Reverse: true}, "dc", true},
		{kv.RangeRead{Range: all, RowLimit: 4}, "abcd", true},
		{kv.RangeRead{Range: all, RowLimit: 5, ByteLimit: 17}, "abcd", false},
		{kv.RangeRead{Range: all, ByteLimit: 1}, "a", true},
		{kv.RangeRead{Range: all, ByteLimit: 8, RowLimit: 3}, "ab", true},
		{kv.RangeRead{Range: all, ByteLimit: 9, Reverse: true}, "dcb", true},
	}
	var reads []kv.RangeRead
	for _, testCase := range cases {
		reads = append(reads, testCase.read)
	}
	for i, actual := range t.getRanges(t.getReadVersion(), reads...) {
		expected := kv.RangeResult{More: cases[i].expectedMore}
		for _, key := range []byte(cases[i].expectedKeys) {
			expected.Rows = append(expected.Rows, kv.Row{Key: []byte{key}, Value: []byte(value)})
		}
		t.requireRangeResult(reads[i], actual, expected)
	}
}

func (t *tester) requireRangeResult(read kv.RangeRead, actual, expected kv.RangeResult) {
	t.Helper()
	operation := fmt.Sprintf("GetRanges(%+v)", read)
	t.requireRows(operation, actual.Rows, expected.Rows)
	if actual.More != expected.More {
		t.Fatalf("%s: More is %t, expected %t", operation, actual.More, expected.More)
	}
}

// checkLargeReads reads more than a store is likely to return in one message.
func checkLargeReads(t, _ *tester) {
	const commitCount, rowsPerCommit, rowSize = 6, 1000, 500
	var rows []kv.Row
	var keys [][]byte
	for range commitCount {
		var mutations []kv.Mutation
		for range rowsPerCommit {
			key := fmt.Appendf(nil, "%010d", len(rows))
			value := fmt.Appendf(nil, "%0*d", rowSize-len(key), len(rows))
			rows, keys = append(rows, kv.Row{Key: key, Value: value}), append(keys, key)
			mutations = append(mutations, kv.Set(key, value))
		}
		t.commitMutations(mutations...)
	}
	at := t.getReadVersion()
	for _, count := range []int{len(keys), 1} { // the version stays valid after a large read
		for i, value := range t.getValues(at, keys[:count]) {
			if !areValuesEqual(value, rows[i].Value) {
				t.Fatalf("key %s is %q, expected %q", keys[i], value, rows[i].Value)
			}
		}
	}
	requireResult := func(read kv.RangeRead, expected kv.RangeResult) {
		at := t.getReadVersion()
		t.requireRangeResult(read, t.getRanges(at, read)[0], expected)
		t.getValues(at, keys[:1])
	}
	for _, reverse := range []bool{false, true} {
		read := kv.RangeRead{Range: newRange("0", "1"), Reverse: reverse}
		requireResult(read, kv.RangeResult{Rows: rows})
		read.RowLimit = 5000
		requireResult(read, kv.RangeResult{Rows: rows[:5000], More: true})
		read.ByteLimit = 3000*rowSize + 1
		requireResult(read, kv.RangeResult{Rows: rows[:3001], More: true})
		slices.Reverse(rows)
	}
}

func checkSplitChangesNoResult(t, other *tester) {
	splitter := t.store.GetCapabilities().Splitter
	t.skipUnless(splitter != nil)
	t.commitMutations(newSet("a", "1"), newSet("b", "1"), newSet("c", "1"), newSet("d", "1"))
	for range 2 {
		err := splitter.SplitAt(t.ctx, newKeys("b", "bb", "d"))
		t.requireError("SplitAt", err, nil)
		t.requireContents(t.getReadVersion(), "a", "1", "b", "1", "c", "1", "d", "1")
	}
	other.commitMutations(kv.ClearRange(newRange("aa", "cc")), newSet("d", "2"))
	t.requireContents(t.getReadVersion(), "a", "1", "d", "2")
}
