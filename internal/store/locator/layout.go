package locator

import "github.com/beacon-ledger/lamina/internal/store/relay"

// GetRelayLayout returns the relays of the newest known topology.
func (l *Locator) GetRelayLayout() *relay.Layout {
	l.mu.Lock()
	defer l.mu.Unlock()
	if topology := l.GetTopology(); l.relayLayout == nil || l.relayLayout.GetTopology() != topology {
		l.relayLayout = relay.NewLayout(topology, l.forcesRelays)
	}
	return l.relayLayout
}

// ForceRelays makes this process use relays at any size and load. That only adds latency, so it is for tests.
func (l *Locator) ForceRelays() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forcesRelays, l.relayLayout = true, nil
}
