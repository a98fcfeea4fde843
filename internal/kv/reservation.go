package kv

import (
	"cmp"
	"errors"
	"slices"
)

// Reservation ids form series, so that one writer can have several transactions in flight on the
// same keys. The low bits of an id name its series, and the high bits count within it.
// Reservations of one series never block each other. The end of one also ends all
// before it. A store should decide one client's transactions of a series in the order of their Commit calls.

const reservationStep uint64 = 1 << 40

// GetReservationID returns an id in the series of seriesID.
func GetReservationID(seriesID uint64, number uint32) uint64 {
	return seriesID + uint64(number)*reservationStep
}

// GetNextReservationID returns the successor of id in its series.
func GetNextReservationID(id uint64) uint64 { return id + reservationStep }

// GetPreviousReservationID returns the predecessor of id in its series.
func GetPreviousReservationID(id uint64) uint64 { return id - reservationStep }

// GetReservationSeries returns the part of id that names its series.
func GetReservationSeries(id uint64) uint64 { return id % reservationStep }

// IsSameReservationSeries reports whether two reservation ids belong to one series.
func IsSameReservationSeries(id, otherID uint64) bool { return (id^otherID)%reservationStep == 0 }

// IsReservationEndedBy reports whether id is endedID, or an earlier id of its series. Ids wrap around.
func IsReservationEndedBy(id, endedID uint64) bool {
	return IsSameReservationSeries(id, endedID) && int64(endedID-id) >= 0
}

// IsReservableRead reports whether an abort may reserve the read at readIndex of a transaction with adds.
// The key of an Add for part of a value is not reserved, since that would abort all its other adds.
func IsReservableRead(adds []Add, readIndex int) bool {
	compareIndex := func(add Add, index int) int { return cmp.Compare(add.ReadIndex, index) }
	i, isFound := slices.BinarySearchFunc(adds, readIndex, compareIndex)
	return !isFound || adds[i].CoversWholeValue()
}

func (r *CommitRequest) validateReservation(offered Capabilities) error {
	switch {
	case !r.IsReservation:
		return nil
	case !offered.Reservations:
		return errors.New("the store does not offer reservations")
	case r.ReservationID == 0 || r.ChangesMetadata,
		len(r.ReadRanges)+len(r.WriteKeys)+len(r.Mutations)+len(r.Adds) > 0:
		return errors.New("a request with IsReservation needs a ReservationID, and may have only ReadKeys")
	}
	return nil
}
