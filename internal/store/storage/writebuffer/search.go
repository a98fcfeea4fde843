package writebuffer

import (
	"bytes"
	"math/bits"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/platform/cpucache"
)

// typicalKeyBytes of an entry are prefetched for a comparison.
const typicalKeyBytes = 64

// nodeSearch finds the first slot of a node at or above a key. It is divided into steps,
// each of which may miss the cache, so that the steps of several searches can overlap.
type nodeSearch struct {
	node   *node
	prefix keyPrefix
	key    []byte
	// The result is from index to end. Those slots have the key's prefix, and the one at middle is compared next.
	index, middle, end int
	isFound            bool
}

func (s *nodeSearch) isFinished() bool { return s.index == s.end }

// getChildIndex requires a finished search of an inner node.
func (s *nodeSearch) getChildIndex() int {
	if s.isFound {
		return s.index + 1
	}
	return s.index
}

// comparePrefixes starts the search.
func (s *nodeSearch) comparePrefixes() {
	n, index := s.node, 0
	for step := len(n.highs) / 2; step > 0; step /= 2 { // It has no branch to mispredict.
		_, isBelow := bits.Sub64(n.highs[(index+step-1)%len(n.highs)], s.prefix.high, 0)
		index += step & -int(isBelow)
	}
	for n.highs[index] == s.prefix.high && index < n.slotCount && n.lows[index] < s.prefix.low {
		index++
	}
	end := index
	for n.highs[end] == s.prefix.high && end < n.slotCount && n.lows[end] == s.prefix.low {
		end++
	}
	// Keys with a long common prefix mostly arrive in order, so the last is compared first.
	s.index, s.middle, s.end, s.isFound = index, end-1, end, false
}

// compareEntry advances a search that is not finished.
func (s *nodeSearch) compareEntry(b *Buffer) {
	switch order := bytes.Compare(b.getEntry(s.node.offsets[s.middle]).getKey(), s.key); {
	case order < 0:
		s.index = s.middle + 1
	case order > 0:
		s.end = s.middle
	default:
		s.index, s.end, s.isFound = s.middle, s.middle, true
	}
	s.middle = (s.index + s.end) / 2
}

func (b *Buffer) searchNode(n *node, prefix keyPrefix, key []byte) nodeSearch {
	s := nodeSearch{node: n, prefix: prefix, key: key}
	for s.comparePrefixes(); !s.isFinished(); {
		s.compareEntry(b)
	}
	return s
}

// searchNodes finishes up to groupSize searches in turns.
func (b *Buffer) searchNodes(searches []nodeSearch) {
	var indexes [groupSize]uint8
	unfinished := indexes[:0]
	for i := range searches {
		searches[i].comparePrefixes()
		if !searches[i].isFinished() {
			unfinished = append(unfinished, uint8(i))
		}
	}
	for len(unfinished) > 0 {
		for _, i := range unfinished {
			s := &searches[i]
			prefetchSlice(b.getEntry(s.node.offsets[s.middle]), entryHeaderSize+typicalKeyBytes)
		}
		compared := unfinished
		unfinished = indexes[:0]
		for _, i := range compared {
			searches[i].compareEntry(b)
			if !searches[i].isFinished() {
				unfinished = append(unfinished, i)
			}
		}
	}
}

// prefetchSlice starts to load the first count elements of values, and does not wait.
func prefetchSlice[T any](values []T, count int) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(values)))
	cpucache.PrefetchRange(start&^(cacheLineSize-1), start+uintptr(count)*unsafe.Sizeof(values[0]))
}

// prefetchHighs covers the lock too.
func (n *node) prefetchHighs() {
	start := uintptr(unsafe.Pointer(n))
	cpucache.PrefetchRange(start, start+unsafe.Offsetof(n.lows))
}
