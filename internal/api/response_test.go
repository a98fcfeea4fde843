package api

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// The HTTP library's own gzip functions drop their input beyond 2,048 waiting calls per core.
func TestConcurrentCompressedResponsesAreComplete(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	body := make([]byte, minCompressedBytes)
	for i, random := 0, rand.New(rand.NewPCG(1, 1)); i < len(body); i++ {
		body[i] = byte('a' + random.IntN(8))
	}
	var incompleteCount atomic.Int32
	var calls sync.WaitGroup
	start := make(chan struct{})
	for range 8192 {
		calls.Go(func() {
			<-start
			compressed := acquireBuffer()
			compressed.compressBody(body)
			if actual, err := fasthttp.AppendGunzipBytes(nil, compressed.data); err != nil || !bytes.Equal(actual, body) {
				incompleteCount.Add(1)
			}
		})
	}
	close(start)
	calls.Wait()
	if incompleteCount.Load() > 0 {
		t.Fatalf("%d responses lack their body", incompleteCount.Load())
	}
}

// A client would take any response on such a connection for the answer to its first request.
func TestUnusedConnectionIsClosedWithoutAResponse(t *testing.T) {
	connection, err := net.Dial("tcp", startServer(t, Config{Handler: echoHandler, TransferTimeout: 50 * time.Millisecond}).address)
	requireSuccess(t, err)
	defer connection.Close()
	if received, err := io.ReadAll(connection); err != nil || len(received) > 0 {
		t.Fatalf("received %q with error %v, expected only the end of the stream", received, err)
	}
}

func TestIncompleteRequestTimesOutWithoutAResponse(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler, TransferTimeout: time.Second})
	for _, prefix := range []string{"POST / HTTP/1.1\r\nHost: local", "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n"} {
		connection, err := net.Dial("tcp", server.address)
		requireSuccess(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, prefix)
		requireSuccess(t, err)
		if received, _ := io.ReadAll(connection); len(received) > 0 {
			t.Errorf("received %q after %q, expected only the end of the stream", received, prefix)
		}
	}
}
