package storage

import (
	"encoding/json"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// appliedState describes the rows. Each flush stores it atomically with them.
type appliedState struct {
	version  kv.Version
	topology *wire.Topology
	// missing holds the assigned keys that are not copied yet. Mutations are
	// applied to them too, so any row there is current, but rows may be absent.
	missing spanset.Set
}

// storedState is the JSON form of appliedState.
type storedState struct {
	Version  kv.Version
	Topology *wire.Topology
	Missing  spanset.Set
}

func encodeState(state appliedState) []byte {
	encoded, _ := json.Marshal(storedState{state.version, state.topology, state.missing}) // no field can fail
	return encoded
}

// decodeState reverses encodeState. The empty state of a new database is version 0.
func decodeState(encoded []byte) (state appliedState, err error) {
	stored := storedState{Topology: &wire.Topology{}}
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &stored)
	}
	return appliedState{stored.Version, stored.Topology, stored.Missing}, err
}

// changesLogNode reports whether a log node may have failed, restarted with
// another disk or begun to drain, which costs recent batches a copy.
func changesLogNode(changes []wire.Change) bool {
	return slices.ContainsFunc(changes, func(change wire.Change) bool { return change.PutNode != nil && change.PutNode.HasRole(wire.RoleLog) })
}
