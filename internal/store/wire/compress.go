package wire

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/beacon-ledger/lamina/internal/rpc"
)

// appendCompressed appends input as one S2 block. Mutations repeat keys,
// attribute names and images, and shrink to about a third at 1 ns per byte.
func appendCompressed(buffer, input []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(input)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], input))]
}

func decompressBlock(block []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err != nil || size > rpc.MaxPayloadSize {
		return nil, ErrMalformed
	}
	return s2.Decode(nil, block)
}
