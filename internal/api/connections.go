package api

import (
	"net"
	"sync"

	"github.com/valyala/fasthttp"
)

// unusedConnections holds the connections that have not sent a byte of a request.
type unusedConnections struct{ members sync.Map }

func (u *unusedConnections) observeState(connection net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew:
		u.members.Store(connection, nil)
	case fasthttp.StateActive, fasthttp.StateClosed:
		u.members.Delete(connection)
	}
}

func (u *unusedConnections) containsConnection(connection net.Conn) bool {
	_, isFound := u.members.Load(connection)
	return isFound
}
