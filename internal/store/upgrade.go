package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/commitlog"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	upgradeProbeTimeout  = 500 * time.Millisecond
	upgradeProbeInterval = 100 * time.Millisecond
)

// WaitForOlderNodes returns once a node may open directory, or when ctx ends.
//
// Open converts the directory of an earlier release for good. If the other nodes still
// run that release with another protocol, this node could not join them, and could not
// go back either. So it changes nothing while one of seeds speaks an older protocol.
func WaitForOlderNodes(ctx context.Context, fs vfs.FS, directory string, dial rpc.Dialer, seeds []string, logger *slog.Logger) {
	if owner, err := ReadIdentity(fs, directory); err != nil || owner.FormatVersion == formatVersion {
		return // Open reports an error.
	}
	client := rpc.NewClient(dial)
	defer client.Close()
	client.LogMismatches(logger)
	for hasLogged := false; hasOlderNode(ctx, client, seeds) && wait.Sleep(ctx, upgradeProbeInterval); hasLogged = true {
		if !hasLogged {
			logger.Warn("waiting for the nodes of the earlier release to stop; until then the data directory is unchanged, and that release can start on it again")
		}
	}
}

func hasOlderNode(ctx context.Context, client *rpc.Client, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, upgradeProbeTimeout)
	defer cancel()
	var isFound atomic.Bool
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			_, err := wire.DescribeNode.Call(ctx, client, address, struct{}{})
			if mismatch, isMismatch := errors.AsType[*rpc.ProtocolError](err); isMismatch && mismatch.PeerVersion < rpc.ProtocolVersion {
				isFound.Store(true)
			}
		})
	}
	calls.Wait()
	return isFound.Load()
}

// prepareDirectory makes every check that can refuse a locked directory before it changes anything.
func prepareDirectory(config *Config) error {
	err := errors.Join(
		engine.CheckFormat(config.FS, config.FS.PathJoin(config.Directory, string(wire.RoleStorage))),
		commitlog.CheckFormat(config.FS, config.FS.PathJoin(config.Directory, string(wire.RoleLog))),
	)
	if err != nil {
		return err
	}
	if err := claimAddress(config); err != nil {
		return err
	}
	if err := raiseDirectoryVersion(config.FS, config.Directory); err != nil {
		return err
	}
	owner, err := ReadIdentity(config.FS, config.Directory)
	config.Self.DirectoryID = owner.DirectoryID
	return err
}

// raiseDirectoryVersion must precede every write in a current format to a locked
// directory. An earlier release then stops at identityFile, before it can mistake
// the files that it does not understand for damage.
func raiseDirectoryVersion(fs vfs.FS, directory string) error {
	owner, err := ReadIdentity(fs, directory)
	if err != nil || owner.FormatVersion == formatVersion {
		return err
	}
	// Reading the sequencer's log checks its format.
	if _, err := sequencer.ReadAddresses(fs, fs.PathJoin(directory, string(wire.RoleSequencer))); err != nil {
		return fmt.Errorf("open sequencer: %w", err)
	}
	owner.FormatVersion, owner.DirectoryID = formatVersion, cmp.Or(owner.DirectoryID, generateID())
	return writeJSON(fs, fs.PathJoin(directory, identityFile), owner)
}
