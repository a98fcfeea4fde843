package store

import (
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

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// This file keeps a copy of a cluster away from the original.
//
// A copied directory has the original's cluster id, and its sequencer state has
// the original's addresses. A node would connect to them and pass them on to its
// clients. A copy differs from the original only in where it runs, so a node whose
// address has changed, or whose seeds are neither earlier seeds nor members, serves
// nothing until a seed that has not moved, and has another name, knows the cluster.
// In a copy there is no such seed, unless it names the original. So a moved node refuses to
// start while its previous address answers, and names no sequencer but itself until it has registered.
// Relocate gives a copy its own cluster id, after which TLS refuses every connection to the original.

const (
	addressesFile       = "addresses.json"
	confirmationTimeout = 5 * time.Second
	originalTimeout     = time.Second
)

// addressRecord is the content of addressesFile, written at each start, or when a moved node has registered, and then periodically.
type addressRecord struct {
	Address string   `json:"address"`
	Seeds   []string `json:"seeds"`
	// Generation is wire.Node.DirectoryGeneration.
	Generation uint64 `json:"generation,omitempty"`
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

// readAddressRecord returns the zero record if the file is missing, as in a directory of 0.1.0.
func readAddressRecord(fs vfs.FS, path string) (addressRecord, error) {
	var record addressRecord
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

// claimAddress records where the node runs, unless its directory may be a copy, and sets config.Self.DirectoryGeneration.
// If hasMoved, the caller must call recordAddress once the node has registered.
func claimAddress(config *Config) (hasMoved bool, err error) {
	previous, err := readAddressRecord(config.FS, config.FS.PathJoin(config.Directory, addressesFile))
	if err != nil {
		return false, err
	}
	config.Self.DirectoryGeneration = previous.Generation
	if previous.Address == config.Self.Address && slices.Equal(previous.Seeds, config.Seeds) {
		return false, nil
	}
	if previous.RelocatedClusterID != config.ClusterID {
		if hasMoved, err := checkMove(config, previous); hasMoved || err != nil {
			return hasMoved, err
		}
	}
	if err := recordAddress(config, previous.Generation); err != nil && previous.RelocatedClusterID != "" {
		return false, err
	}
	return false, nil
}

// recordAddress logs its error. Only a running node frees space on a full disk, and the next start repeats the check.
func recordAddress(config *Config, generation uint64) error {
	path := config.FS.PathJoin(config.Directory, addressesFile)
	err := writeJSON(config.FS, path, addressRecord{Address: config.Self.Address, Seeds: config.Seeds, Generation: generation})
	if err != nil {
		config.Logger.Warn("recording the node's address and seeds failed", "path", path, "error", err)
	}
	return err
}

func checkMove(config *Config, previous addressRecord) (hasMoved bool, err error) {
	addresses, err := sequencer.ReadAddresses(config.FS, config.FS.PathJoin(config.Directory, string(wire.RoleSequencer)))
	if err != nil {
		return false, fmt.Errorf("open sequencer: %w", err)
	}
	if previous.Address == "" {
		previous = addressRecord{Address: addresses[config.Self.Name], Seeds: config.Seeds}
	}
	hasNewAddress := previous.Address != "" && previous.Address != config.Self.Address
	if hasNewAddress && isOriginalRunning(config, previous.Address) {
		return false, fmt.Errorf("data directory %s is a copy: node %q still runs at its previous address %q. "+
			"To move that node, stop it first. To run a copy of a cluster, see `lamina relocate --help`", config.Directory, config.Self.Name, previous.Address)
	}
	memberAddresses := slices.Sorted(maps.Values(addresses))
	hasKnownSeed := slices.ContainsFunc(config.Seeds, func(seed string) bool {
		return slices.Contains(previous.Seeds, seed) || slices.Contains(memberAddresses, seed)
	})
	if len(addresses) == 0 {
		groupID, err := readGroupID(config) // 0 unless the directory has joined a cluster
		return groupID != 0 && hasNewAddress, err
	}
	if previous.Address == config.Self.Address && (hasKnownSeed || len(config.Seeds) == 0) {
		return false, nil
	}
	if waitForKnownCluster(config) {
		return true, nil
	}
	return false, fmt.Errorf("data directory %s may be a copy: it was last used at address %q with --join %v, and none of --join %v is another running member of its cluster. "+
		"If only this node has moved, name such a member in --join. If it is no copy and has not moved, add one of %v to --join. "+
		"To run a copy of a cluster, or to move all its nodes, see `lamina relocate --help`",
		config.Directory, previous.Address, previous.Seeds, config.Seeds, memberAddresses)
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

// waitForKnownCluster reports whether one of the seeds names sequencers within confirmationTimeout.
// A seed with this node's name does not count: it is the original of a copy. Nor does one that may be a copy itself.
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
				if err == nil && len(description.Sequencers) > 0 && !description.MayBeCopy && description.Node.Name != config.Self.Name {
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return errors.Is(ctx.Err(), context.Canceled)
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
