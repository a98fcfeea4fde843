package kvtest

import (
	"bytes"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func (t *tester) skipUnless(isOffered bool) {
	if !isOffered {
		t.Skip("the store does not offer this capability")
	}
}

// newAddRequest returns an add on the key "k" that also writes a copy of its value.
func newAddRequest(shape string, counter kv.Counter, constants string) kv.CommitRequest {
	request := kv.CommitRequest{ReadKeys: newKeys("other", "k")}
	request.Adds = []kv.Add{{ReadIndex: 1, Shape: []byte(shape), Counters: []kv.Counter{counter}, Constants: []byte(constants)}}
	if counter.Delta != 0 {
		request.Mutations = []kv.Mutation{newSet("k", constants), newSet("copy", constants).WithoutConflict(), newSet("plain", constants)}
		request.Mutations[0].AddNumber = 1
		request.Mutations[1].AddNumber = 1
	}
	return request
}

func checkAddsAreCorrected(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Adds)
	at := t.getReadVersion()
	for _, step := range []struct {
		client             *tester
		delta              int64
		constants          string
		expectedCorrection []byte
	}{
		{other, 5, "first", nil},
		{t, -8, "second", kv.AppendCorrection(nil, []int64{5}, []byte("first"))},
		{other, 1, "third", kv.AppendCorrection(nil, []int64{-3}, []byte("second"))},
	} {
		request := newAddRequest("shape", kv.Counter{Value: 10, Delta: step.delta, Max: 100}, step.constants)
		_, err := step.client.commitAt(at, request)
		t.requireError("Commit of the add "+step.constants, err, nil)
		if actual := request.Adds[0].Correction; !bytes.Equal(actual, step.expectedCorrection) {
			t.Fatalf("add %s: Correction is %x, expected %x", step.constants, actual, step.expectedCorrection)
		}
		corrected := step.constants + string(step.expectedCorrection)
		t.requireContents(t.getReadVersion(), "copy", corrected, "k", corrected, "plain", step.constants)
	}
}

func checkAddConflicts(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Adds)
	credit := newAddRequest("shape", kv.Counter{Value: 10, Delta: 5, Max: 100}, "")
	for name, testCase := range map[string]struct {
		earlier  []kv.CommitRequest
		request  kv.CommitRequest
		expected error
	}{
		"at the bounds":           {[]kv.CommitRequest{credit}, newAddRequest("shape", kv.Counter{Value: 10, Delta: 1, Min: 15, Max: 15}, ""), nil},
		"above the maximum":       {[]kv.CommitRequest{credit}, newAddRequest("shape", kv.Counter{Value: 10, Delta: 1, Max: 14}, ""), kv.ErrConflict},
		"below the minimum":       {[]kv.CommitRequest{credit}, newAddRequest("shape", kv.Counter{Value: 10, Delta: 1, Min: 16, Max: 20}, ""), kv.ErrConflict},
		"unchanged, below it":     {nil, newAddRequest("shape", kv.Counter{Value: 10, Delta: 1, Min: 15, Max: 15}, ""), kv.ErrConflict},
		"test within the bounds":  {[]kv.CommitRequest{credit}, newAddRequest("shape", kv.Counter{Value: 10, Max: 15}, ""), nil},
		"test outside the bounds": {[]kv.CommitRequest{credit}, newAddRequest("shape", kv.Counter{Value: 10, Max: 14}, ""), kv.ErrConflict},
		"another shape":           {[]kv.CommitRequest{credit}, newAddRequest("other", kv.Counter{Value: 10, Delta: 1, Max: 100}, ""), kv.ErrConflict},
		"ordinary read":           {[]kv.CommitRequest{credit}, kv.CommitRequest{ReadKeys: newKeys("k")}, kv.ErrConflict},
		"set before an add":       {[]kv.CommitRequest{newWriteRequest(newSet("k", "")), credit}, credit, kv.ErrConflict},
		"set after an add":        {[]kv.CommitRequest{credit, newWriteRequest(newSet("k", ""))}, credit, kv.ErrConflict},
		"range clear":             {[]kv.CommitRequest{newWriteRequest(kv.ClearRange(newRange("j", "l")))}, credit, kv.ErrConflict},
		"write of another read":   {[]kv.CommitRequest{newWriteRequest(newSet("other", ""))}, credit, kv.ErrConflict},
	} {
		t.commitMutations(newSet("k", ""))
		at := t.getReadVersion()
		for _, earlier := range testCase.earlier {
			other.commitRequest(earlier)
		}
		_, err := t.commitAt(at, testCase.request)
		t.requireError(name, err, testCase.expected)
	}
}

func checkInvalidAdds(t, _ *tester) {
	requests := map[string]kv.CommitRequest{
		"read index outside the read set": {ReadKeys: newKeys("k"), Adds: []kv.Add{{ReadIndex: 1}}},
		"repeated read index":             {ReadKeys: newKeys("k"), Adds: make([]kv.Add, 2)},
		"oversized counter":               newAddRequest("", kv.Counter{Delta: kv.MaxCounterMagnitude + 1}, ""),
		"add number with no add":          {Mutations: newAddRequest("", kv.Counter{Delta: 1}, "").Mutations},
	}
	var tooMany kv.CommitRequest
	for i := range kv.MaxAddCount + 1 {
		tooMany.ReadKeys = append(tooMany.ReadKeys, []byte{1, byte(i >> 8), byte(i)})
		tooMany.Adds = append(tooMany.Adds, kv.Add{ReadIndex: i})
	}
	requests["too many adds"] = tooMany
	if !t.store.GetCapabilities().Adds {
		requests["add that is not offered"] = newAddRequest("", kv.Counter{Delta: 1}, "")
	}
	for name, request := range requests {
		_, err := t.commitAt(t.getReadVersion(), request)
		t.requireError(name, err, kv.ErrInvalidRequest)
	}
}

func checkOldestReservationWins(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Reservations)
	const olderID, youngerID = 7, 8
	newRequest := func(reservationID uint64) kv.CommitRequest {
		return kv.CommitRequest{ReservationID: reservationID, ReadKeys: newKeys("k"), Mutations: []kv.Mutation{newSet("k", "2")}}
	}
	stale := t.getReadVersion()
	other.commitMutations(newSet("k", "1"))
	at := t.getReadVersion()
	_, err := t.commitAt(stale, newRequest(olderID))
	t.requireError("stale read with a reservation", err, kv.ErrConflict)
	for _, reservationID := range []uint64{0, youngerID} {
		_, err = other.commitAt(at, newRequest(reservationID))
		t.requireError("write of a reserved key", err, kv.ErrConflict)
	}
	for _, reservationID := range []uint64{olderID, youngerID, 0} {
		t.commitRequest(newRequest(reservationID))
	}
}

func checkConflictKeysAreExact(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().ExactConflictKeys)
	at := t.getReadVersion()
	other.commitMutations(newSet("b", "1"), newSet("c", "1").WithoutConflict())
	_, err := other.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("b"), WriteKeys: newKeys("a")})
	t.requireError("stale read", err, kv.ErrConflict)
	_, err = t.commitAt(at, kv.CommitRequest{ReadKeys: newKeys("a", "b", "b\x00", "c")})
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	if !isConflict || !slices.EqualFunc(conflict.Keys, newKeys("b"), bytes.Equal) {
		t.Fatalf("Commit returned %#v, expected a conflict on only the key that a committed transaction wrote", err)
	}
}

func checkFreshReads(t, other *tester) {
	reader := t.store.GetCapabilities().FreshReader
	t.skipUnless(reader != nil)
	for _, value := range []string{"1", "2"} {
		t.getRecentReadVersion()
		stamp := other.commitMutations(newSet("k", value))
		values, at, err := reader.GetFresh(t.ctx, newKeys("k", "absent"))
		t.requireError("GetFresh", err, nil)
		if string(values[0]) != value || values[1] != nil || at.Version < stamp.Version() {
			t.Fatalf("GetFresh returned %q at version %d, after the commit of %q at %d", values, at.Version, value, stamp.Version())
		}
		other.commitMutations(newSet("l", value))
		read := kv.RangeRead{Range: newRange("k", "m")}
		results, at, err := reader.GetFreshRanges(t.ctx, []kv.RangeRead{read})
		t.requireError("GetFreshRanges", err, nil)
		t.requireRows("GetFreshRanges", results[0].Rows, t.listRows(at))
		t.requireContents(at, "k", value, "l", value)
	}
}

func checkBulkReads(t, other *tester) {
	reader := t.store.GetCapabilities().BulkReader
	t.skipUnless(reader != nil)
	large := bytes.Repeat([]byte("v"), kv.MaxValueSize)
	other.commitMutations(kv.Set([]byte("k"), large))
	at := t.getReadVersion()
	other.commitMutations(newSet("k", "later"))
	values, err := reader.GetLargeValues(t.ctx, at.Version, newKeys("absent", "k"))
	t.requireError("GetLargeValues", err, nil)
	if values[0] != nil || !bytes.Equal(values[1], large) {
		t.Fatalf("GetLargeValues returned %.20q, expected the values at its version", values)
	}
}

func checkReservationInAdvance(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Reservations)
	const firstID, otherID uint64 = 7, 8
	secondID := kv.GetNextReservationID(firstID)
	stale := t.getReadVersion()
	other.commitMutations(newSet("a", "1"))
	reserveKeys := func(reservationID uint64, keys ...string) error {
		request := kv.CommitRequest{ReservationID: reservationID, IsReservation: true, ReadKeys: newKeys(keys...)}
		_, err := t.commitAt(stale, request)
		return err
	}
	writeKey := func(reservationID uint64, key string) error {
		request := kv.CommitRequest{ReservationID: reservationID, Mutations: []kv.Mutation{newSet(key, "2")}}
		_, err := other.commitAt(stale, request)
		return err
	}
	t.requireError("reservation of a changed key", reserveKeys(firstID, "a", "b"), nil)
	t.requireError("reservation in the same series", reserveKeys(secondID, "b"), nil)
	t.requireError("reservation of a reserved key", reserveKeys(otherID, "b", "c"), kv.ErrConflict)
	for _, key := range []string{"a", "b", "c"} {
		t.requireError("write of a reserved key", writeKey(0, key), kv.ErrConflict)
	}
	t.requireError("write of a key that the series holds", writeKey(secondID, "a"), nil)
	for _, key := range []string{"a", "b"} {
		t.requireError("write of a key that the series has released", writeKey(0, key), nil)
	}
	t.requireError("write of another series' key", writeKey(0, "c"), kv.ErrConflict)
	t.requireError("reservation without an id", reserveKeys(0, "a"), kv.ErrInvalidRequest)
}

func checkAddsAreNotReserved(t, other *tester) {
	t.skipUnless(t.store.GetCapabilities().Reservations && t.store.GetCapabilities().Adds)
	stale := t.getReadVersion()
	other.commitMutations(newSet("k", "1"))
	request := kv.CommitRequest{
		ReservationID: 7, ReadKeys: newKeys("k"), Mutations: []kv.Mutation{newSet("k", "2")},
		Adds: []kv.Add{{Shape: []byte{1}, Counters: []kv.Counter{{Delta: 1}}}},
	}
	for range 2 * kv.ReservationThreshold {
		_, err := t.commitAt(stale, request)
		t.requireError("add after another write", err, kv.ErrConflict)
	}
	other.commitMutations(newSet("k", "3"))
}
