package congestion

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

func (a Algorithm) applyTo(socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(a))
	})
	if optionError != nil && !errors.Is(optionError, unix.ENOPROTOOPT) { // a sandbox may lack the option
		return fmt.Errorf("TCP congestion control %q is not in net.ipv4.tcp_allowed_congestion_control: %w", a, optionError)
	}
	return err
}
