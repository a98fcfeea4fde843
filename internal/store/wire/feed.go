package wire

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// The methods behind kv.ChangeFeed, besides MethodPullSlices.
const (
	// ReadOrder returns past order records. Any sequencer in contact with a leader serves it.
	ReadOrder rpc.JSONMethod[ReadOrderRequest, ReadOrderResponse] = 24
	// HoldLog implements kv.ChangeFeed.HoldChanges on one store node.
	HoldLog rpc.JSONMethod[kv.Version, struct{}] = 25
)

// ReadOrderRequest asks for the first of the order records in (After, Until].
type ReadOrderRequest struct {
	After   kv.Version `json:"after"`
	Until   kv.Version `json:"until"`
	GroupID uint64     `json:"group_id,omitempty"`
}

// ReadOrderResponse has no records if the sequencer has applied none after the requested one.
type ReadOrderResponse struct {
	// IsLost means that After is trimmed, or is not in the order since a forced recovery.
	IsLost bool `json:"lost,omitempty"`
	// Records is a list built with OrderRecord.Append.
	Records []byte `json:"records,omitempty"`
	// WallTimesMicros has the cluster time of each record.
	WallTimesMicros []int64 `json:"wall_times,omitempty"`
	// ClockOffsets has the kv.OrderRecordHeader.ClockOffset of each record.
	ClockOffsets []time.Duration `json:"clock_offsets,omitempty"`
}

// MaxHoldAge bounds how far behind the trim version HoldLog keeps the log. Sequencers
// keep the held order records too, about 2 MB for each second at the design peak.
const MaxHoldAge = 5 * time.Minute

// ResolveMutation fills in the versionstamp and the correction of a mutation
// that was decoded for the committed transaction at position. It modifies the key.
func (b *OrderedBatch) ResolveMutation(position int, mutation *kv.Mutation) {
	if mutation.Kind == kv.KindSetVersionstampedKey {
		stamp := kv.NewVersionstamp(b.Version, uint16(position))
		copy(mutation.Key[mutation.StampOffset:], stamp[:])
		mutation.Kind = kv.KindSet
	}
	if mutation.AddNumber != 0 {
		mutation.Value = append(mutation.Value, b.Corrections.Find(position, mutation.AddNumber)...) // Value has no spare capacity
	}
}
