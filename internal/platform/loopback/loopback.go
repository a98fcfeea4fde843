// Package loopback recognizes the host names that only this machine can reach.
package loopback

import (
	"net/netip"
	"net/url"
	"strings"
)

// IsHost reports whether host, with or without a port, is localhost or a loopback
// address. It resolves no name, because DNS rebinding can point any name at loopback.
func IsHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	if strings.EqualFold(name, "localhost") {
		return true
	}
	address, err := netip.ParseAddr(name)
	return err == nil && address.IsLoopback()
}
