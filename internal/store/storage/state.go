package storage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The node's own state is stored as JSON above kv.MaxKey.
const (
	formatKey  = "\xFEformat"
	versionKey = "\xFEversion"
	missingKey = "\xFEmissing"
	// topologyKey holds a checkpoint. changesPrefix, followed by an epoch, holds
	// the changes of each later epoch.
	topologyKey   = "\xFEtopology"
	changesPrefix = "\xFEchanges"

	formatVersion       = 1
	epochsPerCheckpoint = 256
)

var errUnknownFormat = errors.New("unknown storage format")

// appliedState describes the data in the database. Each of its changes is in
// the same Pebble batch as the data that it describes.
type appliedState struct {
	version  kv.Version
	topology *wire.Topology
	// missing holds the assigned keys that are not copied yet. Mutations are
	// applied to them too, so any row there is current, but rows may be absent.
	missing spanset.Set
}

func getChangesKey(epoch wire.Epoch) string {
	return string(binary.BigEndian.AppendUint64([]byte(changesPrefix), uint64(epoch)))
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

func writeJSON(batch *pebble.Batch, key string, value any) {
	encoded, _ := json.Marshal(value) // the state has no type that can fail
	_ = batch.Set([]byte(key), encoded, nil)
}

// loadState returns the stored state. That of an empty database is version 0.
func loadState(database *engine) (appliedState, error) {
	state, format := appliedState{topology: &wire.Topology{}}, formatVersion
	err := readJSON(database, formatKey, &format)
	if format != formatVersion {
		return state, fmt.Errorf("%w: version %d, expected %d", errUnknownFormat, format, formatVersion)
	}
	err = errors.Join(err, readJSON(database, versionKey, &state.version),
		readJSON(database, missingKey, &state.missing), readJSON(database, topologyKey, state.topology))
	for err == nil {
		var changes []wire.Change
		if err = readJSON(database, getChangesKey(state.topology.Epoch+1), &changes); len(changes) == 0 {
			break
		}
		state.topology = state.topology.Apply(changes)
	}
	return state, err
}

// loadFlushedVersion returns the version that a crash would leave.
func loadFlushedVersion(database *engine) (version kv.Version, err error) {
	iterator, err := database.newFlushedIterator()
	if err != nil {
		return 0, err
	}
	if iterator.SeekPrefixGE([]byte(versionKey)) {
		err = json.Unmarshal(iterator.Value(), &version)
	}
	return version, errors.Join(err, iterator.Close())
}

func (s *appliedState) writeVersion(batch *pebble.Batch) {
	var buffer [20]byte
	_ = batch.Set([]byte(versionKey), strconv.AppendUint(buffer[:0], uint64(s.version), 10), nil)
}

// writeTopology stores s.topology, which changes produced.
func (s *appliedState) writeTopology(batch *pebble.Batch, changes []wire.Change) {
	key := getChangesKey(s.topology.Epoch)
	if s.topology.Epoch%epochsPerCheckpoint != 0 {
		writeJSON(batch, key, changes)
		return
	}
	writeJSON(batch, topologyKey, s.topology)
	_ = batch.DeleteRange([]byte(changesPrefix), []byte(key), nil)
}

// changesLogNode reports whether a log node may have failed, restarted with
// another disk or begun to drain, which costs recent batches a copy.
func changesLogNode(changes []wire.Change) bool {
	return slices.ContainsFunc(changes, func(change wire.Change) bool { return change.PutNode != nil && change.PutNode.HasRole(wire.RoleLog) })
}
