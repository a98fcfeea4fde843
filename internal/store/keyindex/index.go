// Package keyindex searches a sorted list of keys that seldom changes, such as the boundaries of ranges.
//
// A binary search of the keys themselves misses the cache twice at each step and mispredicts every second.
// An Index searches an array of their first bytes without a branch.
package keyindex

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
)

// Index is immutable. The zero Index has no keys.
type Index struct {
	keys [][]byte
	// prefixes has the result of getPrefix for each of keys, and so is sorted too.
	prefixes []uint64
}

// New retains keys, which must be ascending and must not change.
func New(keys [][]byte) Index {
	prefixes := make([]uint64, len(keys))
	for i, key := range keys {
		prefixes[i] = getPrefix(key)
	}
	return Index{keys, prefixes}
}

// getPrefix returns the first 8 bytes of key, padded with zeros.
func getPrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// CountKeysUpTo returns the count of the keys that are at most key.
func (x *Index) CountKeysUpTo(key []byte) int {
	prefix, end := getPrefix(key), 0
	for length := len(x.prefixes); length > 0; length /= 2 { // The prefixes below end are at most prefix.
		_, isAbove := bits.Sub64(prefix, x.prefixes[end+length/2], 0)
		end += (length - length/2) & (int(isAbove) - 1)
	}
	if end == 0 || x.prefixes[end-1] != prefix || bytes.Compare(x.keys[end-1], key) <= 0 {
		return end
	}
	return sort.Search(end-1, func(i int) bool { return x.prefixes[i] == prefix && bytes.Compare(x.keys[i], key) > 0 })
}
