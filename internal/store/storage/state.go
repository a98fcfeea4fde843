package storage

import (
	"encoding/json"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// appliedState describes the rows in the database. Each flush stores it atomically with them.
type appliedState struct {
	version  kv.Version
	topology *wire.Topology
	// missing holds the assigned keys that are not copied yet. Rows there are
	// not maintained, and the copy replaces them.
	missing spanset.Set
}

// storedState is the JSON form of appliedState. It is part of engine.FormatVersion.
type storedState struct {
	Version  kv.Version
	Topology *wire.Topology
	Missing  spanset.Set
}

func (s appliedState) encode() []byte {
	encoded, _ := json.Marshal(storedState{s.version, s.topology, s.missing}) // no field can fail
	return encoded
}

// loadState returns the stored state. That of an empty database is version 0.
func loadState(database *engine.DB) (appliedState, error) {
	stored := storedState{Topology: &wire.Topology{}}
	encoded, err := database.ReadState()
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &stored)
	}
	return appliedState{stored.Version, stored.Topology, stored.Missing}, err
}

// discardRowsOfFormerID empties a directory that the node wrote before it was drained
// and joined again under a new id. The stored topology identifies that case: a node
// has rows only if it is listed there, and ids are never reused. The former id left
// the cluster only after other nodes had all its ranges.
func (a *applier) discardRowsOfFormerID() {
	if a.topology.Epoch > 0 && a.topology.FindNode(a.role.config.ID) == nil {
		a.clearSpans(spanset.Set{{End: kv.MaxKey}})
		a.flusher.changeIncomplete(a.missing, nil)
		a.missing = nil
	}
}

// changesLogNode reports whether a log node may have failed, restarted with
// another disk or begun to drain, which costs recent batches a copy.
func changesLogNode(changes []wire.Change) bool {
	return slices.ContainsFunc(changes, func(change wire.Change) bool { return change.PutNode != nil && change.PutNode.HasRole(wire.RoleLog) })
}
