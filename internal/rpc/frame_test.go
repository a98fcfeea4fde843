package rpc

import (
	"bufio"
	"bytes"
	"net"
	"testing"
	"testing/synctest"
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

func startSendQueue(t *testing.T, remoteIP string) (queue *sendQueue, writes <-chan []byte) {
	queue, socket := newSendQueue(), recordingSocket{remoteIP: remoteIP, writes: make(chan []byte, 8)}
	go func() { _ = queue.writeFrames(socket) }()
	t.Cleanup(func() { queue.close(ErrClosed) })
	synctest.Wait()
	return queue, socket.writes
}

func TestOnlyFramesToOtherHostsAreCompressed(t *testing.T) {
	payload := bytes.Repeat([]byte("payment "), minCompressedBytes)
	for remoteIP, expectsCompression := range map[string]bool{"192.0.2.2": true, "192.0.2.1": false, "127.0.1.1": false, "::1": false} {
		synctest.Test(t, func(t *testing.T) {
			queue, writes := startSendQueue(t, remoteIP)
			if err := queue.push(frame{payload: payload}); err != nil {
				t.Fatal(err)
			}
			written := <-writes
			if isCompressed := len(written) < len(payload); isCompressed != expectsCompression {
				t.Errorf("a payload of %d bytes to %s took %d bytes", len(payload), remoteIP, len(written))
			}
			if received, err := readFrame(bufio.NewReader(bytes.NewReader(written))); err != nil || !bytes.Equal(received.payload, payload) {
				t.Errorf("%s received %d other bytes, error %v", remoteIP, len(received.payload), err)
			}
		})
	}
}
