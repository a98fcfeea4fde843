package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file keeps a copy of a cluster away from the original.
//
// A copied directory has the original's cluster id, and its sequencer state has the original's
// addresses. A node would connect to them and pass them on to its clients. A copy has the bytes of
// a node that has moved, so a member's address changes only by a command: SetAddress for a move,
// and Relocate for a copy, whose own cluster id makes TLS refuse every connection to the original.
//
// A copy may also keep its advertised address. So a node whose seeds are neither
// earlier seeds nor members serves nothing until one of them knows the cluster.

const (
	addressesFile = "addresses.json"
	// registrationFile has the epoch at which the last process on this directory joined the cluster, if that is known.
	registrationFile    = "registration.json"
	confirmationTimeout = 5 * time.Second
	originalTimeout     = time.Second
	topologyTimeout     = 2 * time.Second
)

// addressRecord is the content of addressesFile.
type addressRecord struct {
	// Address is the only one at which a member may start.
	Address string   `json:"address"`
	Seeds   []string `json:"seeds"`
	// PreviousAddress is set from SetAddress until the next start.
	PreviousAddress string `json:"previous_address,omitempty"`
	// RelocatedClusterID is the cluster id under which the next start may have any address.
	RelocatedClusterID string `json:"relocated_cluster_id,omitempty"`
}

func writeJSON(fs vfs.FS, path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(fs, path, content)
}

// readJSON returns the zero record if the file is missing, as in a directory of an earlier release.
func readJSON[Record any](fs vfs.FS, path string) (Record, error) {
	var record Record
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return record, nil
	}
	if err != nil {
		return record, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return record, err
	}
	if err := json.Unmarshal(content, &record); err != nil {
		return record, fmt.Errorf("%s is corrupt; delete it: %w", path, err)
	}
	return record, nil
}

// claimAddress records where the node runs, unless its directory may be a copy.
func claimAddress(config *Config) error {
	path := config.FS.PathJoin(config.Directory, addressesFile)
	previous, err := readJSON[addressRecord](config.FS, path)
	if err != nil || (previous.Address == config.Self.Address && previous.PreviousAddress == "" && slices.Equal(previous.Seeds, config.Seeds)) {
		return err
	}
	isRelocated := previous.RelocatedClusterID == config.ClusterID
	if !isRelocated {
		if err := checkMember(config, previous); err != nil {
			return err
		}
	}
	err = writeJSON(config.FS, path, addressRecord{Address: config.Self.Address, Seeds: config.Seeds})
	if err != nil && !isRelocated {
		// Only a running node frees space on a full disk, and the next start repeats the check.
		config.Logger.Warn("recording the node's address and seeds failed", "path", path, "error", err)
		return nil
	}
	return err
}

// recordRegistration lets a start after SetAddress tell whether the node has run on another directory since.
func (n *Node) recordRegistration(epoch wire.Epoch) error {
	err := writeJSON(n.fs, n.fs.PathJoin(n.config.Directory, registrationFile), epoch)
	if err != nil { // The earlier epoch would make the directory look outdated, and a full disk allows a removal.
		return errors.Join(err, n.fs.RemoveAll(n.fs.PathJoin(n.config.Directory, registrationFile)))
	}
	return nil
}

// checkMember returns an error if the directory has joined a cluster, and may be a copy.
func checkMember(config *Config, previous addressRecord) error {
	addresses, err := sequencer.ReadAddresses(config.FS, config.FS.PathJoin(config.Directory, string(wire.RoleSequencer)))
	if err != nil {
		return fmt.Errorf("open sequencer: %w", err)
	}
	if previous.Address == "" {
		previous.Address, previous.Seeds = addresses[config.Self.Name], config.Seeds
	}
	groupID, err := readGroupID(config)
	if err != nil {
		return err
	}
	isMember := groupID != 0 || hasData(config) // Up to release 0.2.0 only a voter stored the group id.
	if isMember && previous.Address != "" && previous.Address != config.Self.Address {
		return fmt.Errorf("data directory %[1]s has the address %[2]q, but the node advertises %[3]q. "+
			"To run a copy of a cluster, see `lamina relocate --help`. If node %[4]q has moved, and will never run on "+
			"another copy of this directory, run `lamina set-address --data-dir %[1]s --advertise %[3]s`",
			config.Directory, previous.Address, config.Self.Address, config.Self.Name)
	}
	if previous.PreviousAddress != "" && isOriginalRunning(config, previous.PreviousAddress) {
		return fmt.Errorf("data directory %s is a copy: node %q still runs at its previous address %q. "+
			"To move that node, stop it first. To run a copy of a cluster, see `lamina relocate --help`", config.Directory, config.Self.Name, previous.PreviousAddress)
	}
	memberAddresses := slices.Sorted(maps.Values(addresses))
	registeredEpoch, err := readJSON[wire.Epoch](config.FS, config.FS.PathJoin(config.Directory, registrationFile))
	if err != nil {
		return err
	}
	if previous.PreviousAddress != "" && registeredEpoch != 0 &&
		fetchRegisteredEpoch(config, groupID, slices.Concat(config.Seeds, memberAddresses)) > registeredEpoch {
		return fmt.Errorf("data directory %s is an outdated copy: node %q has run on another directory since. "+
			"To run a copy of a cluster, see `lamina relocate --help`. To replace that node, repeat `lamina set-address` with --allow-outdated",
			config.Directory, config.Self.Name)
	}
	hasKnownSeed := slices.ContainsFunc(config.Seeds, func(seed string) bool {
		return slices.Contains(previous.Seeds, seed) || slices.Contains(memberAddresses, seed)
	})
	if len(addresses) == 0 || len(config.Seeds) == 0 || hasKnownSeed || waitForKnownCluster(config) {
		return nil
	}
	return fmt.Errorf("data directory %s may be a copy: it was last used with --join %v, and none of --join %v is another running member of its cluster. "+
		"If it is no copy, name such a member in --join, or add one of %v. "+
		"To run a copy of a cluster, or to move all its nodes, see `lamina relocate --help`",
		config.Directory, previous.Seeds, config.Seeds, memberAddresses)
}

// hasData reports whether the log or the storage role has used the directory, or that is unknown.
func hasData(config *Config) bool {
	return slices.ContainsFunc([]wire.Role{wire.RoleLog, wire.RoleStorage}, func(role wire.Role) bool {
		names, err := config.FS.List(config.FS.PathJoin(config.Directory, string(role)))
		return err != nil || len(names) > 0
	})
}

// isOriginalRunning reports whether a node with this node's name answers at address within originalTimeout.
func isOriginalRunning(config *Config, address string) bool {
	client := rpc.NewClient(config.Dial)
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), originalTimeout)
	defer cancel()
	description, err := wire.DescribeNode.Call(ctx, client, address, struct{}{})
	return err == nil && description.Node.Name == config.Self.Name
}

// fetchRegisteredEpoch returns the epoch of the last registration under this node's name,
// or 0 if addresses lead to no leader of the group within topologyTimeout.
func fetchRegisteredEpoch(config *Config, groupID uint64, addresses []string) wire.Epoch {
	client := rpc.NewClient(config.Dial)
	defer client.Close()
	client.GetGroup().AdoptID(groupID)
	cluster := locator.New(client, addresses)
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), topologyTimeout)
	defer cancel()
	position, err := cluster.FetchLeaderPosition(ctx)
	if err != nil {
		return 0
	}
	if node := position.Topology.FindNodeByName(config.Self.Name); node != nil {
		return node.RegisteredEpoch
	}
	return 0
}

// waitForKnownCluster reports whether one of the seeds names sequencers within confirmationTimeout.
// A seed with this node's name does not count: it is the original of a copy.
func waitForKnownCluster(config *Config) bool {
	client := rpc.NewClient(config.Dial)
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, seed := range config.Seeds {
		calls.Go(func() {
			for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, locator.RetryInterval) {
				description, err := wire.DescribeNode.Call(ctx, client, seed, struct{}{})
				if err == nil && len(description.Sequencers) > 0 && description.Node.Name != config.Self.Name {
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return errors.Is(ctx.Err(), context.Canceled)
}

// SetAddress lets the stopped node that owns directory start at address, and at no other.
// Unless allowsOutdated is set, the start fails if the node has run on another directory since it last used this one.
func SetAddress(fs vfs.FS, directory, address string, allowsOutdated bool) (err error) {
	if _, err := ReadIdentity(fs, directory); err != nil {
		return err
	}
	lock, err := LockDirectory(fs, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	path := fs.PathJoin(directory, addressesFile)
	record, err := readJSON[addressRecord](fs, path)
	if err != nil {
		return err
	}
	record.Address, record.PreviousAddress = address, cmp.Or(record.PreviousAddress, record.Address)
	if record.PreviousAddress == address {
		record.PreviousAddress = ""
	}
	if allowsOutdated {
		if err := fs.RemoveAll(fs.PathJoin(directory, registrationFile)); err != nil {
			return err
		}
	}
	return writeJSON(fs, path, record)
}

// Relocate assigns the data directory of a stopped node to the cluster with
// clusterID, which must be a new one, and lets its next start have any address.
func Relocate(fs vfs.FS, directory, clusterID string) (err error) {
	owner, err := ReadIdentity(fs, directory)
	if err != nil {
		return err
	}
	lock, err := LockDirectory(fs, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if owner.ClusterID == clusterID {
		return fmt.Errorf("data directory %s already belongs to cluster %s; a copy needs new certificates from `lamina certs create`", directory, clusterID)
	}
	// The identity is written last, so an interrupted call can be repeated.
	if err := writeJSON(fs, fs.PathJoin(directory, addressesFile), addressRecord{RelocatedClusterID: clusterID}); err != nil {
		return err
	}
	owner.ClusterID = clusterID
	return writeJSON(fs, fs.PathJoin(directory, identityFile), owner)
}
