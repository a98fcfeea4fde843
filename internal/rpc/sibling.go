package rpc

import "github.com/beacon-ledger/lamina/internal/eventloop"

// NewSibling returns a Client that shares the dialer and the loop of c, but has its own
// connections. Frames on one connection wait for each other, so large messages that must
// not delay small ones travel through a sibling. The caller closes it before c.
func (c *Client) NewSibling() *Client { return c.NewSiblingOnLoop(c.loop) }

// NewSiblingOnLoop is NewSibling for another loop, which must outlive the result.
func (c *Client) NewSiblingOnLoop(loop *eventloop.Loop) *Client { return NewClientOnLoop(loop, c.dial) }
