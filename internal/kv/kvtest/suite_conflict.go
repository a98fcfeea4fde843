package kvtest

import (
	"bytes"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func checkConflictDetection(t, other *tester) {
	keyRead := kv.CommitRequest{ReadKeys: newKeys("k")}
	rangeRead := kv.CommitRequest{ReadRanges: []kv.Range{newRange("k", "m")}}
	for _, testCase := range []struct {
		name           string
		reader, writer kv.CommitRequest
		expected       error
	}{
		{"set of a read key", keyRead, newWriteRequest(newSet("k", "1")), kv.ErrConflict},
		{"set to the same value", keyRead, newWriteRequest(newSet("k", "1")), kv.ErrConflict},
		{"clear of a read key", keyRead, newWriteRequest(kv.Clear([]byte("k"))), kv.ErrConflict},
		{"clear of an absent key", keyRead, newWriteRequest(kv.Clear([]byte("k"))), kv.ErrConflict},
		{"range clear from a read key", keyRead, newWriteRequest(kv.ClearRange(newRange("k", "l"))), kv.ErrConflict},
		{"write conflict key", keyRead, kv.CommitRequest{WriteKeys: newKeys("k")}, kv.ErrConflict},
		{"set of adjacent keys", keyRead, newWriteRequest(newSet("j\xff", "1"), newSet("k\x00", "1")), nil},
		{"range clear up to a read key", keyRead, newWriteRequest(kv.ClearRange(newRange("j", "k"))), nil},
		{"metadata change", keyRead, kv.CommitRequest{ChangesMetadata: true}, nil},
		{"insert at range begin", rangeRead, newWriteRequest(newSet("k", "1")), kv.ErrConflict},
		{"insert inside range", rangeRead, newWriteRequest(newSet("l", "1")), kv.ErrConflict},
		{"stamped insert inside range", rangeRead, newWriteRequest(newStampedSet("l", "", "1")), kv.ErrConflict},
		{"write conflict key inside range", rangeRead, kv.CommitRequest{WriteKeys: newKeys("l")}, kv.ErrConflict},
		{"overlapping range clear", rangeRead, newWriteRequest(kv.ClearRange(newRange("l", "n"))), kv.ErrConflict},
		{"insert at range end", rangeRead, newWriteRequest(newSet("m", "1")), nil},
		{"stamped insert outside range", rangeRead, newWriteRequest(newStampedSet("m", "", "1")), nil},
		{"writes that opt out", rangeRead, newWriteRequest(
			newSet("k", "2").WithoutConflict(), kv.Clear([]byte("l")).WithoutConflict(),
			kv.ClearRange(newRange("k", "m")).WithoutConflict()), nil},
		{"stamped insert that opts out, outside range", rangeRead, newWriteRequest(newStampedSet("m", "", "1").WithoutConflict()), nil},
		{"write after a stamped insert that opts out", keyRead, newWriteRequest(
			newStampedSet("m", "", "1").WithoutConflict(), newSet("k", "3")), kv.ErrConflict},
		{"write after one that opts out", keyRead, newWriteRequest(
			kv.ClearRange(newRange("a", "a")).WithoutConflict(), newSet("k", "3")), kv.ErrConflict},
		{"write and write", kv.CommitRequest{WriteKeys: newKeys("k")}, newWriteRequest(newSet("k", "4"), newSet("result", "")), nil},
	} {
		at := t.getReadVersion()
		other.commitRequest(testCase.writer)
		_, err := t.commitAt(at, testCase.reader)
		t.requireError(testCase.name+", commit without mutations", err, testCase.expected)

		testCase.reader.Mutations = []kv.Mutation{newSet("result", testCase.name)}
		_, err = t.commitAt(at, testCase.reader)
		t.requireError(testCase.name, err, testCase.expected)
		after := t.getReadVersion()
		if result := t.getValues(after, newKeys("result"))[0]; (string(result) == testCase.name) != (err == nil) {
			t.Fatalf("%s: commit returned %v, but the key it writes holds %q", testCase.name, err, result)
		}
		_, err = t.commitAt(after, testCase.reader)
		t.requireError(testCase.name+", commit at a later version", err, nil)
	}
}

func checkConflictingKeys(t, other *tester) {
	request := kv.CommitRequest{ReadKeys: newKeys("c", "a", "b"), ReadRanges: []kv.Range{newRange("p", "r"), newRange("k", "m")}}
	for writtenKey, expectedKey := range map[string]string{"b": "b", "l": "k"} {
		at := t.getReadVersion()
		other.commitMutations(newSet(writtenKey, "1"))
		_, err := t.commitAt(at, request)
		conflict, isConflict := errors.AsType[*kv.ConflictError](err)
		if !isConflict {
			t.Fatalf("Commit after a write of %q returned %v, expected a *kv.ConflictError", writtenKey, err)
		}
		if !slices.EqualFunc(conflict.Keys, newKeys(expectedKey), bytes.Equal) {
			t.Fatalf("conflicting keys are %q, expected only %q", conflict.Keys, expectedKey)
		}
	}
}

// checkReservationIsOnlyAHint abandons a reservation, which must not block others forever.
func checkReservationIsOnlyAHint(t, other *tester) {
	at := t.getReadVersion()
	other.commitMutations(newSet("k", "1"))
	for range 2 {
		_, err := t.commitAt(at, kv.CommitRequest{ReservationID: 7, ReadKeys: newKeys("k"), Mutations: []kv.Mutation{newSet("k", "2")}})
		t.requireError("Commit of a stale read with a reservation", err, kv.ErrConflict)
	}
	err := kv.RunTransaction(t.ctx, other.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(newSet("k", "3"))
		return nil
	})
	t.requireError("write of a reserved key", err, nil)
	t.requireContents(t.getReadVersion(), "k", "3")
}
