package api

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getBacklogTime returns the time since accepted last received data or was established, or 0 if that is unknown.
func getBacklogTime(accepted net.Conn) (backlogTime time.Duration) {
	controlSocket(accepted, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			backlogTime = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return backlogTime
}
