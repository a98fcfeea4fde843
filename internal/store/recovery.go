package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// ForceRecovery runs sequencer.ForceRecovery on the data directory of a stopped
// node, under the directory's lock. It sets options.NodeName.
func ForceRecovery(fs vfs.FS, directory string, options sequencer.RecoveryOptions) (sequencer.RecoverySummary, error) {
	owner, err := ReadIdentity(fs, directory)
	if err != nil {
		return sequencer.RecoverySummary{}, err
	}
	lock, err := LockDirectory(fs, directory)
	if err != nil {
		return sequencer.RecoverySummary{}, err
	}
	// Opening the log writes to it, even in a dry run.
	if err := raiseDirectoryVersion(fs, directory); err != nil {
		return sequencer.RecoverySummary{}, errors.Join(err, lock.Close())
	}
	options.NodeName = owner.Name
	summary, err := sequencer.ForceRecovery(fs, fs.PathJoin(directory, string(wire.RoleSequencer)), options)
	return summary, errors.Join(err, lock.Close())
}
