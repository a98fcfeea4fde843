package kv

import (
	"bytes"
	"math/big"
)

// MaxKey is the exclusive upper bound of the key space. Keys from it upwards
// belong to the Store implementation.
var MaxKey = []byte{0xFE}

// Range is the key interval [Begin, End).
type Range struct {
	Begin, End []byte
}

// PrefixRange returns the range of all keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	return Range{Begin: prefix, End: PrefixEnd(prefix)}
}

// PrefixEnd returns the smallest key above every key that starts with prefix.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xFF {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return end
		}
	}
	return MaxKey
}

// KeyAfter returns the smallest key above key.
func KeyAfter(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// IsEmpty reports whether r contains no key.
func (r Range) IsEmpty() bool {
	return bytes.Compare(r.Begin, r.End) >= 0
}

// Clone returns r with copies of its keys.
func (r Range) Clone() Range {
	return Range{Begin: bytes.Clone(r.Begin), End: bytes.Clone(r.End)}
}

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Begin, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Intersect returns the keys in both r and other. The result may be empty.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Begin, r.Begin) > 0 {
		r.Begin = other.Begin
	}
	if bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

// RangeRead describes one range scan.
type RangeRead struct {
	Range
	// RowLimit bounds the row count; 0 means no bound.
	RowLimit int
	// ByteLimit ends the scan after the row that brings the sum of key and
	// value lengths to it; 0 means no bound.
	ByteLimit int
	// Reverse scans from End down to Begin.
	Reverse bool
}

// ResumeAfter returns r narrowed to the keys that follow key in scan order.
func (r RangeRead) ResumeAfter(key []byte) RangeRead {
	if r.Reverse {
		r.End = key
	} else {
		r.Begin = KeyAfter(key)
	}
	return r
}

// Row is one key and its value.
type Row struct {
	Key, Value []byte
}

// RangeResult is a gapless prefix of a scan. It ends only at the end of the
// range or at one of the RangeRead's limits.
type RangeResult struct {
	Rows []Row
	// More is true if a limit was reached. Further rows may or may not exist.
	More bool
}

// FindMidpoint returns a key in (low, high] near their mean, if keys are read as base-256 fractions. low must be below high.
func FindMidpoint(low, high []byte) []byte {
	length := max(len(low), len(high))
	sum := big.NewInt(1) // This rounds the mean up.
	for _, key := range [][]byte{low, high} {
		value := new(big.Int).SetBytes(key)
		sum.Add(sum, value.Lsh(value, uint(8*(length-len(key)))))
	}
	middle := sum.Rsh(sum, 1).FillBytes(make([]byte, length))
	if bytes.Compare(middle, high) > 0 { // They differ only in trailing zeros.
		return high
	}
	return middle
}
