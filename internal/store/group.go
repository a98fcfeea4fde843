package store

import (
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file binds a data directory to the sequencer group that it first joined.

// readGroupID returns 0 if the directory may join any group.
func readGroupID(config *Config) (uint64, error) {
	owner, err := ReadIdentity(config.FS, config.Directory)
	if err != nil || owner.GroupID != 0 {
		return owner.GroupID, err
	}
	return sequencer.ReadGroupID(config.FS, config.FS.PathJoin(config.Directory, string(wire.RoleSequencer)))
}

func (n *Node) recordGroupID() error {
	owner, err := ReadIdentity(n.fs, n.config.Directory)
	if err != nil || owner.GroupID != 0 {
		return err
	}
	owner.GroupID = n.locator.GetGroupID()
	return writeJSON(n.fs, n.fs.PathJoin(n.config.Directory, identityFile), owner)
}
