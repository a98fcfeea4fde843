package store

// ForceRelays is locator.Locator.ForceRelays for the node.
func (n *Node) ForceRelays() { n.locator.ForceRelays() }
