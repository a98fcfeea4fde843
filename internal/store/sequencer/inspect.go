package sequencer

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
)

// readLastState returns the state after the last entry in directory, which is empty if there is no readable state.
func readLastState(fs vfs.FS, directory string) (state, error) {
	log, content, err := raftlog.Open(fs, directory)
	if errors.Is(err, raftlog.ErrCorrupt) {
		return newState(), nil // Open refuses or ignores such a state
	}
	if err != nil {
		return state{}, err
	}
	if err := log.Close(); err != nil || content.Snapshot == nil {
		return newState(), err
	}
	last, err := decodeState(content.Snapshot)
	for i := 0; err == nil && i < len(content.Entries); i++ {
		_, err = last.applyEntry(content.Entries[i])
	}
	return last, err
}

// ReadGroupID returns the group id of the state in directory, or 0 if there is no readable state.
func ReadGroupID(fs vfs.FS, directory string) (uint64, error) {
	last, err := readLastState(fs, directory)
	return last.GroupID, err
}

// ReadAddresses returns, by node name, the newest address of each node that the
// state in directory names. It is empty if there is no readable state.
func ReadAddresses(fs vfs.FS, directory string) (map[string]string, error) {
	last, err := readLastState(fs, directory)
	if err != nil {
		return nil, err
	}
	addresses := map[string]string{}
	for _, member := range last.Configuration.GetMembers() {
		addresses[member.Name] = member.Address
	}
	for _, node := range last.Topology.Nodes {
		addresses[node.Name] = node.Address
	}
	return addresses, nil
}
