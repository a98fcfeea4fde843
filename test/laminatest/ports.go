package laminatest

import (
	"fmt"
	"net"
	"testing"
)

// The range is below the ephemeral ports of Linux and macOS, so the kernel gives
// none of its ports to an outgoing connection or to a listener on port 0.
const (
	firstLockPort = 18000
	portLimit     = 20000
)

// ReservedPortCount is the number of consecutive ports that ReservePorts reserves.
const ReservedPortCount = 39

// ReservePorts returns the first of ReservedPortCount loopback ports that no other test, in any
// process, gets until t ends. It is for a server that cannot listen on port 0, or that restarts.
// Call it before starting the server, so that the server's cleanup runs first.
func ReservePorts(t *testing.T) (firstPort int) {
	t.Helper()
	WaitUntil(t, "a free block of ports", func() (err error) {
		// A listener on the port before a block is the block's lock.
		for lockPort := firstLockPort; lockPort < portLimit; lockPort += 1 + ReservedPortCount {
			var lock net.Listener
			lock, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", lockPort))
			if err == nil {
				t.Cleanup(func() { lock.Close() })
				firstPort = lockPort + 1
				break
			}
		}
		return err
	})
	return firstPort
}
