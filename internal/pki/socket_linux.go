package pki

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket selects Reno, which every kernel allows. BBR sizes its window by the
// lowest round trip, and stalls bursts of messages when the round trip varies.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // affects only latency
	})
}
