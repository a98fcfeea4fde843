package laminatest

import "testing"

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
