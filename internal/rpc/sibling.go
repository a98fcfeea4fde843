package rpc

import "github.com/beacon-ledger/lamina/internal/eventloop"

// NewSibling returns a Client that shares the dialer, the Group and the loop of c, but has its own
// connections. Frames on one connection wait for each other, so large messages that must
// not delay small ones travel through a sibling. The caller closes it before c.
func (c *Client) NewSibling() *Client { return c.NewSiblingOnLoop(c.loop) }

// NewSiblingOnLoop is NewSibling for another loop, which must outlive the result.
func (c *Client) NewSiblingOnLoop(loop *eventloop.Loop) *Client {
	return NewClientInGroup(loop, c.dial, c.group)
}

// NewSiblingOnPrivateLoop is NewSibling with a portable event loop of its own.
func (c *Client) NewSiblingOnPrivateLoop() *Client {
	return newClient(newPrivateLoop(), c.dial, c.group)
}

// NewSiblingWithoutGroup is NewSibling for calls that the nodes of any cluster may answer.
func (c *Client) NewSiblingWithoutGroup() *Client { return NewClientOnLoop(c.loop, c.dial) }
