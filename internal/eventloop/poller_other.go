//go:build !linux

package eventloop

func newSystemPoller(bool) (poller, error) { return newPortablePoller(), nil }
