package conflict

import (
	"bytes"
	"slices"
	"sort"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	maxRangeLogBytes = 64 << 20
	rangeOverhead    = 96
)

// rangeLog holds the range writes of each transaction, in version order.
type rangeLog struct {
	writes    []rangeWrite
	byteCount int
}

type rangeWrite struct {
	version   kv.Version
	ranges    []kv.Range // sorted and disjoint
	byteCount int
}

// add takes ownership of ranges, none of which is empty.
func (l *rangeLog) add(ranges []kv.Range, version kv.Version) {
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Begin, b.Begin) })
	write := rangeWrite{version: version, ranges: ranges[:1]}
	for _, next := range ranges {
		write.byteCount += len(next.Begin) + len(next.End) + rangeOverhead
		if last := &write.ranges[len(write.ranges)-1]; bytes.Compare(next.Begin, last.End) > 0 {
			write.ranges = append(write.ranges, next)
		} else if bytes.Compare(next.End, last.End) > 0 {
			last.End = next.End
		}
	}
	l.writes = append(l.writes, write)
	l.byteCount += write.byteCount
}

func (l *rangeLog) hasWriteAfter(version kv.Version) bool {
	return len(l.writes) > 0 && l.writes[len(l.writes)-1].version > version
}

func (l *rangeLog) containsKey(key []byte, after kv.Version) bool {
	return l.matchesNextRange(key, after, func(begin []byte) bool { return bytes.Compare(begin, key) <= 0 })
}

func (l *rangeLog) intersects(keyRange kv.Range, after kv.Version) bool {
	return l.matchesNextRange(keyRange.Begin, after, func(begin []byte) bool { return bytes.Compare(begin, keyRange.End) < 0 })
}

// matchesNextRange tests, for each write above after, the begin key of its
// first range that ends above key.
func (l *rangeLog) matchesNextRange(key []byte, after kv.Version, matches func(begin []byte) bool) bool {
	for i := len(l.writes) - 1; i >= 0 && l.writes[i].version > after; i-- {
		ranges := l.writes[i].ranges
		index := sort.Search(len(ranges), func(j int) bool { return bytes.Compare(ranges[j].End, key) > 0 })
		if index < len(ranges) && matches(ranges[index].Begin) {
			return true
		}
	}
	return false
}

func (l *rangeLog) expire(horizon kv.Version) kv.Version {
	for l.byteCount > maxRangeLogBytes || (len(l.writes) > 0 && l.writes[0].version <= horizon) {
		horizon = max(horizon, l.writes[0].version)
		l.byteCount -= l.writes[0].byteCount
		l.writes[0] = rangeWrite{}
		l.writes = l.writes[1:]
	}
	return horizon
}
