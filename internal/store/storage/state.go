package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// The node's own keys are above kv.MaxKey, and hold JSON.
	formatKey = "\xFEformat"
	stateKey  = "\xFEstate"

	formatVersion = 3
)

var errUnknownFormat = errors.New("unknown storage format")

// appliedState describes the rows in the database. Each flush stores it atomically with them.
type appliedState struct {
	version  kv.Version
	topology *wire.Topology
	// missing holds the assigned keys that are not copied yet. Any row there
	// is current, but rows may be absent.
	missing spanset.Set
}

// storedState is the JSON form of appliedState.
type storedState struct {
	Version  kv.Version
	Topology *wire.Topology
	Missing  spanset.Set
}

// readJSON leaves target unchanged if key is absent.
func readJSON(database *engine, key string, target any) error {
	value, closer, err := database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	return json.Unmarshal(value, target)
}

func writeState(writer *sstable.Writer, state appliedState) error {
	format, _ := json.Marshal(formatVersion)
	encoded, _ := json.Marshal(storedState{state.version, state.topology, state.missing}) // no field can fail
	return errors.Join(writer.Set([]byte(formatKey), format), writer.Set([]byte(stateKey), encoded))
}

// loadState returns the stored state. That of an empty database is version 0.
func loadState(database *engine) (appliedState, error) {
	stored, format := storedState{Topology: &wire.Topology{}}, formatVersion
	err := readJSON(database, formatKey, &format)
	if format != formatVersion {
		return appliedState{}, fmt.Errorf("%w: version %d, expected %d", errUnknownFormat, format, formatVersion)
	}
	err = errors.Join(err, readJSON(database, stateKey, &stored))
	return appliedState{stored.Version, stored.Topology, stored.Missing}, err
}

// discardRowsOfFormerID empties a directory that the node wrote before it was drained
// and joined again under a new id. The stored topology identifies that case: a node
// has rows only if it is listed there, and ids are never reused. The former id left
// the cluster only after other nodes had all its ranges.
func (a *applier) discardRowsOfFormerID() {
	if a.topology.Epoch > 0 && a.topology.FindNode(a.config.ID) == nil {
		a.writeMutations([]kv.Mutation{kv.ClearRange(kv.Range{End: kv.MaxKey})})
		a.flusher.changeIncomplete(a.missing, nil)
		a.setMissing(nil)
	}
}

// changesLogNode reports whether a log node may have failed, restarted with
// another disk or begun to drain, which costs recent batches a copy.
func changesLogNode(changes []wire.Change) bool {
	return slices.ContainsFunc(changes, func(change wire.Change) bool { return change.PutNode != nil && change.PutNode.HasRole(wire.RoleLog) })
}
