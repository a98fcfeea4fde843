package rpc

import (
	"bytes"
	"testing"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

func TestPackedPayloadArrivesUnpacked(t *testing.T) {
	runWithServer(t, func(t *testing.T, _ *simnet.Network, server *Server, client *Client) {
		localClient := client.NewLocalSibling(serverAddress, server)
		defer localClient.Close()
		for _, caller := range []*Client{client, localClient} {
			for _, size := range []int{0, minCompressedBytes - 1, minCompressedBytes, 1 << 20} {
				payload, responses := bytes.Repeat([]byte{7}, size), make(chan []byte)
				packed := PackPayload(nil, payload)
				if packed.IsCompressed != (size >= minCompressedBytes) {
					t.Errorf("size %d: IsCompressed is %t", size, packed.IsCompressed)
				}
				caller.StartPacked(serverAddress, methodEcho, packed, func(response []byte, err error) {
					if err != nil {
						t.Errorf("size %d: %v", size, err)
					}
					responses <- response
				})
				if response := <-responses; !bytes.Equal(response, payload) {
					t.Errorf("the echo has %d bytes, expected %d", len(response), size)
				}
			}
		}
	})
}

func TestLinkDoesNotCompressAPackedPayload(t *testing.T) {
	payload := PackedPayload{Data: make([]byte, 2*minCompressedBytes)}
	if encoded := appendFrame(nil, payload.buildRequest(methodEcho), true); !bytes.Equal(encoded[headerSize:], payload.Data) {
		t.Errorf("the frame has %d payload bytes, expected the original %d", len(encoded)-headerSize, len(payload.Data))
	}
}
