//go:build !linux

package pki

import "syscall"

func configureSocket(string, string, syscall.RawConn) error { return nil }
