// Package congestion selects the congestion control algorithm of TCP sockets.
package congestion

import "syscall"

// Default is allowed by every Linux kernel. BBR, which some use, sizes its window by
// the lowest round trip, and so stalls bursts of messages when the round trip varies.
// journal/network-latency.md has the measurement.
const Default Algorithm = "reno"

// Algorithm is a name from net.ipv4.tcp_allowed_congestion_control. The empty
// name keeps the system's default, and so does every name outside Linux.
type Algorithm string

// ConfigureSocket is a Control function for a net.Dialer or a net.ListenConfig.
func (a Algorithm) ConfigureSocket(_, _ string, socket syscall.RawConn) error {
	if a == "" {
		return nil
	}
	return a.applyTo(socket)
}
