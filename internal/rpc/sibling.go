package rpc

// NewSibling returns a Client that dials as c does, but has its own connections.
// Frames on one connection wait for each other, so large messages that must not
// delay small ones travel through a sibling. The caller closes it.
func (c *Client) NewSibling() *Client { return NewClient(c.dial) }
