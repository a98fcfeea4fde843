package hotkey

// ListAddresses returns the addresses of the other live API nodes.
func (p *Peers) ListAddresses() []string {
	var addresses []string
	for _, peer := range *p.others.Load() {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}
