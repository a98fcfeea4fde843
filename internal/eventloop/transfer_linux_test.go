package eventloop

import (
	"errors"
	"io"
	"testing"
)

func TestSocketIsNotTransferredWithOutputOrAfterAReset(t *testing.T) {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, isReset := range []bool{false, true} {
		socket, peer := connectSocket(t)
		err := <-serveInTask(l, socket, func(*Task) error {
			if isReset {
				_, _ = peer.SetLinger(0), peer.Close()
				_, _ = io.ReadAll(socket)
			} else {
				_, _ = socket.queueOutput(make([]byte, 32<<20)) // It exceeds the kernel's buffers.
			}
			_, err := socket.Transfer()
			socket.Abort()
			return err
		})
		if !errors.Is(err, ErrNotTransferable) {
			t.Errorf("isReset = %t: error = %v, expected %v", isReset, err, ErrNotTransferable)
		}
	}
}
