package locator

import "fmt"

// GetGroupID returns the id of the sequencer group that l follows, or 0 before first contact.
func (l *Locator) GetGroupID() uint64 { return l.groupID.Load() }

// CheckGroup returns an error unless the sequencer at address, which has answered with groupID, is of
// the group that l follows. Two clusters can share certificates and addresses, but not this id.
func (l *Locator) CheckGroup(address string, groupID uint64) error {
	l.groupID.CompareAndSwap(0, groupID)
	if l.groupID.Load() == groupID {
		return nil
	}
	return fmt.Errorf("the node at %s belongs to a cluster that was initialized separately, with group id %d instead of %d; "+
		"to join that cluster, an API node needs a restart and a store node an empty data directory", address, groupID, l.groupID.Load())
}
