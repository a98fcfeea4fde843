// Package heartbeat tells each API node, through the store, which others run and what load they have.
//
// Every node writes its own heartbeat and reads one summary, so its cost does not grow with the cluster.
// One node reads all heartbeats and writes that summary. It is not elected: a node that finds the summary
// old or wrong replaces it, and the last writer continues. No write conflicts with another.
//
// Everything here is a hint. A wrong view costs conflicts on hot items or a late limit, never an answer.
package heartbeat

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A heartbeat's value is heartbeatVersion, the 8-byte store time of its write, and the
// Heartbeat as JSON. Version 1 had no JSON.
const (
	heartbeatVersion = 2
	headerSize       = 9
)

const (
	// Interval is the mean time between the heartbeats of a node without rate-limited calls.
	Interval time.Duration = time.Second
	// Timeout is the age at which a heartbeat no longer shows a live node.
	Timeout time.Duration = 4 * Interval
	// retention is how long the status lists a node that has died.
	retention time.Duration = 15 * time.Minute
)

// Identity names an API node to operators.
type Identity struct {
	Name   string `json:"name"`
	Region string `json:"region,omitempty"`
	Zone   string `json:"zone"`
}

// Node is an API node. Its Address is empty if it accepts no calls of other nodes.
type Node struct {
	Identity
	Address string
}

// Heartbeat is the last one of an API node.
type Heartbeat struct {
	Identity
	Load Load          `json:"load,omitzero"`
	Age  time.Duration `json:"-"`
}

// IsLive reports whether the node still sends heartbeats.
func (h Heartbeat) IsLive() bool { return h.Age < Timeout }

func (h Heartbeat) encode(now time.Duration) []byte {
	encoded, _ := json.Marshal(h) // It has only strings and finite numbers.
	return append(binary.BigEndian.AppendUint64([]byte{heartbeatVersion}, uint64(now)), encoded...)
}

// decodeHeartbeat returns false for a value of an unknown format.
func decodeHeartbeat(value []byte, now time.Duration) (heartbeat Heartbeat, ok bool) {
	if len(value) < headerSize || value[0] > heartbeatVersion {
		return heartbeat, false
	}
	heartbeat.Age = now - time.Duration(binary.BigEndian.Uint64(value[1:]))
	return heartbeat, len(value) == headerSize || json.Unmarshal(value[headerSize:], &heartbeat) == nil
}

// ReadAll returns the Heartbeat of each API node that has an address, by that address.
// A node that has died is included for 15 minutes.
func ReadAll(ctx context.Context, store kv.Store) (heartbeats map[string]Heartbeat, err error) {
	prefix := keys.Heartbeat("")
	err = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		result, err := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(prefix)})
		heartbeats = map[string]Heartbeat{}
		for _, row := range result.Rows {
			if heartbeat, ok := decodeHeartbeat(row.Value, transaction.At.StoreTime); ok {
				heartbeats[string(row.Key[len(prefix):])] = heartbeat
			}
		}
		return err
	})
	return heartbeats, err
}
