package laminatest

import (
	"fmt"
	"net"
	"syscall"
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
// It skips a block with a port in use, such as by the server of an aborted run.
// Call it before starting the server, so that the server's cleanup runs first.
func ReservePorts(t *testing.T) (firstPort int) {
	t.Helper()
	WaitUntil(t, "a free block of ports", func() (err error) {
		for lockPort := firstLockPort; lockPort < portLimit; lockPort += 1 + ReservedPortCount {
			var lock net.Listener
			lock, err = lockBlock(lockPort)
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

// lockBlock returns a listener on lockPort, which is the lock of the block after it, if all ports of the block are free.
func lockBlock(lockPort int) (net.Listener, error) {
	lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", lockPort))
	if err != nil {
		return nil, err
	}
	for port := lockPort + 1; port <= lockPort+ReservedPortCount; port++ {
		if err := probePort(port); err != nil {
			lock.Close()
			return nil, fmt.Errorf("binding port %d: %w", port, err)
		}
	}
	return lock, nil
}

// probePort binds port with SO_REUSEADDR, as a server does, so connections in TIME_WAIT do not count.
// It must not listen: a child that another goroutine is starting has a copy of the socket until its exec,
// and on Linux only a listening copy would keep the server from binding port.
func probePort(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	syscall.CloseOnExec(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
