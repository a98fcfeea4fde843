package rpc

import (
	"fmt"
	"net"
	"slices"

	"github.com/klauspost/compress/s2"
)

// AppendCompressed appends input to buffer as one S2 block.
func AppendCompressed(buffer, input []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(input)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], input))]
}

// DecompressBlock reverses AppendCompressed for inputs of up to MaxPayloadSize. It reuses buffer if that is large enough.
func DecompressBlock(buffer, block []byte) ([]byte, error) {
	if size, _ := s2.DecodedLen(block); size > MaxPayloadSize { // Decode reports a malformed length
		return nil, fmt.Errorf("rpc: decompressed size %d exceeds %d", size, MaxPayloadSize)
	}
	return s2.Decode(buffer, block)
}

func isLocalPeer(socket net.Conn) bool {
	local, _ := socket.LocalAddr().(*net.TCPAddr)
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	return local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}
