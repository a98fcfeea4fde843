package sstable

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// A filter is a Bloom filter in which all bits of a hash share a CPU cache line.
// It holds each key and its first prefixSize bytes, so a scan within one such
// prefix skips a table as a point read does.
const (
	filterLineSize = 64
	bitsPerHash    = 12
	probeCount     = 6
	prefixSize     = 8
)

// HashKey returns the filter hash of key.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

func haveSamePrefix(a, b []byte) bool {
	return len(a) >= prefixSize && len(b) >= prefixSize && bytes.Equal(a[:prefixSize], b[:prefixSize])
}

// selectLine returns the line of hash, and its bit positions as 9-bit fields from the top.
func selectLine(filter []byte, hash uint64) (line *[filterLineSize]byte, positions uint64) {
	lineIndex := (hash >> 32) * uint64(len(filter)/filterLineSize) >> 32
	return (*[filterLineSize]byte)(filter[lineIndex*filterLineSize:]), hash * 0x9E3779B97F4A7C15
}

func appendFilter(buffer []byte, hashes []uint64) []byte {
	start, lineCount := len(buffer), len(hashes)*bitsPerHash/(8*filterLineSize)+1
	buffer = append(buffer, make([]byte, lineCount*filterLineSize)...)
	for _, hash := range hashes {
		line, positions := selectLine(buffer[start:], hash)
		for range probeCount {
			line[positions>>58] |= 1 << (positions >> 55 & 7)
			positions <<= 9
		}
	}
	return buffer
}

func mayContainHash(filter []byte, hash uint64) bool {
	line, positions := selectLine(filter, hash)
	result := byte(1)
	for range probeCount {
		result &= line[positions>>58] >> (positions >> 55 & 7)
		positions <<= 9
	}
	return result != 0
}
