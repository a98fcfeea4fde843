package eventloop

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

func (s *epollStream) duplicateConnection() (net.Conn, error) {
	descriptor, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	return net.FileConn(file)
}
