package api

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
)

// scriptedListener returns the next of errs from each Accept.
type scriptedListener struct {
	net.Listener
	errs []error
}

func (l *scriptedListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, err
}

func TestLackOfDescriptorsDoesNotEndTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exhausted := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
		listener := connectionListener{&scriptedListener{errs: []error{exhausted, exhausted, nil, net.ErrClosed}}}
		if _, err := listener.Accept(); err != nil {
			t.Fatalf("Accept returned %v, expected it to wait for a descriptor", err)
		}
		if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Accept returned %v, expected %v", err, net.ErrClosed)
		}
	})
}
