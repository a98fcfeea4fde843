package conflict

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// An attempt reserves its conflicting keys for twice the time since the previous
	// attempt, so that a slow retry is covered too, and for at least reservationDuration.
	reservationDuration = 100 * time.Millisecond
	// advanceReservationDuration covers a transaction's read, evaluation and commit under load.
	advanceReservationDuration = 300 * time.Millisecond
	// On a slow network that takes longer: up to advanceDelayFactor times the age of the request's read version.
	advanceDelayFactor kv.Version = 4
	// priorityRetention is how long a reservation keeps its age, and at most its keys, without an attempt.
	priorityRetention   = time.Second
	maxReservationCount = 16384
	maxReservedKeyCount = 1 << 20 // in all reservations
	// From this attempt on, a reservation takes all its point reads: a transaction
	// with many keys could otherwise conflict on another of them each time.
	fullReservationAttemptCount = 3
)

// reservation protects the keys of one transaction across its attempts. Only an
// older reservation can block it, and nothing waits, so there is no deadlock.
type reservation struct {
	id                     uint64
	sequence               uint64 // lower is older
	lastAttempt, keyExpiry kv.Version
	attemptCount           int
	keyHashes              []uint64
	series                 *reservationSeries
}

// reservationSeries holds the reservations of one writer. It has at least one.
type reservationSeries struct {
	reservations []*reservation
	// keyExpiry is a lease on all their keys, which each request in advance with a new id renews. So a
	// slow writer keeps its keys for up to priorityRetention, and a stopped or blocked one does not.
	keyExpiry kv.Version
}

// reservationSet methods accept a nil owner: a transaction with no reservation.
type reservationSet struct {
	byID         map[uint64]*reservation
	byKey        map[uint64]*reservation
	keyCount     int // the total length of all keyHashes
	lastSequence uint64
	nextExpiry   kv.Version
	bySeries     map[uint64]*reservationSeries
}

func newReservationSet() reservationSet {
	return reservationSet{byID: map[uint64]*reservation{}, byKey: map[uint64]*reservation{}, bySeries: map[uint64]*reservationSeries{}}
}

func (s *reservationSet) getOrCreate(id uint64, version kv.Version) *reservation {
	if id == 0 {
		return nil
	}
	owner := s.byID[id]
	if owner == nil {
		if len(s.byID) >= maxReservationCount {
			return nil
		}
		series := s.bySeries[kv.GetReservationSeries(id)]
		if series == nil {
			series = new(reservationSeries)
			s.bySeries[kv.GetReservationSeries(id)] = series
		}
		s.lastSequence++
		owner = &reservation{id: id, sequence: s.lastSequence, lastAttempt: version, series: series}
		s.byID[id], series.reservations = owner, append(series.reservations, owner)
	}
	owner.keyExpiry = version + max(wire.VersionsIn(reservationDuration), 2*(version-owner.lastAttempt))
	owner.lastAttempt = version
	owner.attemptCount++
	return owner
}

func (s *reservationSet) isBlocked(owner *reservation, hash uint64, version kv.Version) bool {
	holder := s.byKey[hash]
	if holder == nil || version >= max(holder.keyExpiry, holder.series.keyExpiry) {
		return false
	}
	return owner == nil || (holder.sequence < owner.sequence && !kv.IsSameReservationSeries(holder.id, owner.id))
}

func (s *reservationSet) reserveKey(owner *reservation, hash uint64, version kv.Version) {
	if owner == nil || hash == rangeHash || s.byKey[hash] == owner ||
		s.keyCount == maxReservedKeyCount || s.isBlocked(owner, hash, version) {
		return
	}
	owner.keyHashes = append(owner.keyHashes, hash)
	s.keyCount++
	s.byKey[hash] = owner
}

// reserveInAdvance decides a transaction with IsReservation. It conflicts on the reads that are blocked.
func (t *Table) reserveInAdvance(owner *reservation, transaction *Transaction, version kv.Version) (Verdict, []int) {
	if owner != nil {
		slowDuration := min(advanceDelayFactor*(version-transaction.readVersion), wire.VersionsIn(priorityRetention))
		owner.keyExpiry = max(owner.keyExpiry, version+max(wire.VersionsIn(advanceReservationDuration), slowDuration))
		if owner.attemptCount == 1 {
			owner.series.keyExpiry = owner.keyExpiry
		}
	}
	var blockedIndexes []int
	for index, hash := range transaction.readHashes {
		if t.reservations.isBlocked(owner, hash, version) {
			blockedIndexes = append(blockedIndexes, index)
		}
		t.reservations.reserveKey(owner, hash, version)
	}
	if len(blockedIndexes) > 0 {
		return Conflicted, blockedIndexes
	}
	return Committed, nil
}

// release ends owner and the earlier reservations of its series. A writer may have skipped ids between them.
func (s *reservationSet) release(owner *reservation) {
	if owner != nil {
		s.removeFromSeries(owner.series, func(r *reservation) bool { return kv.IsReservationEndedBy(r.id, owner.id) })
	}
}

func (s *reservationSet) removeFromSeries(series *reservationSeries, isEnded func(*reservation) bool) {
	seriesID := kv.GetReservationSeries(series.reservations[0].id)
	series.reservations = slices.DeleteFunc(series.reservations, func(r *reservation) bool {
		if !isEnded(r) {
			return false
		}
		s.remove(r)
		return true
	})
	if len(series.reservations) == 0 {
		delete(s.bySeries, seriesID)
	}
}

func (s *reservationSet) remove(owner *reservation) {
	delete(s.byID, owner.id)
	s.keyCount -= len(owner.keyHashes)
	for _, hash := range owner.keyHashes {
		if s.byKey[hash] == owner {
			delete(s.byKey, hash)
		}
	}
}

func (s *reservationSet) expire(version kv.Version) {
	if version < s.nextExpiry {
		return
	}
	s.nextExpiry = version + wire.VersionsIn(reservationDuration)
	for _, series := range s.bySeries {
		s.removeFromSeries(series, func(r *reservation) bool { return version >= r.lastAttempt+wire.VersionsIn(priorityRetention) })
	}
}
