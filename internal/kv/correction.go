package kv

import "encoding/binary"

// A correction says how the key of an Add differed, at its commit, from what was read.
// Stored format: callers keep corrections in their values for good.
//
//	correction = varint(current value - Counter.Value)*, Constants of the last write

// AppendCorrection appends the correction with one of offsets for each counter.
func AppendCorrection(dst []byte, offsets []int64, constants []byte) []byte {
	for _, offset := range offsets {
		dst = binary.AppendVarint(dst, offset)
	}
	return append(dst, constants...)
}

// DecodeCorrection fills offsets, which has one element for each counter, and returns
// the constants. ok is false if correction is truncated.
func DecodeCorrection(correction []byte, offsets []int64) (constants []byte, ok bool) {
	for i := range offsets {
		offset, size := binary.Varint(correction)
		if size <= 0 {
			return nil, false
		}
		offsets[i], correction = offset, correction[size:]
	}
	return correction, true
}
