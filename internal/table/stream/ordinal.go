package stream

import (
	"math"
	"math/bits"
)

// A group commit holds several calls, and a record's ordinal alone identifies its call, whichever
// tables a reader follows.
//
// The ordinals below firstBlockOrdinal belong to the commit's first call. Releases up to 0.3.0 wrote
// only those, so each of their commits reads as one call. A later call takes an aligned block
// of 2^k slots, one for each change, and a change's ordinal is slot<<blockSizeBits | k.
// Stored format: the ordinals are in keys and sequence numbers.
const (
	firstBlockOrdinal int = 1 << 13
	blockSizeBits     int = 3
	slotCount         int = (math.MaxUint16 + 1) >> blockSizeBits
	// MaxCallChanges bounds the changes of one call.
	MaxCallChanges int = 1 << (1<<blockSizeBits - 1)
)

// Ordinals assigns the ordinals of one store transaction, in rising order. Its zero value is ready.
type Ordinals struct {
	next, step uint16
	// freeSlot is the slot after the last block, or 0 before the first block.
	freeSlot int
}

// HasRoom reports whether any further call fits.
func (o *Ordinals) HasRoom() bool { return o.freeSlot <= slotCount-MaxCallChanges }

// BeginCall precedes up to changeCount calls of TakeNext. The first call may begin several times.
func (o *Ordinals) BeginCall(isFirst bool, changeCount int) {
	if isFirst {
		*o = Ordinals{step: 1}
	} else if changeCount > 0 {
		sizeLog := bits.Len(uint(changeCount - 1))
		size := 1 << sizeLog
		slot := (max(o.freeSlot, firstBlockOrdinal>>blockSizeBits) + size - 1) &^ (size - 1)
		*o = Ordinals{next: uint16(slot<<blockSizeBits | sizeLog), step: 1 << blockSizeBits, freeSlot: slot + size}
	}
}

// TakeNext returns the ordinal of the current call's next change.
func (o *Ordinals) TakeNext() uint16 {
	o.next += o.step
	return o.next - o.step
}

// getCallOrdinal returns the ordinal of the first change of the call that has the change with ordinal.
func getCallOrdinal(ordinal uint16) uint16 {
	if int(ordinal) < firstBlockOrdinal {
		return 0
	}
	sizeLog := ordinal & (1<<blockSizeBits - 1)
	return ordinal &^ ((1<<sizeLog - 1) << blockSizeBits)
}
