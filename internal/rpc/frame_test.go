package rpc

import (
	"bytes"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// recordingSocket is the sending side of a connection from 192.0.2.1 to remoteIP.
type recordingSocket struct {
	net.Conn
	remoteIP string
	writes   chan []byte
}

func (recordingSocket) LocalAddr() net.Addr    { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }
func (s recordingSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.remoteIP)} }

func (s recordingSocket) Write(data []byte) (int, error) {
	s.writes <- bytes.Clone(data)
	return len(data), nil
}

func startLink(t *testing.T, remoteIP string) (_ *link, writes <-chan []byte) {
	loop := eventloop.NewPortable()
	t.Cleanup(loop.Close)
	silent, _ := net.Pipe()
	started, socket := newServerLink(loop), recordingSocket{silent, remoteIP, make(chan []byte, 8)}
	go func() { _ = started.run(t.Context(), socket, func(frame) {}) }()
	synctest.Wait()
	return started, socket.writes
}

func TestOnlyFramesToOtherHostsAreCompressed(t *testing.T) {
	payload := bytes.Repeat([]byte("payment "), minCompressedBytes)
	for remoteIP, expectsCompression := range map[string]bool{"192.0.2.2": true, "192.0.2.1": false, "127.0.1.1": false, "::1": false} {
		synctest.Test(t, func(t *testing.T) {
			sender, writes := startLink(t, remoteIP)
			if err := sender.push(frame{payload: payload}); err != nil {
				t.Fatal(err)
			}
			written := <-writes
			if isCompressed := len(written) < len(payload); isCompressed != expectsCompression {
				t.Errorf("a payload of %d bytes to %s took %d bytes", len(payload), remoteIP, len(written))
			}
			if received, err := new(frameReader).readFrame(iotest.OneByteReader(bytes.NewReader(written))); err != nil || !bytes.Equal(received.payload, payload) {
				t.Errorf("%s received %d other bytes, error %v", remoteIP, len(received.payload), err)
			}
		})
	}
}
