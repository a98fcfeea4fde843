package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// This file tells a moved data directory from a copy whose original is down.
//
// A directory's generation rises at each start and every generationInterval, and the node announces
// it only once it is durable. So the topology has a higher one only if another instance of the directory has run.
// Relocate and the deletion of addressesFile reset it to 0, which is never refused. It stays 0 until
// a registration has reset the topology's too.

const generationInterval = time.Minute

// ErrOutdatedCopy stops a node at a new address whose directory is older than the one that the cluster knows.
var ErrOutdatedCopy = errors.New("another instance of this data directory has run since it was copied")

// advanceGeneration keeps the current generation if the write fails, which recordAddress logs.
func (n *Node) advanceGeneration() {
	if next := n.generation.Load() + 1; recordAddress(&n.config, next) == nil {
		n.generation.Store(next)
	}
}

func (n *Node) advanceGenerationPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, generationInterval) {
		n.advanceGeneration()
	}
}

// checkTakeover returns an error unless a moved node may ask for the entry with its name in topology.
func (n *Node) checkTakeover(topology *wire.Topology) error {
	self := &n.config.Self
	known := topology.FindNodeByName(self.Name)
	if !n.mayBeCopy.Load() || known == nil || known.Address == self.Address {
		return nil
	}
	if known.DirectoryID == self.DirectoryID && self.DirectoryGeneration != 0 && self.DirectoryGeneration < known.DirectoryGeneration {
		return fmt.Errorf("data directory %s: %w, as node %q at %s. To run a copy of a cluster, see `lamina relocate --help`. "+
			"To replace that node with this older directory, delete its file %s", n.config.Directory, ErrOutdatedCopy, known.Name, known.Address, addressesFile)
	}
	// The entry gets the last reported generation when the leader marks it down.
	return known.CheckNameConflict(self)
}
