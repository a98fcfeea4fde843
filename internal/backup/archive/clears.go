package archive

import (
	"bytes"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// rankedClear deletes the entries in its range that have a lower rank.
type rankedClear struct {
	kv.Range
	rank int64
}

// clearSweep finds the range clears that cover each of a rising sequence of keys.
type clearSweep struct {
	upcoming, active []rankedClear
	// highestRank is that of active, and holds for the keys below nextBoundary.
	highestRank  int64
	nextBoundary []byte
}

func newClearSweep(clears []rankedClear) *clearSweep {
	slices.SortFunc(clears, func(a, b rankedClear) int { return bytes.Compare(a.Begin, b.Begin) })
	return &clearSweep{upcoming: clears}
}

// isCleared reports whether a clear above rank covers key, which is at least the previous key.
func (s *clearSweep) isCleared(key []byte, rank int64) bool {
	if bytes.Compare(key, s.nextBoundary) >= 0 {
		s.moveTo(key)
	}
	return s.highestRank > rank
}

// isClearedBelow is isCleared for only the clears below rankLimit.
func (s *clearSweep) isClearedBelow(key []byte, rank, rankLimit int64) bool {
	return s.isCleared(key, rank) && slices.ContainsFunc(s.active, func(cleared rankedClear) bool { return rank < cleared.rank && cleared.rank < rankLimit })
}

func (s *clearSweep) moveTo(key []byte) {
	for len(s.upcoming) > 0 && bytes.Compare(s.upcoming[0].Begin, key) <= 0 {
		s.active, s.upcoming = append(s.active, s.upcoming[0]), s.upcoming[1:]
	}
	s.active = slices.DeleteFunc(s.active, func(cleared rankedClear) bool { return !cleared.Contains(key) })
	s.highestRank, s.nextBoundary = -1, kv.MaxKey
	if len(s.upcoming) > 0 {
		s.nextBoundary = s.upcoming[0].Begin
	}
	for _, cleared := range s.active {
		s.highestRank = max(s.highestRank, cleared.rank)
		if bytes.Compare(cleared.End, s.nextBoundary) < 0 {
			s.nextBoundary = cleared.End
		}
	}
}
