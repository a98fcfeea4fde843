package wire

import "fmt"

// CheckCallerGroup returns an error if a caller follows the sequencer group with callerID, and that is not ownID.
// A caller's addresses can lead to a cluster that was initialized later with the same certificates.
func CheckCallerGroup(callerID, ownID uint64) error {
	if callerID == 0 || callerID == ownID {
		return nil
	}
	return fmt.Errorf("the caller belongs to a cluster that was initialized separately, with group id %d instead of %d", callerID, ownID)
}
