package sequencer

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// state is the replicated state after the entry at Index. A copy is a snapshot,
// because nothing that it refers to is modified. Order records and verdicts are
// not part of it: the log is compacted only past those that no node needs.
type state struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// GroupID is drawn at bootstrap. It is 0 on a node with no state.
	GroupID          uint64                   `json:"group_id"`
	TargetVoterCount int                      `json:"target_voter_count"`
	Configuration    membership.Configuration `json:"configuration"`
	// Bootstrap is set until the first order record.
	Bootstrap *wire.BootstrapRequest `json:"bootstrap,omitempty"`
	Recovery  recoveryPoint          `json:"recovery,omitzero"`
	// IsReceived means that this node's log started with a snapshot from another
	// node, not with its own bootstrap or forced recovery. It differs between nodes.
	IsReceived bool `json:"is_received,omitempty"`

	Version         kv.Version     `json:"version"`
	MetadataVersion kv.Version     `json:"metadata_version"`
	TrimVersion     kv.Version     `json:"trim_version"`
	Topology        *wire.Topology `json:"topology"`
	// Incarnations is oldest first. Read it through listIncarnations.
	Incarnations []kv.Incarnation `json:"incarnations,omitempty"`
	clusterTime
}

func newState() state { return state{Topology: &wire.Topology{}} }

func (s *state) buildSnapshot() *raftpb.Snapshot {
	data, _ := json.Marshal(s) // state has no field that can fail
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{Index: new(s.Index), Term: new(s.Term), ConfState: s.Configuration.BuildConfState()}}
}

func decodeState(snapshot *raftpb.Snapshot) (state, error) {
	var decoded state
	if err := json.Unmarshal(snapshot.GetData(), &decoded); err != nil {
		return state{}, fmt.Errorf("decode snapshot: %w", err)
	}
	return decoded, nil
}

// command is a decoded Raft entry. It is empty for a new leader's first entry.
//
// A normal entry is a clockReading and one order record.
// A configuration change has the resulting
// membership.Configuration as JSON in its context.
type command struct {
	// record has no Batches. batchOffsets locates them in encodedRecord.
	record        *wire.OrderRecord
	encodedRecord []byte
	batchOffsets  []wire.BatchOffset
	confChange    *raftpb.ConfChangeV2
}

func appendRecordEntry(buffer []byte, reading clockReading, record *wire.OrderRecord) []byte {
	buffer = reading.append(buffer)
	if startsIncarnation(record, reading.kind) {
		buffer[len(buffer)-1] |= expiresPositionsFlag
	}
	return record.Append(buffer)
}

func decodeConfChange(entry *raftpb.Entry) (change *raftpb.ConfChangeV2, result membership.Configuration, err error) {
	change = &raftpb.ConfChangeV2{}
	err = proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = json.Unmarshal(change.GetContext(), &result)
	}
	return change, result, err
}

// applyEntry advances s past entry.
func (s *state) applyEntry(entry *raftpb.Entry) (applied command, err error) {
	s.Index, s.Term = entry.GetIndex(), entry.GetTerm()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		applied.confChange, s.Configuration, err = decodeConfChange(entry)
		return applied, err
	}
	if len(entry.GetData()) == 0 {
		return command{}, nil
	}
	encoded := entry.GetData()[clockReadingSize:]
	record, batchOffsets, err := wire.DecodeIndexedRecord(encoded)
	if err != nil {
		return command{}, fmt.Errorf("entry %d: %w", s.Index, err)
	}
	if record.PreviousVersion != s.Version {
		panic(fmt.Sprintf("sequencer: entry %d follows version %d, but the applied version is %d", s.Index, record.PreviousVersion, s.Version))
	}
	reading, err := decodeClockReading(entry.GetData())
	if err != nil {
		return command{}, fmt.Errorf("entry %d: %w", s.Index, err)
	}
	s.applyReading(reading, s.Version, record.Version)
	s.recordIncarnation(&record, reading.kind, entry.GetData()[clockReadingSize-1]&expiresPositionsFlag != 0)
	s.Version, s.MetadataVersion, s.TrimVersion = record.Version, record.MetadataVersion, record.TrimVersion
	s.Topology, s.Bootstrap = s.Topology.Apply(record.Changes), nil
	return command{record: &record, encodedRecord: encoded, batchOffsets: batchOffsets}, nil
}
