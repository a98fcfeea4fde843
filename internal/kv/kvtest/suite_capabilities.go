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
		Adds: []kv.Add{{Fields: kv.EncodeFields(NewCounter("a", 1, 100))}},
	}
	for range 2 * kv.ReservationThreshold {
		_, err := t.commitAt(stale, request)
		t.requireError("add after another write", err, kv.ErrConflict)
	}
	other.commitMutations(newSet("k", "3"))
}
