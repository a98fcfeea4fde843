package api

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestLazyDeadlinesKeepAlmostTheWholeTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 8 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			client, accepted := net.Pipe()
			defer client.Close()
			go func() { _, _ = io.CopyN(client, client, 300) }()
			c, data := &connection{Conn: accepted}, []byte{0}
			for i := range 300 {
				time.Sleep(time.Duration(i) * time.Millisecond)
				requireSuccess(t, c.SetDeadline(time.Now().Add(8*time.Second)))
				_, writeErr := c.Write(data)
				_, readErr := c.Read(data)
				requireSuccess(t, errors.Join(writeErr, readErr))
			}
			for _, transfer := range []func([]byte) (int, error){c.Read, c.Write} {
				start := time.Now()
				requireSuccess(t, errors.Join(c.SetReadDeadline(start.Add(timeout)), c.SetWriteDeadline(start.Add(timeout))))
				if _, err := transfer(data); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) > timeout || time.Since(start) < timeout*7/8 {
					t.Errorf("error is %v after %v, expected a timeout after about %v", err, time.Since(start), timeout)
				}
			}
		})
	}
}
