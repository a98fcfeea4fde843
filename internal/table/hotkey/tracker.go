// Package hotkey schedules writes to contended items, so that they share store
// transactions instead of aborting each other.
//
// A Tracker learns which items are contended, and maps a call to the queue of one of them.
// Peers maps a queue to the API node that owns it. The owner follows the queue's Usage, and
// assigns further items to it, which every node keeps in its Directory. All are hints: a wrong
// answer costs a conflict, never correctness. All are safe for concurrent use.
package hotkey

import (
	"slices"
	"sync/atomic"
	"time"
)

// An item's score rises by contentionScore when a write meets another, and falls
// by 1 when it does not. It therefore stays high while more than about one write
// in 11 would conflict, whatever the number of API nodes and the commit latency.
const (
	contentionScore = 10
	maxScore        = 60
)

const (
	setCount    = 1 << 13
	slotsPerSet = 4
)

// Router decides which calls run in which queue. *Tracker implements it.
type Router interface {
	ChooseRoute(keyHashes, conflictHashes []uint64) (Route, bool)
	RecordWrite(keyHash uint64, wasContended bool)
	ResetScore(keyHash uint64)
}

// Tracker holds the contention scores of the most written items, by key hash, in
// fixed memory. Concurrent updates may overwrite each other. The zero Tracker is
// ready to use.
type Tracker struct {
	sets [setCount][slotsPerSet]atomic.Uint64
}

// itemStatistics is the content of one slot.
type itemStatistics struct {
	tag   uint32
	score uint8
	// writeCount is halved for every second after second.
	writeCount uint16
	second     uint8
}

func (s itemStatistics) pack() uint64 {
	return uint64(s.tag)<<32 | uint64(s.score)<<24 | uint64(s.writeCount)<<8 | uint64(s.second)
}

// unpackStatistics returns a slot's content, aged to the present.
func unpackStatistics(packed uint64) itemStatistics {
	second := uint8(time.Now().Unix())
	return itemStatistics{uint32(packed >> 32), uint8(packed >> 24), uint16(packed>>8) >> (second - uint8(packed)), second}
}

// findSlot returns the slot of keyHash and its content, or nil.
func (t *Tracker) findSlot(keyHash uint64) (*atomic.Uint64, itemStatistics) {
	set := &t.sets[keyHash%setCount]
	for i := range set {
		if packed := set[i].Load(); packed>>32 == keyHash>>32 {
			return &set[i], unpackStatistics(packed)
		}
	}
	return nil, itemStatistics{}
}

// findVictim returns the least valuable slot that keyHash can use.
func (t *Tracker) findVictim(keyHash uint64) *atomic.Uint64 {
	set := &t.sets[keyHash%setCount]
	victim, lowestValue := 0, 0
	for i := range set {
		statistics := unpackStatistics(set[i].Load())
		if value := maxScore*int(statistics.writeCount) + int(statistics.score); i == 0 || value < lowestValue {
			victim, lowestValue = i, value
		}
	}
	return &set[victim]
}

// RecordWrite records one write of an item, and whether it met another.
func (t *Tracker) RecordWrite(keyHash uint64, wasContended bool) {
	slot, statistics := t.findSlot(keyHash)
	if slot == nil {
		if !wasContended {
			return
		}
		slot, statistics = t.findVictim(keyHash), unpackStatistics(keyHash>>32<<32)
	}
	if wasContended {
		statistics.score = min(statistics.score+contentionScore, maxScore)
	} else if statistics.score > 0 {
		statistics.score--
	}
	statistics.writeCount = max(statistics.writeCount, statistics.writeCount+1) // Saturating.
	slot.Store(statistics.pack())
}

// ResetScore records that a queue has found that the item needs no queue, as after an add.
// By RecordWrite alone, a score would outlast its cause by minutes on an item with few writes.
func (t *Tracker) ResetScore(keyHash uint64) {
	if slot, statistics := t.findSlot(keyHash); slot != nil {
		statistics.score = 0
		slot.Store(statistics.pack())
	}
}

// Route says where a call on contended items runs.
type Route struct {
	QueueID uint64
	// KeyHashes holds the items for whose sake the queue was chosen.
	KeyHashes []uint64
}

// ChooseRoute returns the route of a call that touches keyHashes, or false if it
// should run by itself. conflictHashes holds those that have just aborted it.
// The queue is that of the call's most written contended item.
func (t *Tracker) ChooseRoute(keyHashes, conflictHashes []uint64) (Route, bool) {
	var route Route
	topCount := -1
	for i, keyHash := range keyHashes {
		_, statistics := t.findSlot(keyHash)
		isContended := statistics.score > contentionScore || slices.Contains(conflictHashes, keyHash)
		if count := int(statistics.writeCount); isContended && count > topCount {
			route, topCount = Route{QueueID: keyHash, KeyHashes: keyHashes[i : i+1]}, count
		}
	}
	return route, topCount >= 0
}
