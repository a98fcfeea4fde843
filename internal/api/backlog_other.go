//go:build !linux

package api

import (
	"net"
	"time"
)

func getBacklogTime(net.Conn) time.Duration { return 0 }
