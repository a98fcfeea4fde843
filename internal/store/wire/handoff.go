package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Handoff says that the storage node Keeper has a log of the committed mutations of the
// storage node Node after the version Since. Only release 0.2.0 wrote such logs.
type Handoff struct {
	Node   NodeID     `json:"node"`
	Keeper NodeID     `json:"keeper"`
	Since  kv.Version `json:"since"`
	// Epoch is the one that added the handoff. Apply maintains it.
	Epoch Epoch `json:"epoch,omitempty"`
}

// GetHandoffs returns the handoffs that are kept for id.
func (t *Topology) GetHandoffs(id NodeID) []Handoff {
	var handoffs []Handoff
	for _, handoff := range t.Handoffs {
		if handoff.Node == id {
			handoffs = append(handoffs, handoff)
		}
	}
	return handoffs
}

// HandoffChunk is a part of a handoff log. It is a file on the keeper, and is sent as it is stored:
//
//	format version, span count, spans, steps, xxh3 of all these (8 bytes, little-endian)
type HandoffChunk struct {
	// Spans holds the keys whose mutations are all in Steps.
	Spans []kv.Range
	// Steps holds the order records that have such a mutation or change the
	// topology. The last one, which may be empty, is the end of the chunk.
	Steps []HandoffStep
}

// HandoffStep is the effect of one order record.
type HandoffStep struct {
	Version kv.Version
	// Mutations are committed, and have their versionstamps and corrections.
	Mutations Mutations
	Changes   []Change
}

// HandoffFormatVersion is the format of a HandoffChunk.
const HandoffFormatVersion = 1

const handoffChecksumSize = 8

// ErrCorruptHandoff means that a HandoffChunk does not match its checksum.
var ErrCorruptHandoff = errors.New("wire: the checksum of a handoff chunk does not match")

// GetLastVersion returns the version up to which c is complete.
func (c *HandoffChunk) GetLastVersion() kv.Version { return c.Steps[len(c.Steps)-1].Version }

// DecodeHandoffChunk decodes a file of a handoff log.
func DecodeHandoffChunk(input []byte) (*HandoffChunk, error) {
	size := len(input) - handoffChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(input[size:]) != xxh3.Hash(input[:size]) {
		return nil, ErrCorruptHandoff
	}
	d := decoder{input: input[:size]}
	if version := d.readUint(); version != HandoffFormatVersion {
		return nil, fmt.Errorf("wire: a handoff chunk has format version %d, expected %d", version, HandoffFormatVersion)
	}
	chunk := &HandoffChunk{Spans: make([]kv.Range, d.readCount())}
	for i := range chunk.Spans {
		chunk.Spans[i] = kv.Range{Begin: d.readBytes(), End: d.readBytes()}
	}
	for d.hasMore() {
		step := HandoffStep{Version: d.readVersion(), Mutations: d.readBytes()}
		if changes := d.readBytes(); len(changes) > 0 {
			if err := json.Unmarshal(changes, &step.Changes); err != nil {
				return nil, err
			}
		}
		chunk.Steps = append(chunk.Steps, step)
	}
	if len(chunk.Steps) == 0 {
		return nil, ErrMalformed
	}
	return chunk, d.finish()
}
