package sequencer

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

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
	last := newState()
	if content.Snapshot != nil {
		last, err = replayLog(log, &content)
	}
	return last, errors.Join(err, log.Close())
}

// replayLog returns the state after the last entry of log, whether it is committed or not.
func replayLog(log *raftlog.Log, content *raftlog.Content) (state, error) {
	last, err := decodeState(content.Snapshot)
	if err == nil {
		err = log.ReadEntries(last.Index+1, content.LastIndex, func(entry *raftpb.Entry) error {
			_, err := last.applyEntry(entry)
			return err
		})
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
