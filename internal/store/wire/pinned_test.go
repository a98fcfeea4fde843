package wire

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/pinned"
)

// A compressor's output differs between processors, so the pinned bytes are
// decoded and encoded again before the comparison.
func TestMessagesMatchPinnedEncodings(t *testing.T) {
	cases := listCodecCases()
	var current strings.Builder
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		fmt.Fprintf(&current, "%s: %x\n", name, cases[name].encodedSample)
	}
	pinnedByName := map[string]string{}
	for line := range strings.Lines(pinned.Load(t, "testdata/messages.txt", current.String())) {
		name, encoded, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": ")
		pinnedByName[name] = encoded
	}
	for name, codec := range cases {
		encoded, err := hex.DecodeString(pinnedByName[name])
		if err == nil {
			encoded, err = codec.reencode(encoded)
		}
		if err != nil || !bytes.Equal(encoded, codec.encodedSample) {
			t.Errorf("%s:\n  pinned %s (error %v)\n  actual %x\n%s", name, pinnedByName[name], err, codec.encodedSample, pinned.Advice)
		}
	}
}

// The sequencer's log and the storage database hold this JSON.
func TestTopologyMatchesPinnedEncoding(t *testing.T) {
	node := Node{ID: 1, Name: "a", Zone: "z", Address: "a:1", Roles: []Role{RoleSequencer, RoleLog, RoleStorage}, IsDown: true, IsDraining: true, GrownEpoch: 2, ProcessID: 9, RegisteredEpoch: 1, DirectoryID: 12, BatchLossVersion: 13}
	handoff := Handoff{Node: 1, Keeper: 3, Since: 10, Epoch: 2}
	keyRange := KeyRange{Begin: []byte("k"), Replicas: []NodeID{1}, Learners: []NodeID{3}, AssignedEpoch: 4}
	var current strings.Builder
	for _, value := range []any{
		Topology{Epoch: 5, ReplicationFactor: 3, FirstVersion: 6, LastNodeID: 7, Nodes: []Node{node}, Ranges: []KeyRange{keyRange}, Handoffs: []Handoff{handoff}},
		Change{Initialize: 3, FirstVersion: 6, PutNode: &node, RemoveNode: 8, Split: []byte("s"), Merge: []byte("m"), Assign: &keyRange, AddHandoff: &handoff, EndHandoffs: 11},
	} {
		if err := json.NewEncoder(&current).Encode(value); err != nil {
			t.Fatal(err)
		}
	}
	pinned.Compare(t, "testdata/topology.txt", current.String())
}
