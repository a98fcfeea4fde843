package sequencer

import "time"

// contactTimeout spans several probes of a leader, or of a cold start that waits for unreachable voters.
const contactTimeout = 5 * time.Second

// memberContact is a probe from a node with sequencer state.
type memberContact struct {
	address     string
	receiveTime time.Time
}

// GetContactAddress returns a node with sequencer state that has recently probed this one, or "".
// A node that never voted, and whose seeds never did, has no other way to find its cluster.
func (s *Sequencer) GetContactAddress() string {
	if contact := s.lastContact.Load(); contact != nil && time.Since(contact.receiveTime) < contactTimeout {
		return contact.address
	}
	return ""
}
