package laminatest

import (
	"fmt"
	"net"
	"testing"
)

func TestReservedPortsAreDisjointAndNotEphemeral(t *testing.T) {
	const firstEphemeralPort = 32768 // on Linux; it is higher on macOS
	isReserved := map[int]bool{}
	for range 3 {
		firstPort := ReservePorts(t)
		for port := firstPort; port < firstPort+ReservedPortCount; port++ {
			if isReserved[port] || port >= firstEphemeralPort {
				t.Fatalf("port %d is ephemeral or was reserved twice", port)
			}
			isReserved[port] = true
		}
	}
}

func TestBlockWithAListenerIsSkipped(t *testing.T) {
	var listener net.Listener
	var busyPort int
	// The listener outlives the reservation, like the server of an aborted run.
	if !t.Run("earlier reservation", func(t *testing.T) {
		busyPort = ReservePorts(t) + ReservedPortCount - 1
		var err error
		listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", busyPort))
		RequireNoError(t, err)
	}) {
		return
	}
	defer listener.Close()
	if firstPort := ReservePorts(t); firstPort <= busyPort && busyPort < firstPort+ReservedPortCount {
		t.Fatalf("the block from port %d has port %d, which is in use", firstPort, busyPort)
	}
}
