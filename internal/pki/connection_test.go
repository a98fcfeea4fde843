package pki

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

// dialEchoServer returns a connection whose peer sends back what it receives.
func dialEchoServer(t *testing.T) net.Conn {
	identity, err := CreateOrRenew(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	server, err := identity.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		if accepted, err := server.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.Copy(accepted, accepted)
		}
	}()
	connection, err := identity.Dial(t.Context(), server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	return connection
}

func TestWriteLeavesNoRecordBuffered(t *testing.T) {
	connection, source := dialEchoServer(t), rand.NewChaCha8([32]byte{})
	defer connection.Close()
	for _, size := range []int{1, maxRecordSize, maxRecordSize + 1, 2 * maxRecordSize, coalescedWriteBytes, 3 << 20, 1} {
		expected, actual, written := make([]byte, size), make([]byte, size), make(chan int)
		_, _ = source.Read(expected)
		go func() {
			byteCount, _ := connection.Write(expected)
			written <- byteCount
		}()
		if _, err := io.ReadFull(connection, actual); <-written != size || err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the echo of %d bytes differs, error %v", size, err)
		}
	}
}
